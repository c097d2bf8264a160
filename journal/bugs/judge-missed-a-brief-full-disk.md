---
state: fixed
---
# The simulator called a host well although its disk had just refused it a file

New.
Found by the simulator.

## How it showed
Seed 2199023256928 failed by `Reasons`: a call was refused because a disk was full, and the judge knew of no full disk. The trace shows that disk answer "no space" 0.1 ms before the call came.

## The cause
A disk with a quota counted as full only if its host was short of space at the end of a turn. This host heard the answer, refused the calls and found room again within one.

## The fix
The judge looks after each input. What it takes for a full disk, and for how long, is as it was.

## Tests
That seed is one of `nor_do_they_where_machines_may_be_set_back`. It took this course once [issuers made more pledges](set-back-issuer-forgets-what-it-sent.md). So this is a judge that was changed after a failure.
