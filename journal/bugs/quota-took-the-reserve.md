---
state: fixed
---
# A log under a user's quota used up its reserve, and stayed full for ever

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In a test, disks with room for both versions of a server's data stayed full at its third checkpoint.

## The cause
Such a quota does not show in the room that the file system says it has. The log forgot a refusal as soon as it had reused a file, and let entries into the cleaner's reserve.

## The fix
If a file is refused although the disk says that it has room, the log counts only on as many files as it had then, until it is given more. [The first refusal of a run](quota-met-in-a-rush.md) can still come too late.

## Tests
`a_log_wins_back_its_garbage_under_a_quota`.
