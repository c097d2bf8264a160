---
state: fixed
---
# After a long doubt, a restarted proxy took no write for half a minute

Found by an independent check.

## How it showed
One transaction stayed in doubt while 32,000 others committed. After a restart, the first write took 28 s.

## The cause
The doubt keeps all later commits in the log and in the table. Each sweep and each new connection compared every row with every vote, on the proxy's one thread.

## The fix
The votes are put in a set first.

## What it costs
Nothing.

## Tests
`a_long_history_is_compared_with_the_log_in_one_pass`.
