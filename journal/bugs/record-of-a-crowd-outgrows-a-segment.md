---
state: fixed
---
# A record that lists a crowd of transactions could outgrow a segment, and the daemon then panicked

Two records grow with the number of open transactions, and nothing held them to a segment's size.

| record | grows by | now |
| --- | --- | --- |
| a row of news, which a host that has missed it logs whole | up to about 14 bytes for each dead transaction between two that are not | is logged in pieces |
| the release of a host's parts | up to about 20 bytes for each transaction that this host is in doubt about | waits until it fits |

The simulator's segments may have 2 KiB, and two of its seeds panicked with "a frame is longer than a segment" when a bug in their mix had multiplied their owners. We did not replay those, so which record they met is not proved.
A real segment has 2 MiB or more. That takes over 100,000 such transactions of one birth host, which has 4,096 open at most unless `transactions_max` is raised.

The test of the first is `a_host_that_has_missed_the_deaths_of_a_crowd_logs_more_news_than_a_segment_holds`. The second was found by reading, and has no test.
