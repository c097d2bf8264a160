# The audit of failover, the roll call, rolling upgrades and the gateway

## The problem
These had been tested only by their authors. [P113 to P125](../dev/audit/promises.md) list what the documents promise of them.

## How a service that moves is judged
| option | verdict |
| --- | --- |
| New rules that know which host serves when | They would have to believe the daemons about that |
| **The old rules for cells** | **Chosen.** A call to any host on a list goes to the service. So a cell keeps its address, as long as no two hosts' cells share a key |

The rules only learned each service's list. A fault on any host of the list, or a move, excuses a `failure`. A removed host's cell must still be readable if its service has standbys.
The guarantees let a handler see stale values on a host that has not heard of a failover. The rules do not excuse that, and have not met it.

## The runs
All were dev builds, on 32 cores with a load average of 80 to 390.

| commit | seed | result |
| --- | --- | --- |
| 96410138 to 022ecaaa | 1 to 9 | the findings below. Under the highest loads, deadlines, the 5 s for a decision and the floors of work failed too |
| 3f0183a0 | 10 | 22 of 23 passed. The other is the third finding |
| 0d74d002 | 11 | all 24 passed: 55,905 commits, 403 moves, 54 awaited failovers, 955 lost locks and 23 restores |

The "next release" of the upgrade was made by `scripts/test-upgrades`, from a somewhat earlier commit.

## What it found
1. [After a rollback, the gateway gave wrong outcomes to clients on other machines](bugs/gateway-client-outlives-a-rollback.md).
2. Relays that named different hosts of one service delivered the same event under different ids. The id now has the service's first host.
3. An owner that had only read heard "committed". It was reverted, asked again, and heard "aborted". The guarantees allow that, but P93 and the check that both runs agree did not.
   An independent check found the rule wrong: the guarantees of `a3d0c0d2` say, as today's do, that a transaction which changed nothing may be called aborted.
   The rule now lets a later run of such an owner hear of a `failure`, and is otherwise the same.

We found no loss or wrong answer in the claim, the import, the roll call or the upgrade.

## Planted bugs
| planted | caught in |
| --- | --- |
| `import-without-collected-redo` | `failover_with_lost_memory`, as lost updates |
| `import-without-a-fence` | `failover_from_an_idle_host`, the same |
| `serves-in-a-later-term` | `failover_after_each_fault`, as mixes and wrong books |
| `import-commits-doubts` together with `stale-preview-stands` | `failover_to_standbys_that_follow`, as aborted writes that were seen |
| `old-copy-serves` | not in three runs; then in `failover_there_and_back` |
| `import-onto-leftovers` | **not caught**, in one run |
| `no-comparison` | `roll_call_beside_a_dead_witness` |
| an "upgrade" to the same build | `upgrade_rolls_under_faults`, by both expectations of a refusal |
| the gateway before its fix | `gateways_beside_reverts`, in three runs of three |

`old-copy-serves` survived because a standby discards its old copy as soon as its process is back. The scenario now keeps that process away until the new owner fails.

## Mistakes in the scenarios
- With the full load of `busy`, most work queued at hot keys, and 40 s held one or two failovers. They now have 30% of that load, owners that hold locks for seconds, and mostly a fixed number of rounds.
  So their passes do not show that the first form would keep its deadlines.
- The last resort twice lost a commit that was under 300 ms old, which it may. The load had not drained. The scenario now waits for that.
- With httpx, the gateway's owners put the recorder up to 33 s behind.
- Two parallel handlers of one transaction both read a key through the gateway before either wrote it. No lock prevents that, and the gateway's page now says so.
- Ten tries of `service add` with no pause all fell within one restart.

## Not tried
P120, P124 and P125. Of P119, only the answers to calls by name. Nor standbys with three replicas, servers of one's own, or `rescue` of a service that has moved.
