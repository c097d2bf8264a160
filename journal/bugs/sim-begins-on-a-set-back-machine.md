---
state: fixed
---
# The simulator reported an id as issued twice when a plan moved to a machine that had just been set back

Found by a fresh seed. The fault was the simulator's. A machine that is set back issues its lost history's ids again, and no owner is shown one until it is proved.
The judges of `--revert` follow both lives of an id. Those of the plain set-back cannot, so that stage keeps the machine's own owners from beginning until it has been stopped. It had overlooked the owners of other hosts.

Now those lose their link if they ask to begin meanwhile, and a machine that has borne their transactions is stopped as well. Only mixes with remote owners or early locks change. `--revert --migration` still begins transactions on such a machine.

Test: `no_plan_moves_to_a_machine_that_has_just_been_set_back`.
