# Proved ids and rechecked locks, which were undone

Ids have since been [fixed in another way](ids-and-outcomes.md).

One change set out to fix two wrong answers. It is `b1bcc6cc`, with its repairs up to `3fa844b6`.

| bug | the fix | how far it got |
| --- | --- | --- |
| [A rollback repeats an id](bugs/rollback-repeats-an-id.md) | An owner gets its id only once an entry that names it is proved | Its test passed |
| [A lost lock hides an earlier commit](bugs/lost-lock-hides-an-earlier-commit.md) | Before a reply, the root confirms each branch that has not voted, and has its own log proved | A proof after every reply failed two load tests. One for every twelve round trips passed them, but only narrowed the bug |

## What it cost
Three alternating runs of `amalgam bench --hosts 8 --rate 3000 --seed 5303`, on 32 idle cores, with release builds without LTO. The change is an early form, with six packets fewer for each transaction than the last. It includes all earlier fixes, which [have a cost of their own](cost-of-the-fixes.md#the-fixes-after-f5844a5e).

| p50; p99, in ms | `f5844a5e` | the change |
| --- | --- | --- |
| 6 s | 6.4, 7.2, 7.0; 14, 16, 16 | 8.4, 8.8, 8.3; 19, 20, 18 |
| `--serial`, 4 s | 13, 15, 14; 43, 59, 47 | 16, 18, 17; 55, 72, 61 |
| `--ordered`, 4 s | 14, 15, 14; 58, 103, 69 | 18, 18, 17; 117, 103, 114 |

That cost would have been accepted.

## Why it was undone
- An independent check found three new bugs within ten minutes: [a lost write](bugs/rolled-back-owner-is-told-of-anothers-commit.md), [a hang with no fault](bugs/recheck-holds-a-reply-behind-a-slow-call.md) and [needless failures](bugs/recheck-needs-a-link-that-no-call-uses.md). The hang was mended only in part.
- `commits_do_not_wait_for_guardians_that_stall…` failed, since a begin now waited for guardians. The change had made it pass by leaving begins out of the measure, which a second reader rejected. Four stories no longer tested what they named.
- The first 200 tests of the suite had seven failures, among them three campaigns of seeds and `a_flooded_link_stays_up_for_the_others`. They were not traced.

Neither of the old bugs loses data. Both need a fault, and mislead only an owner that cannot commit. So they are less bad than what came with the fixes.

## Each part alone
The two bugs' files say how their fixes fared alone. The last two points here have since been kept.
- The proof of an id needs an answer for stalled guardians and flooded links. Every call of a root must still be logged.
- For [an uneven network](bugs/uneven-network-holds-back-owners.md), one round trip within 10 ms of the quickest ended the pacing. That passed five seeds.
- With slower begins, the last retries after a power loss starved at a busy key for 6.9 s, since a lock lets only one try of the backlog wait. Dropping that mark on a host without a crowd gave 4.3 s.

Two parts stayed: [users' shares](bugs/two-users-fill-a-host.md), and [the veto beside a confirmation](bugs/cancelled-confirmation-hid-a-veto.md).
