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
- **Java:** the thread that has begun the transaction. Any other is a new flow for each `resume`, or else for each call, since no job of a pool can be told from the next.
- **Voters** each have flows of their own, which follow the owner's.
- **The gateway:** a handle, since its client's threads are invisible. The old check of overlapping reads stays for it, in `twins.rs`.
- **Handlers** are part of the flow that calls them. Those of overlapping calls, a *batch*, are flows of their own. After such a veto `transact` retries once with one call outstanding per caller, which always settles it, so turns need no time limit.

## Labels
Daemons of 0.3.0 pass on up to 32 numbers in a call's `tasks`, and name 16 handlers. So a flow and a batch are one such number each, with the depth of the hop. The first hop at which two calls differ decides. Calls beyond those limits clash, unless no hop there has a label.

At first a call that overlapped with none had no label, and all calls of a batch counted as overlapping. Both [vetoed](bugs/late-joining-call-clashes-with-an-earlier-one.md) [sound work](bugs/calls-in-turn-beside-a-slow-one-are-vetoed.md).
Now only a flow's first call goes without a batch, so a transaction of one call still pays nothing. Each call has its place in its batch, and says which earlier ones had returned.

| how it says that | verdict |
| --- | --- |
| a lane, which a call inherits from one that has returned | One label, but two calls in turn can land in different lanes |
| a label for each outstanding call, or each run of them | Exact, but 32 labels must do for all hops |
| a new kind of label | A server of 0.4.0 would take it for a task, or miss that the daemons have cut the list |
| **the lengths of the runs, as bits in further labels of the batch** | Chosen. A server of 0.4.0 reads only the first, and vetoes as it did. A plain fan-out needs none, and calls in turn beside a slow one need one or two |

We tried to leave the first call of a fan-out without a label, as it was. But a server then cannot tell it from a call before or after the fan-out, and must either veto ordinary work or miss a skew across two servers.

## A mixed fleet
This was the upgrade from 0.3.0. What the SDKs did only for its servers is gone.

| caller's SDK | server's SDK | |
| --- | --- | --- |
| new | new | The whole rule, through any daemons |
| 0.3.0 | new | A handler or a numbered task that has called both before and after another's use of a key clashes with it. That covers what 0.3.0 caught. It also vetoes tasks that interleave sound calls on one key, which the old `transact` then runs one by one |
| new | 0.3.0 | The server takes labels for tasks, and checks as before. It would miss an owner that reads beside a task of its own, so [such an owner has a label too](bugs/old-store-misses-an-owner-beside-its-task.md) |

We ran Python's tests of flows on daemons of 0.3.0. On two mixes of old and new daemons, old and new Python owners then ran seven programs against new stores and an old one. None lost an update, and those without a clash committed at their first try.

The outside reproducer `sqlsvc` needs one `mut` before its `txn`.

## What it costs
- A flow that makes one call at a time sends 8 bytes more with each but its first. Each call of a fan-out has one label of 8 bytes, where the daemon used to add one to all but the first. So a fan-out costs one label more in Rust, and none in Python.
- A store keeps one entry for each key in an ordered map and one in a hash map, where it had two hash maps and a history with three collections. This was not timed.
- In PostgreSQL a statement without a key counts for its table, and columns are no longer told apart. `SET n = n + 1` by key, and a plain `INSERT`, count as adds.

## What it leaves
[Threads behind one gateway handle](bugs/gateway-threads-lose-an-update.md) are one flow. Where the SDK sees who works but not on what, it counts the whole as one key: [a server with locks of its own](bugs/own-locks-lose-a-parallel-update.md), and [a database in Java](bugs/java-threads-lose-an-update.md).
