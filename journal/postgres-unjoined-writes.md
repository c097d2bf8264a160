# Work that follows a join

The designs up to "What changed later" have been replaced: [a connection now says at its login that it joins](#the-connection-says-what-it-is-for).

## The problem
A join ends at the client's `COMMIT`. Code that uses an ORM often commits twice in a request, and the second write then stayed when the owner aborted. The proxy sees neither the request nor its response, and a pool may hand out another connection in between.

## The options
The losing ones were judged on paper.

| option | verdict |
| --- | --- |
| Keep the join until the connection's next | Another request's work would enter the transaction |
| Refuse every write that has not joined | Sound, but every migration and `psql` session would need a setting. It is there as `amalgam.unjoined_writes = refused` |
| Refuse it on any connection that has ever joined | Simple, but it also refuses writes that are provably no part of a request |
| Look only at the connection's own last join | A pool that hands out its connections in turn escapes it |
| **On a connection that has ever joined, wait until the owners of all recent joins have asked to commit** | Chosen. An owner asks only once it has its responses, so a request's own write never passes |

## What was guessed wrong
We expected unjoined writes after an aborted join to be rare. Three of our own five driver programs made one. At first they were refused for a minute, which [stopped sound work](bugs/one-abort-stops-plain-writes-for-a-minute.md). Now an aborted join counts for 10 s, and not at all if its client was told of an error.

## What changed later
Those excuses let requests commit by halves, and so did connections that had never joined. Now [all connections of a program that joins](bugs/postgres-second-commit-on-a-new-connection.md) are checked, and a join that ended with an error counts too.

Ten seconds were both too short and too long, since the proxy guessed when a request was over. The token's issuer knows. These were judged on paper:

| option | verdict |
| --- | --- |
| Count every aborted join for as long as its process runs | One ordinary abort would end all plain writes of a test suite or a mixed service |
| Have the abort say whether the owner had a call outstanding | It blames a request for a later call's deadlock |
| **Have the issuer's host report each response** | Chosen. It costs a message, and if that is lost, the proxy refuses. [The bug](bugs/postgres-write-long-after-an-abort.md) has the rest |

## The connection says what it is for
All that guessing still let [a write commit by itself](bugs/postgres-write-after-a-failed-join.md), and [refused sound jobs](bugs/one-abort-refuses-a-programs-other-writes.md). Independent checks then found two more wrong answers: [a read after the `COMMIT`](bugs/postgres-read-after-the-commit-keeps-no-lock.md), even under `refused`, and [a write that `transact` repeats](bugs/postgres-retry-repeats-an-unjoined-write.md).

The first table's wrong guess was that `refused` would burden migrations. It need only hold for connections that can join. The rest of a request always has its pool's login, so no clock, process or restart matters. Now `amalgam_join` needs the option at the login, and a connection without it is free. The option kept its name, since programs already give it.

That deleted the search for a client's process, the list of ended joins, and the daemons' reports of responses with their message for each token.

| question | chosen | what lost |
| --- | --- | --- |
| How is a read of a table found? | The statement runs read-only in a savepoint. Its locks and counts of scans show any table, also behind a function that catches its errors | Judging the text misses views and functions. Checking after the usual locking run waits first, for the request's own locks |
| How is a wait refused? | After 50 ms the adapter asks whether the backend waits for a lock | `lock_timeout` would show in the client's `current_setting`, and overwrite its `set_config` |
| And a statement that is only prepared? | It may wait 2 s, since parsing a write locks its table | Refusing at once would fail a program that prepares at its start, whenever somebody scans |
| The catalog? | It is read without the adapter's lock, after acknowledged changes | With the lock, a request that has changed the catalog waits for itself |
| `SET .. = allowed` for the session? | Refused after a login with `refused` | Most pools reset nothing, so it would reach the next request |
| Does PostgreSQL get the option? | Only for a statement that names it | Sending it always costs each joined transaction a round trip |

A login with `allowed` may join too. That marks all of its work, by name.

## The outside cases
Their copies differ only in the upgrade steps. A connection that joins gets `refused` at its login, as does the pool in the case whose owner forgets to join. Only the load under faults uses `allowed`, since one function there connects for both kinds of work.
