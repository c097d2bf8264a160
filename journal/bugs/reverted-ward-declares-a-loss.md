---
state: fixed
---
# A reverted ward declared a commit lost that its own log held

New. Fixed before any release had it.
Found by the simulator's [reverts of whole machines](../reverts-in-the-simulator.md), in 31 seeds of 4,000.

## How it showed
A snapshot was taken while an entry was on its way to the guardians. The entry was committed, and another host saw the ward's watermark for it. After the revert that host showed the watermark, and the ward refused to serve until an operator accepted a loss. Nothing was lost.

## The cause
The ward's log had the entry, but its ledger did not, since it had forgotten the acknowledgements. A poll confirmed that it still led, and it took that for proof that its ledger was complete.

## The fix
A loss is certain only after a force too. By then the ledger has all that the ward has written.

## Tests
`a_reverted_machine_breaks_no_promise` fails with the planted bug `loss-unforced`.
