# One rule for the parallel parts of a transaction

It replaces the checks between calls that [parallel calls](parallel-calls.md) left open. The order of direct calls at one server stays as that entry has it.

## The problem
Locks belong to the transaction, so two of its tasks can each read a key and each write it back. Earlier fixes guessed which task had started which, so that a parent and its awaited child could share a key. That took 245 lines of Python that patched thread pools, 239 in the store, and 191 for PostgreSQL, and each independent check found another shape that lost an update: a job that reads through a job, a plain thread beside its owner, two futures of one `join!`, and two tasks within one handler.

## The rule
**No flow may change what another flow has read or written.** Adds commute. Nobody asks who started whom, or what ran first. So each flow sees only the state before the transaction and its own changes, and every order of the flows gives the same result.

The price is that a parent which checks stock, and a child that takes it, are vetoed although they run in turn. `shared()` makes them one flow, and by that name the program takes on their order.

| option | verdict |
| --- | --- |
| go on tracing who started whom | Each fix had left or made a hole. A pool does not say who waits for a job |
| run the tasks one by one in a retry | Built before. It needs a time limit, since tasks may wait for each other, and after that they race again |
| veto only flows that are seen to interleave | Sound at one server, but two servers can order two flows differently. Kept for callers that send no labels |
| order the handlers of a batch by their creation | It passes more, but whether a program commits then depends on timing. And it can contradict the order that a server finds for direct calls |
| the rule above | Chosen |

## What a flow is
- **Python:** the task that creates the call or operation, so `gather(tx.call(..), tx.call(..))` is one flow. In a thread it is the first frame above the pool's own code, which covers threads, jobs and greenlets in one way. The thread alone would not do: two tasks that each read and write by `to_thread` may use one worker throughout.
- **Rust:** a handle. We looked for a way to keep `&self`. But "read, wait, read, write, write" by one async block, and by two in a `join!`, reach the SDK from the same task, waker and handle, in the same order. Only the borrow checker can tell them apart. So calls take `&mut self` and return owned futures. `!Sync` would have spared most `mut`s, but does not bind a future that need not be `Send`, as that of `main`.
- **Java:** the thread that has begun or last resumed the transaction. Each call from any other is a flow of its own, since no job of a pool can be told from the next.
- **The gateway:** a handle, since its client's threads are invisible. The old check of overlapping reads stays for it, in `twins.rs`.
- **Handlers** are part of the flow that calls them. Those of overlapping calls, a *batch*, are flows of their own. After such a veto `transact` retries once with one call outstanding per caller, which always settles it, so turns need no time limit.

## Labels
Daemons of 0.3.0 pass on up to 32 numbers in a call's `tasks`, and name 16 handlers. So a flow and a batch are one such number each, with the depth of the hop. The first hop at which two calls differ decides. Calls beyond those limits clash, unless no hop there has a label.

The first flow has no label while it runs alone, and neither has a call that overlaps with none. A fan-out whose calls were all created first labels them all. A call that joins one which has left without a label gets batch 0, which overlaps with every unlabelled call. That can veto without need, so the gateway, where every parallel call is of this kind, numbers each call after its first.

We tried to leave the first call of a fan-out without a label, as it was. But a server then cannot tell it from a call before or after the fan-out, and must either veto ordinary work or miss a skew across two servers.

## A mixed fleet
| caller's SDK | server's SDK | |
| --- | --- | --- |
| new | new | The whole rule, through any daemons |
| 0.3.0 | new | A handler or a numbered task that has called both before and after another's use of a key clashes with it. That covers what 0.3.0 caught. It also vetoes tasks that interleave sound calls on one key, which the old `transact` then runs one by one |
| new | 0.3.0 | The server takes labels for tasks, and checks as before. It would miss an owner that reads beside a task of its own, so [such an owner has a label too](bugs/old-store-misses-an-owner-beside-its-task.md) |

We ran Python's tests of flows on daemons of 0.3.0. On two mixes of old and new daemons, old and new Python owners then ran seven programs against new stores and an old one. None lost an update, and those without a clash committed at their first try.

The outside reproducer `sqlsvc` needs one `mut` before its `txn`.

## What it costs
- A flow that makes one call at a time sends what it did. Each call of a fan-out has one label of 8 bytes, where the daemon used to add one to all but the first. So a fan-out costs one label more in Rust, and none in Python.
- A store keeps one entry for each key in an ordered map and one in a hash map, where it had two hash maps and a history with three collections. This was not timed.
- In PostgreSQL a statement without a key counts for its table, and columns are no longer told apart. `SET n = n + 1` by key, and a plain `INSERT`, count as adds.

## What it leaves
A Python worker thread of the program's own, which takes jobs from a queue, is one flow. So are the calls that two voters make. Java's statements from several threads in one branch reach the database past Amalgam.
