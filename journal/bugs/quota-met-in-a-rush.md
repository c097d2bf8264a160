# A host that first meets a user's quota while it catches up can stay full

New. Open.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
If the log's user has a quota that the file system's free space does not show, a host that reaches it in a rush of writes can stay full until the quota is raised. Nothing is lost.

The simulator meets it rarely, when it gives a quota to a disk that had shown no limit: once in 60,000 seeds of `9f411031`, in 2201726371443, and not in 80,000 of `4923c7d4`.
Whether [the file that is now kept for the mirror](log-ends-without-a-mirror.md) has made it likelier was not found out.

## The cause
Until a file is refused, each run counts on the room that the file system says it has. Its spares hold the reserve and little more, and one pull with the save that follows it can take more than that.

## The fix
Tried: taking no entries and fetching nothing while the spares lag, and a start that counts on no new file until it has made one. The test's guardian then outlived 20 restarts, and stayed full at the next.
Also tried: counting towards the reserve only the files that exist. The guardian still stayed full, and 14 other tests of the replicas failed.
Entries and saves now wait for the spares, and [spares for the whole reserve](cleaning-in-the-last-file.md#the-fix) left a host full in 3 seeds of 100, in place of 69, but broke other tests.
Left to try: making the files for a pull or a save before it is written, or asking the kernel for the quota.

## Tests
`a_guardian_that_meets_its_quota_while_it_catches_up_keeps_its_reserve` is expected to fail.
