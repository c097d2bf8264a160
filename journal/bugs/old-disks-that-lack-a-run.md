---
state: fixed
id: G5
---
# Three restored disks lost a commit unnoticed although the fourth replica had met later runs of their hosts

G5.
Found while G5, which an independent review had reported, was being fixed and checked.

## How it showed
Three hosts were backed up and rebooted. The fourth replica heard them knock, and was cut off before it got another entry. The three made a commit, and were restored. The group opened without it. A story showed it.

## The cause
A disk counted as [behind](three-old-disks-in-silence.md) only if it lacked a commit that another replica knew of.

## The fix
A run says nothing before its incarnation is durable, so a sound disk lacks none that another replica has met. Answers at the gate now say which incarnation the start found on its disk, and which earlier ones the sender knows of. A disk that lacks one is behind.
A replacement is exempt, since its old copy explains such runs. Without that, the simulator found a group of three that waited for an operator beside one laggard.

The earlier incarnations are kept in memory. If the fourth reboots after it has heard the new runs and before it has answered, or those reboot again before they meet it, this evidence is gone. That was [fixed later](reboots-hid-a-missing-run.md).

## What it costs
Two optional fields in answers at the gate.

## Tests
`a_group_does_not_open_on_three_old_disks_whose_later_runs_the_fourth_has_met`. `a_replacement_beside_a_laggard_is_not_behind_for_lack_of_its_old_copys_runs`. `power_losses_and_cuts_alone_never_ask_for_an_operator` passes unchanged.

## An independent check
By reading only: the rule adds a wait and removes none, and every message that carries a new incarnation waits for the disk.
