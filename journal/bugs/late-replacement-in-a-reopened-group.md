---
state: fixed
---
# In a group that had ever been reopened, a replacement could vote before all had heard of it

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A guardian that had got its seat in a reopening was replaced, and learnt of that seat only after it had passed its other gates. It then voted although one member was down. Beside its old copy and one lost disk [that can lose a commit](old-copy-beside-a-bad-disk.md). A story showed the vote.

## The cause
Such a replica was spared the rule if its roster named survivors, so that a reopening would not wait for a dead ward. Every later roster names them too.

## The fix
That exception is gone.

## What it costs
A host that has run since it was replaced, and gets a seat in a reopening beside a member that is down, waits for `amalgam fleet vouch --old-machines-are-off`, and says so.

## Tests
`a_replacement_that_learns_late_of_its_seat_in_a_reopened_group_must_be_heard_by_all`.

## An independent check
On real processes. A newcomer of a reopened group was replaced while the other was down. Nothing committed until that one was back, and then nothing was missing. These runs could not make it learn late of its seat, so that case was only read.
The cost is as described: replaced hosts that got seats beside dead wards waited until the operator's word. But only their own lines in `status` name that word. `reopen` gave up with the advice to remove or replace the ward, and the survivors named `--no-disk-was-restored`.
