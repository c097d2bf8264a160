---
state: fixed
---
# At a key with a steady crowd, the oldest in line could wait five times as long as is fair

Found by an independent check.

## How it showed
120 owners took turns at one key, on a busy machine. In a minute, 17 gave up after 30 s while later ones committed.

## The cause
Fresh work passes the backlog of a lock's [line](../lines.md), however old that is. An owner that asks again as soon as it is served is always fresh. So a few owners took four turns in five, and all others shared the fifth.

## The fix
Nobody who must wait passes one in line who is 15 s older. That is half of the time for which `transact` keeps trying.

## Tests
`in_a_steady_crowd_nobody_waits_fifteen_seconds_longer_than_is_fair`.
