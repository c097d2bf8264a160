---
state: fixed
id: H21
---
# A log that was mostly garbage was read whole before its host voted

H21.
Found by the independent reviews of `7223469`.

## How it showed
After a loop of crashes a host's log could be over three quarters garbage. Its next start then read all of it before it joined any majority, so beside a dead host a decision could take more than 5 s.

## The cause
Nothing was cleaned during a readback. So that such a log did not grow for ever, a start read it at once.

## The fix
The cleaner of such a log now follows the readback: it takes the records that have been found so far, and frees the segments in which every entry has its fate. The start itself reads only the oldest 17 segments more,
so that even a short run frees some. A log that still has segments of format 4 is read at once as before, since those do not say where a replica began. That cleans them away.

## What it costs
A live record whose later copy the readback has not reached is copied once more.

## Tests
`what_a_guardian_reads_before_it_votes_does_not_grow_with_its_garbage` and `cleaning_during_a_readback_loses_no_record`.

## An independent check
By reading only: a pass stops short of every entry whose fate the readback does not know, and none begins after a hole.
