---
state: fixed
---
# A service served a database that had commits which its restored cluster had lost

New.
Found by reading, while backups were designed.

## How it showed
All hosts were restored from a backup, and PostgreSQL was not. The service started, and showed its half of commits whose other halves had gone with the logs.

## The cause
The adapter checked that the database had every commit in the log, and never the reverse. A row that the log did not know passed for one that it had forgotten, and was deleted.

## The fix
A gid now says where the log ended when it was given, and no row's floor passes the position of a vote that is still being prepared. A commit is forgotten only once a floor has passed it. So a row at or above the highest floor must be in the log,
or the database is ahead. Every start, new connection and sweep checks that. A commit that the log has in doubt now holds readers up until its outcome comes, since a restored cluster may abort it.

Comparing the highest floor with the log's end was the first idea. It misses the first lost commit, whose floor is exactly that end, and each refused start makes the log longer until the check passes.

## What it costs
A few bytes in each gid. `restored_without` must log the database's last commits again, since the lost ones stood for them. Its checkpoint now follows the first sweep: before, any other commit in the log held the tail back, and the next start asked for the word again.

## Tests
`restored_log.rs`.
