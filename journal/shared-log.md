# The shared log

The format is in `crates/log/FORMAT.md`. This page says why.

## Files that are written in full, and reused
A force into a growing file also commits the file system's journal. 1,000 writes of 4,000 bytes, each followed by
`fdatasync`, on ext4; three runs on a very busy machine, so only the medians mean anything (every p99 was 4 to 22 ms):

| the file | median, µs |
| --- | --- |
| grows | 461, 430, 889 |
| made with `fallocate` | 278, 594, 529 |
| **written with zeros first** | 170, 303, 371 |

Writing zeros doubles the traffic, so a released file is reused as it is. That is the source of every difficulty below: the
end of the log is followed by old frames, not by zeros. It also gives the answer to a full disk, which shows when a spare
cannot be made, a whole segment before any force would fail.

## A torn tail, or damage?
Cutting the log at the first bad checksum turns one flipped bit into the silent loss of all that follows it.

| option (reasoned) | trouble |
| --- | --- |
| any good frame after a bad one means damage | sectors of one write land in any order, so every second power loss would look like damage |
| record the durable length elsewhere | a second write to a second place in every force |
| a checksum in each sector | sees damage in the last batch too, but frames are then cut up, and one garbled sector after a power loss condemns the log on all replicas at once |
| **one batch at a time, and each frame says where its batch starts** | 4 bytes a frame. Damage within the last batch passes as a torn tail |

Group commit wants one batch at a time anyway, [except on a slow disk](force-path.md). The blind spot is an old disk by another name, and the gate exists for those.

## A missing file
The newest file could vanish without a trace, and so could the oldest. A manifest would say which must exist, but is one
more thing to tear. Instead a *seal* vouches for the next segment, whose label was synced beforehand in the background, and
labels carry the *floor*. The price is that a batch which crosses into a new segment takes two fsyncs.

## What recovery writes
Starting a fresh segment at each start would be simplest, but a host that keeps crashing, or has a full disk, would run out
of them. So the last segment is written again, with zeros after its end. All of it, and not only the zeros: after a failed
fsync Linux keeps the page readable but clean, so the next run sees frames that no fsync will ever save.

## Can the tests fail?
The main test fails the disk at each of its first 120 operations, under 40 seeds, for four lives each, with recovery
failing as well. Eleven bugs were planted, one at a time, and all were caught:

| planted | caught by |
| --- | --- |
| no fsync; no segment number in the checksum; no zeros after the end | the main test |
| recovery does not write again the tail, the last seal, or the spares' labels (three bugs) | the main test |
| a file is reused before the release is durable, or during a read; or removed before the floor is recorded | the main test |
| no search for a later batch | flipping a bit in every byte |
| the marker of an erase is ignored | interrupting an erase at every step |

The log itself passed at its first run, and two tests did not. The main one expected to find the last synced frame even
when its segment had been released. The other read `wake_at` before a flush, and so never reached the time of the retry.
