# Going on without hosts that do not answer

## The problem
`reopen` and `refound` drop silent members from a group. Two expected failures showed what happens if those are only cut off: [a majority commits behind the cut](bugs/last-resort-behind-a-cut.md), or
[the members that were left out follow a reverted ward](bugs/epoch-revived-without-a-census.md). Both had been argued to be impossible to fix. The arguments hold for a replica, but not for a command that may refuse.

## The guards
| option | verdict |
| --- | --- |
| Delete `reopen` | Two dead hosts would stall a copyset until both are replaced |
| Ask the other hosts whether they have links to the silent ones | Not built. An idle link to a machine without power lingers, so it would refuse when the command is needed |
| One flag, "the silent machines are off" | It would cover a host that fell silent a second ago, of which the operator knows nothing |
| **Most of the fleet, a word that names each host, and void certificates** | Chosen. It adds no rule between peers |

What each part gains by itself:
- The majority stops an operator who is on the small side of a cut, whatever they say. It also makes any two last resorts meet.
- The word stops one on the large side who does not know why the hosts are silent.
- The void certificates end a false word's damage at the first contact, and keep a machine that is turned on later out.
- Before the shut-out a survivor calls the roll. Without that, an operator whose own route to two hosts was broken would stop two healthy daemons. It adds a little over a second.

**The price.** A host that comes back after a reopening used to rejoin by itself, and now needs `replace`. If the command fails after the shut-out, so do the hosts that it shut out. Their logs stay usable, and the command names them.

A wrong guess: we expected to keep the test of two last resorts that do not know of each other. With most of the fleet needed, the second survivor hears of the first and sets its replica aside. The test now shows the refusal.

## The rescue
With the majority required, a fleet that has lost most of its hosts had no way on.

| option | verdict |
| --- | --- |
| A flag that skips the majority | It is the old command again |
| Relabel the old logs for a new authority, and run `refound` on each | Every frame's checksum is keyed by the cluster, so all is rewritten anyway. It would also carry old rosters, seals and incarnations along |
| **Write fresh logs from each group's best replica** | Chosen. The new cluster starts in its first epoch, through the ordinary gate, with no special case in the daemon |

- All entries of the best replica are applied, also those not known to be committed. A new leader would commit them too, and a guardian never knows of the last commit.
- Records that one disk lacks are read from another whose ledger is a prefix or an extension of it. A shorter complete log wins over a longer one with gaps, since a gap can cost a service all its state.
- Terms skip 100,000, since a lost disk may have known later ones. Undecided transactions then count as aborted, and no id is used twice.
- Hosts keep their ids, also the removed. Services are addressed by them, and logs name birth hosts by them.
- What hosts have seen of each other's logs is forgotten. The operator has accepted the loss, and the new cluster would otherwise refuse to serve. At first that also hid [a loss of which nobody had been told](bugs/rescue-shows-a-mix.md), so those are now carried over.

It holds one host's live records in memory while it writes that host's log. In two runs on a crowded machine, 200 MB from two disks of format 7 took 9 and 17 s, and 783 and 872 MB of memory for four new hosts. Streaming was not built.
