---
state: fixed
---
# An owner whose session PostgreSQL had ended was shown a mix

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
PostgreSQL ended a reader's session, and the news was slow on that connection. A writer changed the row that it had read, and another on a second host, and committed. The reader was then handed the second row's new value.

## The cause
The adapter told its daemon of lost locks when their own connection said so, or when a new connection was made. A writer that already had one could reply first.

## The fix
After each statement that may have written, the adapter asks on the writer's connection whether the other transactions that hold locks still run, and aborts those that do not. So the host has left its era before the writer replies.

## What it costs
One look at `pg_locks` for each such statement while others hold locks, in the round trip that asks for deferred checks. A writer that finds such a loss waits 100 ms, so that the loser can hear its true reason first.

## Tests
`so_is_one_whose_session_was_ended_without_its_hearing`.

## An independent check
A transaction could lose locks and still be seen to run, [after a savepoint of its own](postgres-savepoint-shows-a-mix.md). That showed the same mix, and is fixed.
