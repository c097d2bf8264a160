---
state: open
kind: stall
---
# With four replicas, a reboot just after a change of members can stall the group

Found in the course of the other fixes. By whom was not recorded.

## How it showed
A ward dies between committing the move of a dead guardian's seat and announcing it, and the machine of one of the two guardians that stay reboots within about two seconds. Three of the new four replicas then run, and decide nothing until the ward is back or an operator vouches.

## The cause
The followers [do complete the handover](daemon-restart-in-an-unannounced-handover.md). But in the next epoch neither the newcomer nor the guardian that has rebooted has proof of its disk, and the ward is silent. That is [the wait after a power loss](power-loss-with-a-host-down.md).

## The fix
A newcomer that has run since it drew its ticket could count as current. That was rejected as it stands: it may be an old copy, whose successor has taken the seat as a lost disk without being heard by all. With one more lost disk the old copy would then vouch for a log that lacks a commit.
Its own group could first confirm that it has no successor. That was not built, and would not help in the test, where the two dead hosts leave that group without a majority.

## Why it is open
A majority runs and does not decide, which breaks the second promise. The wait guards against a loss, and data comes first.

## Tests
`a_restart_delays_no_handover_that_was_never_announced` is expected to fail. Six replicas do not wait: `a_reboot_delays_no_handover_that_was_never_announced`.
