# Upgrades that roll, and can go back

## The problem
[The upgrade to 0.2.0](upgrade-gate.md) stops the whole fleet, and cannot be undone. Greetings already had a range of versions, but nothing said which one a fleet should use, or when that may change.

## Where the version is kept
| option | verdict |
| --- | --- |
| each link uses the highest that both ends know | A record outlives its link: it is replicated, backfilled and read after a restart. A host could not go back |
| a record in each group's log | A thousand switches, and a host would still have to know the state of every peer's groups before it sends |
| **in the map** | Chosen. Decrees are signed, stored before they take effect, and gossiped to hosts that were away |

## One decree or two
One decree, signed once all hosts report the new release, has a race. A host goes back just after its report. Its peer B has not heard the decree yet, so they stay linked. A has, and sends B a new record, which B replicates.
The old release skips a record that it does not know, without an error. So the first decree only shuts the old release out, and the second is signed when every host has stored the first.

A host whose directory is restored has forgotten both. With the old release it gets no link. With the new one it could relay as B did, so it drops the messages of any peer whose greeting is ahead of its own map, until gossip has brought the decrees.
It then breaks those links. The first draft kept them, but then a backup's marker could be dropped and the message behind it delivered.

## The log's labels
The plan was to pass the active version down to the log, and to switch its labels while it runs. Instead a label names the *earliest* version of its writer, which is a constant, and the map keeps old releases out. The log's code did not change.
The price: whoever deletes `cluster.changes` and starts the old release on a finalized log is not refused by the log. That daemon gets no link, so it votes in nothing.

## Not built
Finalizing without a dead host. Two such hosts that were only cut off from the operator could play the race above.

## Two builds for the test
| option | verdict |
| --- | --- |
| a flag that makes one binary pretend | It would know the new record while it pretends not to |
| a Cargo feature | Code in the product that only a test uses |
| **a script that edits a copy of the source** | Chosen. Eight edits add a record and a message, as a real release would. It needs a second build, so it is one of the long tests |

## Measured
Eight hosts with six replicas ran on one crowded machine, with 16 owners. They rolled forward, back and forward again, half by SIGTERM and half by a kill, and were then finalized by a command that was interrupted once.
All 8,490 transactions that asked to commit agreed with the final balances. A host took 2 to 7 s from its stop until the fleet was sound and all owners committed again.
As a control, a next release that used its record and message at once failed the test: the mixed fleet did not become sound within 60 s.
