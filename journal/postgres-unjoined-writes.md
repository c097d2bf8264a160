# Writes that follow a join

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
