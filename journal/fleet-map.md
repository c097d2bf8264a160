# The map and the certificates

An operator must be able to change 400 hosts while they run. Some are down at any moment, two operators may act at once, and
no transaction may wait for a central place. Who guards whom is each group's own business. What is left is the *map*: which
hosts there are, where, in what state, and whose certificates count. The options below were reasoned, and only the chosen ones built.

## How the map spreads
| option | trouble |
| --- | --- |
| copy a new `cluster.toml` everywhere, and reload | a host that is missed stays wrong, and nothing notices |
| one replicated group holds the map | the central place; and the last resort is needed just when majorities are gone |
| a signed map with a version, the highest wins | of two edits at once, one vanishes after its operator was told "done" |
| the same, with Paxos for each version | every command needs most hosts, also `replace` in a cluster of four with two dead |
| **a set of signed decrees that only grows** | an id cannot be chosen without agreement |

States and certificates commute: a removal wins, otherwise the later clock, and a serial number's floor only rises. Ids do
not. Two hosts with one id would be two logs with one name, and picking a winner afterwards is too late, since the loser
may have committed. So `add` alone runs Disk Paxos, with its bids as decrees that change nothing. The daemons know nothing
of it. It trusts the hosts' disks for the second that it takes. If that fails, the higher serial number shuts the other out.

The command tells every host itself, because it has to hear from them anyway to know that the change has taken effect. Gossip
only repairs: a digest on each new link and after each change. A cluster whose map never changed sends nothing for it.

The command dials the peers' port with a certificate that it makes on the spot. The other way was a local daemon that relays,
which would put the authority's key on a host, and add a second routing protocol.

## Certificates
**A chain, not pinned keys.** With each host's key in the map, a host that slept through a rotation would recognise nobody, and
so could never learn the map. A new authority is signed by the old one for the same reason.

**A live link outlasts its certificate.** It was authenticated by the old one, which the map then voids.

| option | trouble |
| --- | --- |
| leave live links alone | a thief's link stays too |
| break them | every transaction in flight aborts, and 400 hosts make 80,000 handshakes |
| name the daemon's run in the decree | any peer has seen that number |
| **sign the connection's exported secret with the new key** | one more message |

## Draining
Our first thought was that a draining host refuses everything. Then nobody could copy its services' data out before it
is removed. So it only stops births, and `remove` closes it to calls as a separate, last step.

## What we got wrong
- The listener refused newcomers once it was full. That bounded a flood, and let it keep the peers out too. Now the oldest
  idler of the most crowded address goes.
- `move` left the choice to the group, which took the least busy host: one that had been added and never started. The group
  gave up, as it should, and the command waited for ten minutes. It now chooses among those that answer, and repeats its order.
  No test had found this; trying the commands by hand did. The same host could not be removed, as its group "had no majority".
- The last resort broke a tie between equal replicas against the ward, which then had to stop.
- The links' fuzzer caught messages from hosts beyond the map being delivered, after we had let those connect in order to gossip.
- We checked every message for who may send it. Only `Finish` was taken from anybody. `Abort` and `Hurry` still are: any host
  that was called can abort what has not promised, and neither can decide what has.

## Left out
A decree is forced on the event loop, so each costs a host two fsyncs' pause. Decrees are never compacted: one takes about
150 bytes, and a frame holds 8 MiB of them. A new host guards nobody until a seat moves to it.

## What it shows
On 100 idle daemons of one busy machine, unoptimised, once each: `show` 0.15 s, `rotate` 0.6 s, with a new authority 1.2 s and
no link lost, `drain` 0.8 s, `remove` 2.1 s, `add` 0.7 s. All ended with the same 3 KB of decrees. Larger fleets were not tried.

`cargo test --test daemon upheaval` makes every change under the standard mix, and tells the checker of no fault. On two cores:
11,802 attempts, 3,941 commits, no promise broken. Most attempts abort, as the mix aims at all twelve hosts while up to four are
absent. The cells of the two removed hosts cannot be read back at the end.

Six bugs were planted by hand, and each failed the test that was meant for it: no bids, no gossip, no eviction, no wait after
SIGTERM, live links left alone, and no proof on a live link. The last is the option "break them" above: a transaction that was
open across a rotation aborted.
