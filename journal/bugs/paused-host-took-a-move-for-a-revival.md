---
state: fixed
---
# A host that was paused during its roll call stopped, because its guardians had changed members meanwhile

Found by the simulator, with seed 2199953290680.

## How it showed
A host had just been elected after a power loss, and was paused while it compared its log. Its guardians took over, and replaced one of themselves. When it woke it stopped with "this host's log is not the one that its guardians have". Nothing was lost.

## The cause
Former members with old disks can elect a host in an epoch that has ended. So a host that has served nothing yet stops if it hears of a later epoch whose start it has not applied. This one had that entry, and had only not heard that it was committed.

## The fix
A host whose log has the last entry of its epoch has a true log, and enters the next. [One that lacks it](comparing-host-that-misses-a-move-stops.md) was fixed later.

## Tests
`a_host_runs_on_whose_guardians_change_members_while_it_compares_its_log`.
