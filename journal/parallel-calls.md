# Keeping a transaction's parallel calls serializable

What happens between calls is now settled by [the rule for flows](flows.md).

Locks belong to the transaction, so they do not keep its own calls apart. The first fix vetoed a write to a key that another call had changed since this one last read it. Independent checks then found one hole after another: a second read, a `size`, the call's own `append`, and any rule across two keys. It needed a rule that says what is right, in place of a list of what is wrong.

## The options
| option | verdict |
| --- | --- |
| run a transaction's calls at one server in turn | Sound, but parallel calls on different keys lose their parallelism, and two servers that call each other deadlock unseen |
| lock between calls, as nested transactions do | Keeps different keys parallel. But a transfer from S1 to S2 beside one from S2 to S1 deadlocks unseen, and calls that each take a number from one key and then do slow work run one by one |
| veto each cycle in the calls' serialization graph | Exact, and never waits. But two calls that each read a key for update, await something and write it are always vetoed |
| the graph, after a bounded wait for the conflicting call | Chosen for stores. The wait only avoids vetoes, so giving it up is safe |

Only the last was built. A lock table sees locks and not what is done under them, so there a call cannot stop waiting safely: after half of its time it aborts as `conflict`.

## Nested calls
Every option must let a call come back to its own server. The server cannot tell that by itself: a short parallel call may lie wholly within another's outgoing call. So each call now carries its ancestors, and `Invoke.parent` names the one at the same server. An owner's own calls carry nothing. A daemon of 0.2.0 drops the field, so the rule [waits until the upgrade is finalized](bugs/callback-through-an-old-host-is-vetoed.md).

## What it costs
- Each use of a key makes one entry in an ordered map, until the transaction has no call left at that server. It was not timed.
- A call may wait for a tenth of its time, and a second at most.
- Parallel calls that each read a key with a shared lock and then `add` or `append` to it form a cycle, as two such transactions would deadlock. [An earlier fix](bugs/add-after-a-read-is-vetoed.md) let them pass, but the store cannot tell them from two that each check that a seat is free and then append it. With `get_for_update` they take turns and commit. So they do under `transact`: an owner that has tries to spare gets `conflict` for its first cycle, and in its retry all calls to that store wait for each other, within the same second.
- The order holds at each server. Two servers may order the same two calls differently, and a read and a write that are two calls are [only partly checked](bugs/parallel-tasks-race-between-their-calls.md).
