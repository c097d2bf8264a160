---
state: fixed
---
# A planned move to a host that once had a last resort closed a sound service

Found by an independent check, on real processes.

## How it showed
The serving host yielded, the new one would not open, and then neither would the old one.

## The cause
A last resort counted from the service's naming, even on a host that was listed only later. And the serving host yielded to a claim that could not succeed.

## The fix
Each host's last resort counts only from when that host was first listed. While a service is in doubt, `service move` refuses and the serving host does not yield.

## What it costs
Nothing.

## Tests
`a_last_resort_from_before_a_host_was_listed_closes_nothing` and `a_service_in_doubt_is_not_moved_and_runs_on`.
