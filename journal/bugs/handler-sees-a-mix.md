---
state: fixed
id: W16
---
# A handler could see a mix, in a transaction that was bound to abort

W16.
Found by the independent reviews of `7223469`.

## How it showed
After a transaction had lost a lock on some host, by a crash or a cut, one of its handlers could read the old value of one key beside the new value of another. The owner was not shown that reply and the
transaction aborted, but whatever the handler did outside the transaction stayed. Once the simulator judged handlers, 10 of its first 1,200 seeds failed.

An ordinary abort did the same, with no lock lost before it. It freed the locks on one host while a handler on another had yet to hear of it.

## The cause
Only the root validated, and only the replies to the owner. And it called an abort final, so that no [era](../doomed-readers.md) began, as soon as the owner would be shown no more.

## The fix
It is all in the daemon, so it holds for every two-phase server and every transport.
1. **Calls carry vouchers**, as returns did. A host delivers no call to a two-phase server, and hands a handler no reply, until all the vouchers that its branch has seen reach the host's era. It asks those hosts itself.
2. **A host clears an era** by validating every call that it has in hand. An owner is handed no reply, and votes follow no last call, until all its hosts have cleared the era. So a handler that
   waits for a lock, or is merely slow, is validated or stopped before anything of a later era commits beside it.
3. **Orphans.** An abort with calls outstanding frees its locks at once, but their servers' next replies wait until the root has heard that those calls are over. After 50 ms or four round trips without that word, an era begins.

A writer waits only for vouchers, and a host gives those without waiting for any lock or for its own clearing. So there is no cycle to miss. A host that is silent aborts the handler's transaction, and that ends the wait.
Timers only decide when to give up; no answer rests on them.

An era for every abort that overtakes a call would have been simpler than the third rule, but [in a jam that feeds back](../doomed-readers.md#what-it-costs). To keep the locks until the orphans
have stopped does not work: only the end of its transaction stops a handler, and that frees its server's locks, on which another orphan may rely.

## What it costs
The peers' protocol changes: a call is about 20 bytes longer for each host that it rests on. Unless `machines_are_never_set_back`, a call from a host where the transaction has locks waits for a force, since its voucher is pledged. After a new era, a transaction under way may pay a round trip before a call as well as before a reply.
If a handler is at work and one of its earlier hosts is silent just as an era begins, all replies from the handler's host wait until that one answers or counts as failed, which is about a second.
If that host answers pings but cannot vouch, they wait [for 2 s](one-handler-holds-up-its-host.md).

`amalgam sim-load --hosts 40 --rate 6000 --seconds 6` with implicit votes, before and after. Neither run began an era.

| | packets for each transaction | p50, p99 in ms | commits | aborts for overload |
| --- | --- | --- | --- | --- |
| healthy | 29.9, 30.0 | 9.5, 20.9 and 9.5, 21.0 | 35,847, 35,847 | 70, 72 |
| `--hottest-rate 400`, which jams | 41.7, 46.8 | 12.7, 10,726 and 12.8, 11,000 | 35,104, 35,185 | 18,090, 22,897 |

## Tests
`a_handler_is_shown_no_mix_by_its_own_calls`, and all of `core/tests/stories/handlers.rs`. The judge `Views` now covers handlers, the mirage has two readers that aim at them, and four planted bugs each take a rule away.

Several stories insisted that a doomed transaction's call reach its server, which is itself the mix. Their server now replies if it is called, and their assertions stand: those of `views.rs`, the two of `quitters.rs` on
mixes, and `a_host_that_restarted_cannot_commit_the_later_half`. `nobody_is_shown_a_mix_by_two_calls_at_once` now holds the root to its own check. The bystander's story counts seven messages for three, since its repeat
also goes by the root. In the story of a question that might circle, the middle server is stateless, since one with locks now refuses the second branch.

## An independent check
New stories found that [one handler could hold up its whole host](one-handler-holds-up-its-host.md), and that a [streamed request](streamed-request-shows-a-mix.md) could show a mix in either direction; a lock that is lost on the birth host showed none.
`a_slow_handler_is_not_shown_what_was_written_after_a_lock_was_lost` now runs on real daemons in both SDKs, and in Python it fails with the daemon of 094eee6. Crossing returns, and the order of pledged calls against aborts and probes, were checked only by reading.
