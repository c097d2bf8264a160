---
state: fixed
---
# Two wiped disks anywhere excused a whole simulated run from coming to rest

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
It hid stalls. After one reckless wipe no group owed any progress, although four replicas bear two lost disks. One crippled group excused all others from `Rest` too.

## The cause
There was one flag for the run.

## The fix
A wipe excuses only the groups that it leaves with fewer disks than a gate needs. If there is none, the run owes everything. Otherwise every other host must still open,
its owners must hear how their transactions ended, and promises 2 and 3 hold for what is born there. Its stores may stay closed or locked, since they may wait for the ruined group.

Where guardians move, a reckless wipe still excuses every group, since the judge cannot tell whose members count.

## Tests
The planted bug `one-gate-closes-the-host`.

## An independent check
By reading, each excuse of `Rest` and of the release of redo is now narrower than it was, or the same.
