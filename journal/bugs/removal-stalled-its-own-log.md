---
state: fixed
---
# Removing a running host while one of its guardians was down left its log without a majority

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
`fleet remove` shut the host out, and then waited in vain for its seat to move. With two replicas of four, nobody could learn the outcomes of its transactions until the guardian was back or the log was reopened. Nothing was lost. It came to light in a trial of an upgrade.

## The cause
The command checked that each of the host's groups had a majority, and counted the host itself. In the others its seat moves before it is shut out, but in its own only afterwards.

## The fix
It refuses unless the other members that answer are a majority of the host's own group. With two replicas it reopens that group, as before.

## What it costs
The operator must first bring the guardian back, or `move` its seat. A guardian that fails during the command still stalls the log.

## Tests
`a_host_is_not_removed_while_its_own_log_needs_it_for_a_majority`.

## An independent check
On real processes, a host that kept committing was removed while one of its guardians was paused. With two or three replicas the command refused, and went through once the guardian ran again; with five it went through at once. Every confirmed deposit was there.
