# How the decision outlives its host

## The problem
A birth host dies after the participants have prepared. Their locks must be free within a fraction of a second, and the
promise is that a majority of *that host's* replicas is enough to decide.

## Options
Counted on paper, for *n* participants, in serial one-way delays from the request to commit until the decision is safe.
Every row must also survive the loss of a participant's disk, so a participant's force is a round trip to its replicas.

| | delays | who must be reachable to decide | work when the birth host dies |
| --- | --- | --- | --- |
| QuickSilver's paired coordinators | 6 | one of the two, and the knowledge that the other is dead | the partner carries on |
| Paxos Commit | 5, or 4 if votes go to all acceptors and they answer everyone | a majority of the acceptors | a new ballot for each missing vote of each transaction |
| parallel commits (CockroachDB), Cornus | 4 | the group of *every* participant | each waiter queries every participant of each transaction |
| **the decision is an entry of the birth host's replicated log** | 6 | a majority of the birth group | one election for all transactions |

- A **pair** cannot tell a dead partner from a cut cable. Either it blocks, or both decide.
- **Paxos Commit** saves a delay by having each vote accepted directly, at a price of *n* × acceptors messages. On our
  machines a packet costs as much CPU as an fsync. And its acceptors hold votes, not redo, so we would still need the
  replicated log for lost disks: two consensus mechanisms.
- **Parallel commits** is the fastest, since "all have prepared" is the commit point. But if the birth host dies and one
  participant's group has no majority, nobody can say whether that one prepared, though the birth group is healthy. That
  breaks the promise.

## The choice
The log has to be replicated anyway, so the decision rides in it. One rule makes takeover free of per-transaction work: a
decision counts only in an entry of the term in which its id was issued. Once a replica has applied any entry of a later
term, every older id that it has not seen committed is aborted, including those that it has never heard of. Any replica
can say so, not only the leader.

A wrong first guess was to treat a lost election like a crash, and have all servers recover from the log. That would wipe
volatile servers on a mere pause. Instead the host proposes its dropped records again, and the term rule voids exactly the
ones that must not come back: its decisions.
