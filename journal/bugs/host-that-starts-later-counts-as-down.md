---
state: fixed
---
# The first call to a host that had started a moment later failed

Found when `beside_a_cut_link_that_no_call_uses` failed in 7 of 90 runs. It was never released.

## The cause
A starting host [asks hosts outside its group](keys-of-all-guardians-need-only-answer-first.md) for their maps. If one did not listen yet, the core heard that the link was lost, and failed calls to that host until its next pong.

## The fix
While a lone host asks, the core hears of a lost link only if it has sent that peer a message, or has been given one over that link.

## Tests
`the_core_hears_of_no_failed_dial_that_only_asked_an_outsider`, and the test that showed it.
