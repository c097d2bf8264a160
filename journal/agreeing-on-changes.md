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
Bids are ordinary decrees with two more fields. The previous release stores and spreads them unread, so the protocol keeps its version. Commands of that release take no slots, and can still race.

**The quorum is a plain majority**, with the lowest id as the tie-break. New ids need a margin of two, against a host that is restored between two bids. Two hosts of three fail that, and could then not even resume one.
`remove --dead --accept-data-loss` needs no quorum, since with one replica most hosts may be lost for good.

**An interrupted command leaves its proposal.** At first the next command delivered it, as Paxos says, after checking it again. That was wrong: [`fleet drain` completed a removal](bugs/drain-completes-an-abandoned-removal.md) that its operator had abandoned.
Now only its own command delivers a proposal. Another waits 10 s, and then gives the slot a decree that does nothing. A host that has this refuses the late delivery.
That departs from Paxos in one case. If the decree reaches only hosts that the second command cannot reach, and gossip has not spread it, both commands' changes take effect.

**The directory is only a cache.** A decree from there is given to nobody until some host shows it. Commands that only look still pass on what one host has to the others, as gossip would.
Without that, `show --wait` would wait for links that idle hosts do not make.

## What it costs
Each such change is three decrees and three rounds to all hosts, not one. The bids do not wait for hosts that were silent. No commit is slower.
