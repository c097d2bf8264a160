# Idempotent requests and events

## The problem
An application that was built on the store wrote both by hand. Its outbox was one key that every order locked, and each of its services needed a handler for the table of requests that had been seen.
Every option here was judged by reasoning, and only the bold ones were built.

## How an owner or a relay reaches the store
| option | verdict |
| --- | --- |
| a flag in `Call` and `Invoke` | cannot be confused with data, but changes the daemon, the peers' messages and the commit's fast path |
| a second service name for each store | two connections, two votes and two logs for one store |
| **a prefix on the payload** | the daemon knows nothing. The SDKs refuse a user's call with that prefix, so forwarded data cannot become such a request. The reply has another prefix, so a server that is no store, or one that echoes, is found out and aborted |

Results and events are ordinary values under reserved keys. So redo, checkpoints and recovery in doubt needed no change.

## Expiry
| option | verdict |
| --- | --- |
| drop expired results at a checkpoint | a delete outside any transaction, which replay could undo |
| a timer that runs a transaction | the store would have to be an owner too, and an idle cluster would force its log |
| **each request deletes up to four expired results** | no timer. An idle store keeps its expired results, but never answers with them |

Concurrent requests would all find the same four, locked by the first. So the store remembers where the last one stopped.

## Events
The relay keeps no cursor, since an event that was published early may commit late. It delivers one event at a time: with several in flight, one could pass another that fails.
Plain NATS drops a message that nobody listens for, so only JetStream's acknowledgement counts.

The first draft gave a command its event through a pipe. A relay that died after 64 KiB would have left the command half an event, with the id of the whole. The input is a file in memory now.
