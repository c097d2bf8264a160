---
state: fixed
id: G2
---
# One restored host revived an epoch that had ended, and then overwrote the true replicas

G2.
Found by the independent reviews of `7223469`.

## How it showed
A log was reopened, or its guardians moved. Later its ward was restored from a backup, and first met only former members that had never heard of the change. Together they
passed the old epoch's gate, served reads from before a confirmed deposit, and confirmed more. When the rest came back, the revived log won in the new epoch too, or its hosts stopped
at every start.

## The cause
The gate asked only the members that the disk named. And a replica entered a later epoch with all that it had applied, whether or not that was a prefix of the group's log.

## The fix
- A replica that is not current, and lacks the answers of a majority that is, takes a *census*: more than half of the fleet must say that they know no later epoch
  (`replica/group/census.rs`). A second move begins only once as many know of the first.
- If an epoch is revived all the same, a replica that has applied beyond its end is void. So is one whose shorter log turns out to differ when it pulls. Both are
  [set aside](void-replicas-were-destroyed.md), so the true commits stay, and the revived ones are reported.

The two quorums share two hosts, so the proof bears one bad disk. With more it rests on rosters reaching every host, which takes seconds. A restored map that knows only a much smaller
fleet asks only that fleet, and a log without entries asks nobody.

## What it costs
A replica that has rebooted or lost its log beside a silent member, and every replica after a site's power loss, needs most of the fleet in reach. A part that is cut off from most
hosts waits then, says so, and goes on at `fleet vouch --no-disk-was-restored` unless its disk is known to be lost. So promise 2 has this exception, which no protocol avoids: those three
see just what the three of the first paragraph see. The census takes one round trip and two small messages for each replica and every other host. A simulated run of 1,000 hosts took 3,382 of them, and its replicas sent 4 million messages. It was not timed on real ones.
Earlier versions do not answer it. `disks_are_never_restored` turns it off.

## Tests
All of `stories::old_epochs`, and `a_survivor_whose_directory_is_restored_makes_no_majority_with_the_missing`. The simulator tries a revival after some reopenings. Its judge of
promise 2 now excuses a replica that needs a census and cannot reach most hosts. The first reproducers, in all four modes, find the restored host waiting, and nothing lost.
Since their power losses keep the marker, which gives the old disk away, copies were run that delete it, with the same result.

## An independent check
The four reproducers were run again, and lose nothing. The judge's new excuse matches the rule, by reading, and is a real loss of promise 2: [a group that reboots whole waits too](whole-group-waits-for-the-fleet.md).
New stories revived an epoch in three ways: [from first disks](first-disks-revive-an-ended-epoch.md), and [from a smaller map or a ward that is set back](epoch-revived-without-a-census.md).
A later run of the four lost nothing either. Two had to be copied, to give `fleet reopen` the word that it now asks for, and to bear a socket that was closed already.
