---
state: fixed
---
# The audit excused whole runs from two of its rules

New.
Found by the independent reviews of `7223469`.

## How it showed
It hid failures. `no_false_alarm` judged nothing in the ten scenarios that change the fleet or carry calls over HTTP. And wherever a history did not
list the groups, which was so for all of the audit's own driver, any two hosts that were down excused every late decision.

## The cause
The history said neither who guarded whom at a given moment, nor when an operator's command ran, so the rules assumed the worst for the whole run.

## The fix
Each `fleet` command that succeeds now leaves the groups in the history, and each command its start and end. A false alarm is excused only if
the attempt's own plan has a mishap, or if one of its own hosts was the subject of a command or had its guardians moved in that time. A decision is judged
by the hosts that were in its group just before and just after. One of over 5 s whose group is unknown fails the run, as `slow_decisions_can_be_judged`.

`commits_kept_their_locks` also spared every read through PostgreSQL. It no longer does.

## Tests
Six more doctored histories in `test_each_doctored_history_fails`, and `test_a_move_or_a_mishap_excuses_the_attempts_that_it_befalls`.
No scenario's load, faults or limits changed, but the service in front of PostgreSQL is no superuser any more, and as root each daemon has a machine's identity and memory of its own.

## An independent check
The tests of the rules pass. By reading, only a step with a planned mishap excuses an attempt, and a plain call over HTTP does not. Such a mishap excuses any blame of that attempt, whichever host is named.
