# No event looks at every transaction

## The problem
[A burst froze a daemon](bugs/burst-of-events-freezes-a-daemon.md). Silence counts as death, so one fault made the next.

## Finding the branches
| option | why, or why not |
| --- | --- |
| Gather a turn's events, and scan once for all | Nothing on the main path. But events that come one to a turn still cost a scan each, and news must take effect before the message that brought it |
| An exact index, recomputed after each step | A step would look at all of its branch's servers, and one branch may have 30,000 |
| **An index that may name too many** | Chosen. A branch is listed under each session, server and host that it has ever depended on, until it ends. Nothing is taken out in between, so only additions can be forgotten |

A forgotten addition would let a doomed transaction run on. So a debug build compares each lookup with a scan while the table is small, and every seed of the simulator checks the index.

## The digest of the news
It was one hash over each row. It is now a sum over the row's ranges, so a death costs three hashes.

Our first plan was to keep both digests until the fleet reached protocol 13. That is not needed. A receiver trusts a message if its `since` is the digest that the same sender last gave, whatever function made that. Comparing a
digest with the receiver's own only saves asking for all the news. So hosts that compute it differently work together, and there is no switch.

## Bounding a turn
Profiles of the real daemons then showed, one after the other:

| cost | share, or size | what bounds it now |
| --- | --- | --- |
| each ballot listed its birth host's open votes | 48% of the samples | it gives up beyond 256, and the birth host asks |
| the look at branches that stand still | 37%, in flushes of up to 60 ms | shares of 4,096, one in each interval |
| one lost server aborted 20,000 branches | 180 ms in one turn | handlers stop and deaths are declared at once, and the rest goes 512 to a turn |
| five full sockets made one turn of 16,000 messages | 214 ms | no further link is read after 2,048 |

At first we only stretched the intervals of the look. That lowered its share, and left the turns as long.

Links that are passed over wait in a queue of our own. Handing them back to epoll would put the link that was just read ahead of them again. No kind of message goes first.

## What is left
Stopping a branch cannot be put off: its handlers must stop before the commit that follows the news reaches their store. So that part of one event is [still done in one turn](bugs/crowd-is-stopped-in-one-turn.md), for every branch that it concerns.
A few events still scan, and come only once for each term or fence: the loss of the lead, the end of a fence, and a log that hangs.
