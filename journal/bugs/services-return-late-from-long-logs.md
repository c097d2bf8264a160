# With long logs, services can return more than 5 s after a power loss

Also at `867efd1f`. Open.

## How it showed
Each of four hosts holds 300 MB of live records. Three lose power, and the fourth loses its disk at the same moment.
On an idle machine the services of the three answered after 2.6 to 2.9 s, and those of the wiped host after 7.2 s. So a call was still aborted as `failure` more than 5 s after the fault. No data was lost.
`867efd1f` broke the same rule with the same seed, on two hosts that had kept their disks.

## The cause
It was not traced. A wiped host must fetch its log before its services can read it back.

## Tests
`scripts/audit --seed 21 --only long_logs_restart`
