---
state: fixed
id: H16
---
# On a busy host, a transaction could wait over 5 s to begin while newer ones passed it

H16.
Found by the independent reviews of `7223469`.

## How it showed
When a host let in fewer transactions than were asked for, one that had waited 100 ms might wait for half of its timeout and then hear `overload`, while later ones began at once.
On two cores, probes of the audit's `birth_hosts_lost` waited up to 5.8 s to begin, and so counted as late although the locks were free in time.

## The cause
While there is a backlog, admission serves the newest first. The backlog was sure of only one place every 50 ms, so a hundred waiters ahead were 5 s.

## The fix
The backlog's turns grow with the wait of its oldest: one every 50 ms at first, four after 2 s and eight after 3 s. So a hundred waiters ahead are under 3 s. Nobody passes one who has been due for 5 s.

## What it costs
In `sim-load`, after 4 s at twice the load that 8 hosts carry, the p99 of fresh work in the next five seconds was 23 to 37 ms, against 17 to 27. The backlog was gone a little sooner.
Where a rush leaves owners with timeouts of over 10 s waiting for 5 s, fresh work now waits behind them.

## Tests
`newcomers_keep_nobody_from_beginning_for_five_seconds` and `nobody_passes_one_who_has_waited_for_five_seconds_however_long_the_backlog`.

The audit's `birth_hosts_lost` still fails on five busy cores, which committed about 1,400 of the 2,000 a second that it asks for. Its slowest probes waited 5.1 s to begin, against 6.1, and now mostly for older work: 14 to 59 newer ones passed them, against 142 to 235.

## An independent check
By reading only: the turns and the rule of 5 s hold for whoever is due. One that is held for thrashing is due anew each time, so for it they count from its release.
