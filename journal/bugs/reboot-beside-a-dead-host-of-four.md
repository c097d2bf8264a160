---
state: open
kind: stall
note: >
  Not with the word on rollbacks.
---
# With four replicas, a host that reboots or loses its disk beside a dead one waits for an operator

This is the cost of [the fix for a rolled-back machine beside a bad disk](cloned-machine-beside-a-bad-disk.md), and was known when that was made.

## How it shows
One host of four is down, and a second starts without its marker. A majority runs, but the groups that have both decide nothing, against the second promise. `amalgam status` names the missing host, and the command that ends the wait.

## The cause
The three hold [the same bits](cloned-machine-beside-a-bad-disk.md#the-two-histories) as after a commit that only the missing host still has. To go on would lose that commit.

## The ways out
The wait ends when the host is back or removed, or with `amalgam fleet vouch --no-disk-was-restored`. It does not arise with six replicas, or the word on rollbacks. [A VM generation does not end it](booted-clone-with-a-generation.md).

## Tests
`a_machine_may_reboot_while_one_of_four_hosts_is_down` is expected to fail.
`a_reboot_beside_a_dead_host_waits_for_the_operator_even_if_the_others_show_generations` checks the message and the command on real processes.
