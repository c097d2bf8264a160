---
state: open
kind: delay
---
# A transaction that blocks others sometimes waits a whole second for a silent host, not a quarter of one

Found by an independent check, on real processes.

## How it showed
A transaction held a lock that another waited for, and called a paused host. In 13 of 180 rounds it failed after 1.1 s, and not after 0.25 to 0.4 s. Release 0.2.0 does that too. Nothing is lost.

## The cause
It was not traced on real processes. One way is known: a host reports a silent peer to its guardians at most once a second, and not at all while it is far behind itself. If that one report has no effect, the patience ends first.

## Left to try
Repeat the report while the peer stays silent. That adds packets just when a network is full, and the reporter cannot tell a lost report from one that found the peer healthy.
`a_blocker_behind_a_cut_link_deposes_no_healthy_callee` allows one report in that case, so the guardians would have to answer reports first.

## Tests
`a_blocker_gives_up_a_silent_callee_whose_guardians_have_missed_one_report` is expected to fail.
