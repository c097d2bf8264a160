# Operators agree on each change that has preconditions

## The problem
A command checked, waited, and then signed. Decrees merge in any order, but their preconditions do not. An independent check lost a service to two removals at once, and found six more races of that kind.
It also undid a restore with `fleet show`, from a directory that remembered a removal.

## The options
| | why not |
| --- | --- |
| Mend conflicts when decrees are folded | A host acts on a decree as soon as it has it. A removed daemon has stopped, and a ledger has been marked, before the rival decree arrives |
| Lock the operator's directory | Two operators have two directories. And a command that waits may need another to end its wait |
| A lease on the hosts | A command that pauses past its lease can still deliver to one host, and gossip does the rest |
| **Paxos for each change** | chosen. It was there already, for the ids of new hosts |

Only the last was built.

## The choice
A change of a host's state, of a service's list or of the authority takes the next *slot*. The command checks against a map with all earlier slots, and bids. A loser checks again.
Bids are ordinary decrees with more fields, which the previous release stores and spreads unread. Commands of that release take no slots, and can still race.

**The quorum is a plain majority**, with the lowest id as the tie-break. New ids need a margin of two, against a host that is restored between two bids. Two hosts of three fail that, and could then not even resume one.
`remove --dead --accept-data-loss` needs no quorum, since with one replica most hosts may be lost for good.

**An interrupted command leaves its proposal.** At first the next command delivered it, as Paxos says, after checking it again. That was wrong: [`fleet drain` completed a removal](bugs/drain-completes-an-abandoned-removal.md) that its operator had abandoned.
Next, another command waited 10 s and then dropped the proposal, and a host that knew this refused a late delivery. That was wrong too: [one host that did not know](bugs/cut-off-host-lets-a-dropped-removal-in.md) let the decree in for all.

| to drop a proposal safely | |
| --- | --- |
| Hear from every host first | One host that is down would block all changes after any interruption |
| Hosts obey only after a further decree which says that a majority has the first | That decree can reach only a silent host just as well |
| Hosts count each other's acceptances | It needs a protocol between hosts that have no links at rest, and the map would depend on more than its decrees |
| **One arbiter** | chosen, and the only one that was built |

A proposal names one host that answers. It is chosen when that host takes the decree, which it does only if it has no decree that the command lacks, and so no later bid. A later command may drop the proposal once the arbiter has its bid and lacks the decree. It still waits 10 s first, so that two commands do not keep outbidding each other.

If the arbiter is silent, the proposal may be chosen. The same command, run again, proposes it anew with another arbiter. Another command does so only for a drain or a resumption, and otherwise refuses. An arbiter that has been replaced, or is being removed as dead, may have told anybody, so then all other hosts must answer.
A daemon of 0.2.0 cannot refuse a late decree. It is the arbiter only if no later one answers, and its proposal is dropped only once it has been upgraded.

**The directory is only a cache.** A decree from there is given to nobody until some host shows it. Commands that only look still pass on what one host has to the others, as gossip would.
Without that, `show --wait` would wait for links that idle hosts do not make.

## What it costs
Each such change is three decrees and three rounds to all hosts, not one. The bids do not wait for hosts that were silent. No commit is slower.
