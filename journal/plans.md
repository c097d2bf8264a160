# Plans

## The problem
A transaction of the standard mix makes its calls in up to three stages, and holds its first locks through all of them and the commit. Between the stages it waits for its owner, which may be a busy Python process.
Yet most such calls do not depend on each other. Two later changes need the daemon to know them all beforehand: beginning a transaction at the host of its hot key, and [passing that key's lock on early](early-locks.md).

A *plan* is a transaction whose owner hands over all its calls as it begins, and wants the replies only with the outcome. [The manual](../docs/hot-keys.md) says how it is used.

## What it gains by itself
`amalgam sim-load --hosts 12 --rate 1800 --seconds 3 --seed 77`, without and with `--plans`. One run each, of the same transactions, before links were paced and locks had lines.

| | p50, ms | p99, ms | packets | tries turned away |
| --- | --- | --- | --- | --- |
| a round trip of 1.5 ms | 8.4; 5.3 | 24; 13 | 42; 34 | 28; 9 |
| `--round-trip-ms 4` | 23; 12 | 209; 58 | 47; 36 | 705; 197 |
| `--hottest-rate 150` | 11; 5.6 | 3,515; 1,162 | 53; 41 | 1,651; 1,027 |

Through each interface, one owner made the same updates of cold keys on five other hosts, by `transact` and as a plan in turn. These are medians in ms of one run, in a build with assertions on four busy cores. So compare within a cell only.

| `transact`, one call after another; as a plan | 3 calls | 64 | 256 |
| --- | --- | --- | --- |
| Python, asyncio | 10; 6.6 | 164; 12 | 577; 31 |
| the same, but `transact` gathers its calls | 8.3; 6.6 | 25; 12 | 67; 31 |
| Python, blocking | 19; 12 | 318; 19 | 987; 27 |
| Java | 12; 8.7 | 212; 14 | 1,264; 24 |
| the gateway | 14; 10 | 174; 15 | |

**A plan does not cure one very hot key.** Its lock is still held for a stage and the commit. An earlier sketch on the real daemon carried 5,000 updates a second of one key only with all of these: plans, deciding at the key's host, and early locks.

## Where it runs
| option | |
| --- | --- |
| In each SDK, as parallel calls and a commit | It needs no new message. But it is written three times, the locks wait for the owner, and the daemon could neither move a plan nor defer one of its calls |
| In the root, as a new kind of caller | It reaches into the calls, the withheld replies, the abort and the routes to named services: all the code that is hardest to get right |
| **As an owner within the daemon** | Chosen. Each connection has a *planner*, with a session of its own whose notices never leave the host. The transaction manager cannot tell it from another owner, so the commit has no new rule |

The manager gained two small things. It can prove an id without holding back the calls, and it can say which call of a plan has led to a handler.
An owner on another host can be a planner too, whose answers go over a link.

The plan is a field of `Begin`, not a request of its own. So admission, ages, deadlines and each SDK's retry loop serve it unchanged.
An earlier daemon ignores the field, and would commit an empty transaction. So `Begun` says whether the plan runs, and otherwise the SDK cancels.

## One request, and still a Commit
An owner that gets no outcome must be able to ask for it. So it needs a proved id before the decision can be appended.

| option | |
| --- | --- |
| The daemon writes the id to the socket, and commits | A daemon that is paused with the request unread commits it after the owner has given up, without an id. So does one whose owner's socket is full |
| The id comes at once, unproved | After a rollback, the owner may be told of another transaction's commit |
| The owner draws a random name, which the ledger keeps | That is 100 MB a day for each log, and a host keeps six |
| The owner gets the replies, and then asks to commit | Safe, and no reply is ever lost. But every lock waits for the owner, and with early locks so would all who come after |
| **The owner gets the proved id while the calls run, and asks to commit at once** | Chosen. The root's entry for the calls proves the id too, half a round trip before the returns are proved. So it costs no packet, and usually no time |

A plan needs no [receipt](../docs/commit.md#after-a-rollback). Receipts tell apart two histories that made different calls under one id. A plan's calls are fixed before its id is drawn, so all histories that have that id proved have the same calls.

When a call has aborted, the planner cancels, and passes the abort on. It does not ask the manager to commit first, which would take a second force. That is what any owner does whose call has aborted.

## The replies
They could ride with the outcome. Then every daemon that dies during a force would lose the replies of the plans that it was committing.
So they go to the SDK just before the decision is appended, at the price of one more wake-up, and the SDK shows them only once it knows of the commit. A Unix socket keeps what a dead process has written.

They can still be lost: to a full socket, to a rollback, and one day to the link of a remote owner. So every interface has that case from the start.
It is no error, since whoever takes an error for "not committed" would run the plan again. Only reading the replies fails. With an idempotency key the SDK fetches them, by a second plan that may make no call.

## Which call said what
All outstanding calls of a transaction get the same abort, in no useful order, and a veto may come from a nested call three hosts away.
The name of the server that vetoed would not do, since two calls may lead to it. So each call's label has its place in the plan, in a byte that only told handlers apart before.
Labels already travel down every hop. The daemon of the handler that aborts copies the place into the abort. That byte is why a plan has at most 256 calls.

A rejection is a veto, since the owner is not there to go on without the call. It passes the root like any veto, so it is reported only if it rests on true values.

## Two calls to one key
The calls are one batch of one flow, as if the owner had fanned out. So a store orders those that it is called with, and handlers that clash further on make the plan run once more, one call at a time.
Making each call a flow of its own would have vetoed an order with two lines for one item.

## Idempotency keys
The planner asks the key's store before the calls, and saves the replies after them. Asking beside the calls would save a stage, but a repeat would then take hot locks, and be turned down for the stock that its first run had taken.
A plan's calls are known, so by default they are its fingerprint. `transact` cannot see into its work, and needs to be told.

## How it is checked
- With `amalgam sim --plans`, most transactions are plans. A plan's calls run before its owner knows the id, so the simulator takes them from what enters the daemon. The judges are the same, and two are new: nothing commits whose owner could not have asked, and a veto names a call that can have led to it.
- The history checker had assumed that every commit has its answers. For a plan that has lost them, it now finds the one version that fits what the plan left.
- It is weaker for plans, since a history does not show when they got their locks. It proves no cycle through them, and seldom a stranded lock. The simulator does judge both.

## Wrong guesses
- **That a plan could count against its connection's limits like its calls.** It holds that share while it waits to begin, where a call would not exist yet. The retries that one connection may queue, at 5.5 calls each, would have filled the limit, and questions about outcomes would have been refused. Plans now begin only within half of it.
- **That the checker would bear a jam of plans.** It had not finished a history of 60,000 attempts after 100 s on busy cores. We blamed the search for stranded locks, where every plan under way is a possible holder, and joined the holders' times. That was not it.
  A profile showed that it worked out anew, for each operation and each fault, when a service may have moved. A plan that aborts has sent all its operations, so there were many more. That is now worked out once.

## Left out
`amalgam shell` has no plans, and the fuzzers' owners send none. An idempotency key is tested on real processes only, since the simulator's stores answer no such requests.
