# Four fixed seeds of the simulator fail, two by calling a veto a failure

Found by the simulator, at d61fbf6d. Open.

## How it showed
| seed | what happens |
| --- | --- |
| 70368744181805 and its twin | With no fault, a vetoed transaction aborts as `failure`, so `transact` would run it again |
| 1861 | A transaction aborts as `failure` on hosts that are well, since a store still waits for commits |
| 1099511628681 | A nearly full disk keeps more than it should, at rest |

## The cause
None was traced. All four passed at 453e84da. The later fixes may have caused them, or only shifted these seeds onto older bugs.

## The fix
None was tried. The veto comes first.

## Tests
`the_seeds_of_open_bugs_still_fail` demands each failure in its own words. The campaigns excuse just these four seeds.
