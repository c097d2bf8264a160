# What proves that NATS has kept an event

**The problem.** JetStream acknowledges before it syncs, so the store holds each event for 150 s. If the stream then still has the message, all is well.
But a work queue, an interest stream and a stream with limits all drop messages, and a dropped one looks like a lost one. The relay guessed, and an independent check
lost 10 of 20 events that way. Three more faults had the same root: the relay took its own server for the stream's.

## A missing message
| option | verdict |
| --- | --- |
| The stream has reached its number | What we had. A stream that has lost its tail gives those numbers out again |
| Always send it again | Sound, but a work queue consumes the repeat too. Each event would come every 150 s, for ever |
| Send it again once | Two power losses lose it, and every job runs twice |
| See that the stream's servers have not restarted | No answer of JetStream 2.9 names a server's run. The system account does, but the relay should not need it. **Kept for the relay's own lone server**, whose id comes with the connection |
| Keep a consumer in memory on those servers, as a witness | It needs more rights, a work queue refuses a second consumer, and an interest stream would keep messages for it |
| **Send it again within the window for duplicates** | The stream keeps ids in memory, and rebuilds them after a restart from the messages on its disk. So "missing, and then a duplicate" means dropped by a server that ran all along. Otherwise the repeat is the delivery that was needed |
| That alone, and refuse a window that is shorter than the sync | The simplest. But NATS's default window is 120 s, so it refuses every clustered work queue as it is made by default |
| **A mark, for what is consumed after the window** | The relay notes the stream's newest message before it sees an event there. While the stream has that mark, it has lost no tail since |

Without the mark, a job that always takes 130 s would repeat for ever. It is the weaker proof, since it assumes that a disk loses only a tail. So it counts only
for an event that is older than two thirds of the window, where a repeat may come too late.

The repeat must come in time, so the relay reviews all held events four times in each window, if the stream may drop messages and is not on its own server.
Three were too few: behind a backlog a review takes three times as long as the deliveries before it, and the third came just after the window. [It also sends for no longer than one such interval](bugs/relay-repeats-a-long-list-for-ever.md).

## What it costs
Counted, not timed:

| stream | requests for each event, beside its delivery | the store holds it for |
| --- | --- | --- |
| on the relay's own lone server | none | 150 s |
| elsewhere, and it drops nothing | 1 | 150 s |
| elsewhere, and it is consumed at once | 3 | up to 28 s |
| elsewhere, with limits that it does not reach | about 6 | 150 s |

A relay that was down for longer than the window has no proof, and repeats what was consumed meanwhile. So does each `--drain` that comes that late. If it then left, the next
would repeat them again. So a drain that has repeated something stays until it has a proof.

## Wrong guesses
- That every server names a stream's leader. A lone server of 2.9 does not, so the first draft never used the proof by its own server. No test failed, since the repeat proved the same. One now has a window of 0.1 s.
- That a duplicate has its first number. A cluster answers 0 for a message that it dropped for lack of interest. An independent check read in NATS's tracker that later releases also do while they replicate. So 0 counts only in an interest stream, after a real number.

## Under faults
An independent check sent about 6,300 events to each of four streams in a cluster of three, with a window of 8 s and a sync of 10 s. Every 3 s came a change of leader, or a kill of a server or of the relay.
None was lost, and the store ended empty. A restarted server has forgotten the ids of what it had dropped, so those come again:

| stream | deliveries for each event | most for one |
| --- | --- | --- |
| limits, three replicas | 1 | 1 |
| work queue, one replica | 1.07 | 2 |
| interest, three replicas | 1.25 | 4 |
| work queue, three replicas | 1.70 | 5 |

Only NATS 2.9.10 was run.
