---
state: fixed
id: G7
---
# Under the packaged unit, two copies of a host pushed each other out for ever

G7.
Found by the independent reviews of `7223469`.

## How it showed
A host's directory was copied to a second machine, and both ran. There were 27 stops in 30 s.

## The cause
A replaced copy exited with 1, so the unit started it again, and each start outranked the other copy.

## The fix
A copy that hears of a higher incarnation in a later term exits with 3, as does one whose certificate is void, and the unit leaves that down. A dead copy's knock wins no term, so a host that it stops is started again, [also after a takeover](dead-copy-and-a-takeover.md).
That start finds its marker and keeps its rank. So if the other copy has led meanwhile, it stops for good before it has pushed anybody out.

## What it costs
If the successor is dead too, somebody must start the old copy by hand. So they must a machine that was set back, with its memory, to before a reboot.

## Tests
`of_two_copies_of_a_host_one_stays_down` and `an_old_copy_whose_daemon_restarts_does_not_push_out_its_successor`. `a_machine_that_goes_back_to_before_a_restart_of_its_daemon_starts_over_by_itself`
shows that a host does not stay down for its own later run. The first reproducer now sees one copy stay down.

## An independent check
In the first reproducer one copy stayed down and the other ran on. A dead copy's knock and a takeover together left the healthy copy down, which has been fixed since.
