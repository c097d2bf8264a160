---
state: fixed
---
# A ward that had been set back could copy the false branch at the gate, and never open

New.
Found by the simulator.

## How it showed
A ward was set back with its memory, wrote to one laggard, and was killed before its own disk had those entries. After its start it campaigned for ever, although all its guardians were well. Nothing was lost.
The simulator found it in seed 2199223264365.

## The cause
Only the longer of two logs can tell that they have forked. The ward looked for a fork when an answer came, and its log was then shorter than both branches. It copied the longer one, and passed
the gate in the same turn. From then on it rightly ignored the votes of the true branch.

## The fix
It looks for a fork whenever it tries the gate, and so also after a pull.

## Tests
`a_ward_that_copies_the_false_branch_at_the_gate_changes_to_the_true_one` fails without the fix.

## An independent check
`a_ward_ends_on_the_true_branch_whatever_it_meets_at_the_gate` tries 72 variations: branches of several lengths, an empty disk, a late guardian and a reboot on the way. All open with every forced record.
