---
state: open
kind: stall
---
# With six replicas, a reboot beside two dead hosts stalls the group

It is the known price of [recovery by counting](../replicas-by-counting.md).

## How it showed
Two hosts of a group of six are down, and a third machine reboots or loses its disk. Four replicas run, which is a majority, but they decide nothing. `status` names the two hosts.
The wait ends when one is back, when both are removed, or with `amalgam fleet vouch --no-disk-was-restored`. A daemon that restarts on a machine which stays up does not wait.

## The cause
A replica that has rebooted needs five answers. The four that run hold the same bits as after this history: a commit reaches the two dead hosts, the rebooted one and a fourth.
The rebooted one is restored from a backup, and the fourth is rolled back with its memory.

## The fix
Three replicas that are up to date could vouch for the fourth, as they did before. That needs a census, since three others may have reopened the group, and it loses the commit in the history above. We kept the data.

## Why it is open
A majority runs and does not decide, which breaks the second promise. The wait guards against a loss, and data comes first.

## Tests
`a_machine_may_reboot_while_two_of_six_hosts_are_down` is expected to fail. `a_lost_disk_beside_two_dead_hosts_is_rebuilt_on_the_operators_word` demands the way out.
