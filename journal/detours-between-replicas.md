# A leader goes around its cut links

## The problem
Of six replicas, the ward is cut from two, and a third's disk hangs. The ward can still poll four, so it shows that it is in charge and no guardian takes over. But it can force on only three.
On real processes a commit [stayed undecided](bugs/leader-that-cannot-force-keeps-the-lead.md) for 14.8 s of a fault of 15 s, although four sound guardians reached each other. Either fault alone cost 10 ms.

## The options
| option | result |
| --- | --- |
| The leader makes way once an entry has waited for half a second | Built twice, and undone. It [deposed wards beside disks that were merely slow](bugs/ward-that-made-way-deposes-every-successor.md). A leader cannot tell cut from dead, or hung from slow |
| Send by way of another member to every silent follower | Tried in a sketch. Five more tests failed, and a dead guardian would double part of its ward's traffic for minutes |
| Do that only while a quorum is lacking | In the sketch the same faults left commits undecided for 0.2 s. But a full network makes followers silent too, and the copies then kept it full: 48 simulated hosts committed nothing from 12 to 18 s after a cut had ended, where 540 commits are demanded. The sketch had not been run under load |
| **Send only a poll that way, and all else only if its answer beats the direct one** | That test passes. Two hops seldom beat one that is merely slow. No term ends, and nothing aborts |

On twelve real hosts at 30 transactions a second, with `--fault cut_link@3s+15s:0,4 --fault cut_link@3s+15s:0,5 --fault slow_disk@3s+15s:1/14s`, the slowest commit call took 14.6 and 14.5 s before, and 0.20 and 0.56 s after.
Those were alternating runs of debug builds on four cores of a busy machine. Transactions that need a cut link, or the hung host, still wait for the fault's end.

## The rules
- A leader polls by a detour a follower that has left three polls unanswered, which takes 200 ms, if it lacks a quorum for an entry or a poll, or if that follower probes it. Each further retry takes the next member that answers.
- It counts unanswered polls, and not silence. Behind a one-way cut a follower keeps probing, and so is never silent.
- The rule for probes was left out at first. A guardian that the quorum did not need then never learned an outcome that it asked for, where the ward used to be deposed.
- Once a detour is open, messages go both ways, directly and by the detour. Replicas already bear repeated and reordered messages, so safety needs no new argument.
- A follower answers such a poll only by the detour, so that a direct answer shows that the link works both ways. Its other messages take the detour only once an append has come by it.
- A detour ends after 5 s, since nothing shows that a link is back. While the faults last, one commit in every 5 s therefore waits 200 ms more.
- Only members pass messages on, only between members, and only once. The receiver refuses a sender that was removed. It also refuses a member in between that knows of fewer shut-outs than it does, since that one may have accepted a void key.
- The two fields belong to protocol 12. A host of protocol 11 would take a passed message for that of the member in between.

## Elections
A candidate began a new term after 2 s without its votes, so [a vote that took longer never counted](bugs/slow-guardian-keeps-a-restarted-ward-closed.md). A longer wait would only move that line.
At first it then kept its term until somebody refused it. But [a deaf candidate](bugs/deaf-candidate-holds-up-a-takeover.md) hears no refusal, and held up every takeover. Now the wait doubles each time that it runs out.
