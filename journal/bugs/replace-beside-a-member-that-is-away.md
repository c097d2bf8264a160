---
state: fixed
id: G4
---
# `fleet replace` succeeded while a member that could go on with the old machine lacked its decree

G4.
Found by the independent reviews of `7223469`.

## How it showed
The old machine and one guardian were cut off during the command. With a third member restored from a backup they were a majority again, and lost a commit of the new machine.

## The cause
The command was content if any host had its decree.

## The fix
It makes the new directory only once every member of every group that the host has a seat in has the decree, and waits for them until its timeout.
An operator who knows that the old machine is off for good says `--old-machine-is-off`, since two dead members could otherwise never be replaced.

## What it costs
Replacing a host beside another that is down needs that word.

## Tests
`a_host_is_not_replaced_while_its_old_machine_could_go_on_with_a_member_that_is_away`. In the first reproducer the command now fails.
The audit's last resort replaces three machines that it has killed, and now says so. It judges what it did before.

## An independent check
In the reproducer the command waits and then fails, which is right. The audit's added `--old-machine-is-off` is true of machines that it has killed. The rest was checked by reading.
