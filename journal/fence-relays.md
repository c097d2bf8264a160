# Fences through relays

After a whole fleet loses power, a host now needs about 2√n links for its fence, and not n. At 196 hosts that is 26 links in place of 195.

## The problem
Every host with a gap must hear from every birth group that it knows of, which in a busy fleet is all of them. Each sent its own fence, and repeated it to the guardians too.
At 1,000 hosts that is half a million handshakes, just when all hosts start.

## The options
Only the last was built.

| option | verdict |
| --- | --- |
| One message for each peer | Saves the repeats, and no link |
| Ask only the birth hosts that were really voted to | In a busy fleet that is all of them |
| One host gathers all fences | That host needs n links, and carries all the redo |
| A tree | About log n links. But each inner host keeps state, and waits for its slowest child |
| **A square, with one relay on each way** | Chosen. A relay keeps no state, so the sender's repeats cover every loss |

The rules for safety are the same: the same replicas give the same answers, and news travels ahead of them on each hop.

## What it gained
The story `wide_fences.rs` runs whole hosts in memory. All lose power, and start in seven waves over 200 ms. It counts the messages of the fence that the average host sends, and the peers with which it exchanges any.

| hosts | way | messages | links |
| --- | --- | --- | --- |
| 81 | direct | 277 | 80 |
| 324 | direct | 1,197 | 323 |
| 49 | relays | 29 | 12 |
| 196 | relays | 63 | 26 |
| 1,000 | relays | 199 | 62 |

The last row took 13 minutes of processor time, so its test is ignored.

In the audit's `fences_go_through_relays`, 52 real hosts with four replicas lose power, and twelve more faults follow. On a crowded machine the last store served 4.0 to 5.7 s after the start, in 12 power losses.
Most of that is the faults, which last until 2.5 to 3.7 s, since a fence needs every group. The rest, 0.8 to 2.4 s, was not examined.

## What it costs
- Each of the four hops gathers for 50 ms. So fleets of up to 48 hosts still go direct.
- The bytes still grow with the fleet: a host logs one row of news for every other, and gets one answer from each.
- Hosts that start far apart share fewer messages. The links stay bounded.

## A wrong guess
A sender first replaced a useless relay by the next host. One that was cut off from a whole row then tried that row's hosts for 5 s each. It now moves on by a row and a column.
