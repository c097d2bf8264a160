---
state: fixed
---
# A host that guarded hundreds of groups could clean its log for ever

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
With four bytes more in each frame, an idle host with 200 groups and tiny segments made 10,000 passes a second without end.

## The cause
A pass won back a quarter of the log, but writes all promises again, and that could take as much.

## The fix
A pass wins back more than all that it may have to save.

## Tests
`a_host_that_guards_hundreds_of_idle_groups_finishes_cleaning`, which is unchanged, fails with format 5 unless it has this fix.

## An independent check
By reading, a pass that is not for want of room always wins back more than it saves. The test still passes with the further frames of format 6.
