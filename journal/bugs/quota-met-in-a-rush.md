---
state: open
kind: full disk
note: >
  Raise the quota.
---
# A host that first hits a disk quota during a burst of writes can stay full

New.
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

### More spares, and more that waits for them
The log kept spares for its whole reserve, up to a bound, while a save still needed only the usual four. And while the spares lagged and no file had been refused, these waited: A, a backfill (`Backfill::wake_at`); B, a pass of the cleaner; C, a pull (`tick_pull`); D, the replicas' start (`put_off`). These are the seeds, of 40, in which the test below left a host full:

| spares at most | nothing more waits | A and D | A, C and D | all |
| --- | --- | --- | --- | --- |
| 4, as now | 23 | | | 26 |
| 5 | 11 | 6 | | |
| 6 | 4 | 1 | | |
| 8 | 4 | 1 | **0** | 0 |

It was not kept. With B the cleaner falls behind on a slow disk. With six spares or more, an idle log whose ledger has shrunk keeps them, which fails `a_ledger_that_has_forgotten_gives_its_space_back`. With eight and all waits, the simulator's judge `Rest` failed too.

Left to try: eight spares with A, C and D, and a chore that removes a surplus spare once the one before it has the latest marks.

## Tests
`a_guardian_that_meets_its_quota_while_it_catches_up_keeps_its_reserve` is expected to fail.

## A seed that showed it
At `ba30739e`, `amalgam sim --defaults --failover --seed 931015750` never came to rest. An independent check traced it to this bug: the disk of host 2 met a quota without warning, and its log took no entry from then on. With the judge of rest taken out, the seed passed all others.
It now takes another course, and passes as `a_fleet_comes_to_rest_after_many_moves_of_a_service`. That proves nothing about quotas.
