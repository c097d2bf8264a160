---
state: open
kind: full disk
---
# A disk that suddenly has no more room can keep its host closed, if the log's ledgers are larger than its spares

New.

Found by the simulator, in seed 2201725331477 of a7cd6dcd.

## How it showed
A host with ten replicas and segments of 2 KiB kept 40 KiB at rest, which is more than the simulator allows. Nothing was lost.

## The cause
The [trim after a large save](last-save-left-a-long-log.md) has two gaps.
- A save that shares its fsync with a write is not trimmed, since the log seems busy. That write may be the last. This is what the seed met.
- A trim is one pass. If that meets live records, it wins back less than the next save takes.

Either way the excess is about one save, and the next write lets the cleaner go on.

## What was tried
Such a save was trimmed a second later if nothing had been written by then, and a trim went on until the next save fitted too. The seed and the test below then passed.

But one seed of 3,000 then failed, and there was no time to mend that too, so the change was not kept.

When [watermarks](../comparing-logs.md) made each ledger a little larger, the second gap took `the_last_save_does_not_leave_an_idle_log_too_long` to 67 segments, over its bound of 64. It is now closed where it matters most:
if a save is a quarter or more of all that is live, the trim cleans the whole log. The first gap remains.

## What that seed showed
It was 2199023256880, on 096c7a36 with the change. A host stayed closed to the end of the run. Its disk had been given a quota while its log took the room for unlimited.
A pass over live records and the entries that followed used up all the files before the floor had moved, and the log then had a backlog that it could not write.
A debugger showed that the pass was an ordinary one and no trim. So this seems to be an older fault, onto which the change only moved the seed. It is not mended.

A test now gives all disks a quota of just what they use, beside a ledger of about four segments. The hosts stay full in 14 seeds of 20, since the spares do not hold such a reserve. With [spares for all of it](quota-met-in-a-rush.md#more-spares-and-more-that-waits-for-them) none did, but that change cannot give spares back yet.

## What is mended
The second gap is closed: a trim goes on until the next save fits too. [Taking the reserve at the first start](cleaning-in-the-last-file.md) had moved `the_last_save_does_not_leave_an_idle_log_too_long` onto it, with 67 segments.
The first gap is closed too, after seed 273 met it: a save that rode on a write is trimmed once the log has been idle for a second.
Only the host that stayed closed, above, is still open.

## Tests
`a_log_with_a_large_ledger_goes_on_when_it_suddenly_gets_no_more_files` is expected to fail.
`an_idle_log_is_trimmed_after_a_save_that_shared_the_fsync_of_its_last_write`. Its log used to rest with up to 70 segments. It had 69 with the first gap closed, and 59 with both.
