# A machine that is set back can forget a call that rested on no lock, and a handler is then shown a mix

New. Open.

## How it showed
If a machine is set back with its memory to just before a call that carried no voucher, and that call has led to locks on a host which the transaction had visited before, a handler that is still at work may see a mix for about a second.
No owner is shown it, but whatever the handler does outside the transaction stays.

## The cause
[Only a call with a voucher is pledged](bug-set-back-host-forgets-an-orphan.md). So the second history is not found out, and tells the host that it still knows of that the abort is final.

## The fix
Two remedies were built and measured, before calls with vouchers were pledged, with `amalgam sim-load --hosts 16 --rate 2000 --seconds 4`, one run each. Neither was run against the story below.

| | forces and packets for each transaction | p50, p99 in ms |
| --- | --- | --- |
| neither | 8.4, 61 | 25, 313 |
| an era for each abort | 26.2, 151 | 57, 4,609 |
| a pledge of every call and every return | 9.6, 64 | 28, 398 |

The first [feeds back](doomed-readers.md#what-it-costs) even without a jam, and would not cover a second history that commits. The second is left to finish, for lack of time: it removes `Pledges::covers` and the second order of calls, and changes the costs that tests count.

## Tests
`a_birth_host_that_forgets_a_call_without_vouchers_leaves_no_orphan_to_be_shown_a_mix` is expected to fail.
