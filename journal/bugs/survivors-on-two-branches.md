---
state: fixed
---
# A reopening wrote over a commit if its survivors were on two branches of a ward that had been set back

New.
Found by the independent check of [another fix](commit-written-over-before-a-reopening.md).

## How it showed
A ward forced a record without one guardian, was reverted to a snapshot with its memory, wrote as many other entries to that guardian alone, and died. So did another guardian. The two that were left were reopened on a word that was true of both, and the false record replaced the forced one. A story showed it.

## The cause
The command compared only the positions at which the logs end. The first survivor appended the handover in a later term, and the other gave way to that.

## The fix
The replicas also report the checksum of their last entry, and the command refuses if those differ at the same position. If one branch is longer, the other survivor already refused to copy it, and the command runs into its timeout.
Neither survivor can tell which branch is true. The log opens when a missing host returns.

## What it costs
An optional field in the replicas' reports.

## Tests
`survivors_on_two_branches_of_a_ward_that_was_set_back_lose_no_commit` tries either survivor on the false branch, with shorter, equal and longer ones.

## An independent check
By reading only: the comparison comes before every order, and only refuses.
