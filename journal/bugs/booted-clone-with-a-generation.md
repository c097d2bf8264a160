---
state: fixed
---
# A clone that booted beside its running original could lose a commit beside a bad disk

Found in the gate's model, while [the wider bug](cloned-machine-beside-a-bad-disk.md) was fixed. It was not shown on real processes.

## How it showed
It took four replicas, machines that show a VM generation, and a clone with its original's machine id, name and network card.

1. The clone of host 0 boots. Hosts 1 and 2 vouch for it while host 3 is silent, and the three commit.
2. Host 1 gets an old disk. The original of host 0 and host 3 vouch for it while host 2 is silent. Neither has the commit.

## The cause
Two up-to-date replicas that showed a VM generation could vouch for a third. A generation gives away a clone that was made with its memory. One that boots from a copied disk looks like a reboot, and its original's generation does not change.

## The fix
The exception is gone, with its field in `Holding`. Both steps look like a reboot beside a dead host to all who take part, so one of them had to wait.

| also weighed | why not |
| --- | --- |
| The original stops vouching once it has lost touch with two peers | So does every voucher while one host is dead and another reboots |
| The hypervisor's id for the machine | Only root may read it |
| The exception stays if one fixed member is among the vouchers | It is safe by reasoning, since that member then takes part in both steps. But which reboots wait would depend on the hosts' numbers |

## What it costs
With four replicas, a reboot beside a dead host [waits for an operator](reboot-beside-a-dead-host-of-four.md) on such machines too. Six replicas and the word on rollbacks avoid that.

## Tests
`a_reboot_beside_a_dead_host_waits_for_the_operator_even_if_the_others_show_generations` demands the wait on real processes. The model keeps the commit in `by_default_a_machine_that_is_cloned_or_set_back_is_safe_beside_a_bad_disk`,
and loses it in `if_vouchers_are_trusted_a_clone_that_boots_loses_a_commit_beside_a_bad_disk`. [Other tests changed](../changed-tests-copies-and-clones.md).
