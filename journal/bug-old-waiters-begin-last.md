# On a busy host, a transaction can wait over 5 s to begin while newer ones pass it

H16. Open.

## How it showed
When a host lets in fewer transactions than are asked for, one that has waited 100 ms may wait for half of its timeout and then hear `overload`, while later ones begin at once. It holds no lock meanwhile, and no outcome is wrong.

On two cores, probes of the audit's `birth_hosts_lost` waited up to 5.8 s to begin, and so counted as late although the locks were free in time.

## The cause
While there is a backlog, admission serves the newest first. The backlog is sure of only one place every 50 ms, so a hundred waiters ahead are 5 s.

## The fix
None was tried. The order is on purpose: it makes fresh work quick again as soon as a rush ends, and `the_newest_passes_a_backlog_and_yet_the_backlog_does_not_starve` demands it.
Left to try: refuse a newcomer at once when the wait would be long, and serve the rest in order. That must be measured against the recovery from a rush.

## Tests
`newcomers_keep_nobody_from_beginning_for_five_seconds` is expected to fail.
