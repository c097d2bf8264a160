# Late calls cost another round

## The problem
A server may call others while it prepares, say to flush a cache into a file server. The callee may be new to the
transaction, may be in the middle of voting, or may have voted and forced already, under another superior. Its old vote
does not cover the new work.

## Options
These were reasoned, not measured: the common case makes no late call, and pays nothing under either.

1. **Hold the reply until the callee has voted again.** One round in all. But a call then has two meanings, a host that
   has promised must run a private first phase with its own subordinates, and two late calls that cross wait for each
   other's votes.
2. **Ask again.** The caller's host has not voted yet, so its vote can say "again". The root repeats the round, and only
   servers that were called since their last vote are asked. It ends when a round makes no call.

We chose 2: a round number and one flag, and the same code runs every round.

## What made it safe
The first sketch let a server reply while its own calls were still running. Then a call could reach a host that had
already voted read-only and forgotten the transaction, take a new lock there, and return before the caller's host was
asked. That breaks two-phase locking, and nobody would have seen it. Hence the rule that a server calls only *within* a
call or a vote, and answers only after its calls have returned. With it, an owner with no call outstanding proves that
the whole tree is at rest.

A repeated call looked harmless too, since the caller ignores a second answer. It is not: the second run can join hosts
that the first did not, under a branch that nobody will ask. Calls carry a stamp that only grows, and a host refuses one
that is not the newest from its sender.
