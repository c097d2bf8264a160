# What a packet costs between machines, and links made ahead

> Links now do [leave bytes unread](fewer-segments.md), which this entry rejects. The rest stands.

## The problem
On 100 VMs of 8 cores the round trip grew from 1.8 to 5 ms near 600 transactions a second on each, and a start at full
rate collapsed. We counted socket writes, 30 a transaction, but not what the kernel really sends. Runs here are **single
and short** (5 to 8 s) unless they say otherwise, on VMs whose traffic goes through a tunnel.

## The shape of the machines
The tunnel is one thread on each VM. At 21,000 packets a second each way it takes 60% of a core, and it queues long before
it is full. So more VMs carry more, until each has too few cores to absorb a burst. 64 hosts of 30 services:

| VMs × cores | round trip, p50 | the tunnel's thread | 9,600 a second: p50, p99 | 12,800 a second |
| --- | --- | --- | --- | --- |
| 16 × 8 | 1.6, 1.7 ms | 58, 60% | 10.2, 32; 11.6, 59 | |
| **32 × 4** | 1.1 ms | 39% | 7.3, 18; 7.3, 18 | 8.8, 27; 0.2% never commit |
| 64 × 2 | 1.1 ms | 23% | 9.2, 59; 8.5, 38 | collapse |
| 64 × 3, half as many cores again | 1.2 ms | 25% | 7.6, 20 | 8.4, 24 |

Each row ran on another set of rented machines, and luck with those matters as much as the shape: the first row had a VM that lost up to a
quarter of its CPU to the hypervisor. See the last section.

## Acknowledgements
We guessed that bare acknowledgements double the packets on cold links. They add a fifth to a third. Linux stops holding
them back once it has waited in vain for an answer to put one on, which happens at the end of every exchange. Setting
`TCP_QUICKACK` to 0 at a read would be undone by that very wait, so `links/acks.rs` sets it 50 to 100 ms later.

| IP packets a transaction | without | with |
| --- | --- | --- |
| 40 hosts on loopback, 600 a second, 36 writes; three runs each | 48.5, 48.8, 48.4 | 45.8, 46.0, 46.9 |
| 256 hosts on 32 VMs, 6,400 a second, 34 writes | 45.7 | 42.0 |
| 64 hosts on 16 VMs, 9,600 a second, 29.5 writes: links are warm | 36.4 | 35.9 |

What remains is the acknowledgement of each exchange's last message and, we think, the one that Linux sends when two
small segments were read with no answer between them, as on a link to a guardian.

| not built | why |
| --- | --- |
| datagrams, with acknowledgements that wait for a ride | at best a fifth fewer packets, none of which a commit waits for; the tunnel is a quarter of a VM's CPU, so about 5% of that, for a transport of our own and new ways to cut it in tests |
| leaving a byte unread, so that a read sends no acknowledgement | a trick for one kernel and one tunnel, with a second system call for each read |
| a lower least retransmission timeout | healthy runs retransmit 0 to 2 of 5,000 to 22,000 packets a second. It rises only on VMs that stall, where sending more is no cure |

## Linking ahead
[First contact](first-contact.md) rejected linking everybody, for 1,000 hosts on one machine. Between machines a first
contact is four round trips with locks held, and a stranger cannot be a witness. Now a daemon that starts dials each host
*of another machine* once, 200 a second for its whole machine, and pings it so that both cores know. A failure is not
reported, since whoever starts later dials back. A cluster on one machine is unchanged.

| full rate from the first moment, 256 hosts: p50, p99 in ms | on demand | ahead |
| --- | --- | --- |
| 16 VMs, 8,000 a second | 14.7, 503; 4,671 refusals | 10.4, 35.5; 49 refusals |
| 32 VMs, 6,400 a second, milder keys | 16.8, 82 | 12.8, 54; with the acknowledgements too, 12.1, 51 |
| 16 VMs, 6,400 a second, milder keys, after a ramp of 5 s | 9.4, 26 (p99.9 206) | 8.5, 18 (p99.9 24) |

It takes 4 s for 400 hosts with 4 on a machine (reasoned), and the load came later than that. A host that returns does the
same, which we did not time. We have not shown a cold start of 400 hosts at 60,000 a second.

## The run that failed
96 hosts on another 48 VMs of 4 cores, 14,400 a second for five minutes, at a commit just before `42de319` with its
change. Afterwards four of these VMs were losing a quarter to a half of their CPU to the hypervisor, and when we left
them out, others did. With milder keys p99 was 100 ms. With the standard keys the run **jammed in its first seconds and
never recovered**: a quarter of the transactions committed, with 18 detector messages for each. 384 hosts at 12,000 a
second jammed there too, with about 140, and the tunnels were full.

No answer was wrong, but the checker found **2,551 late decisions**. In those that we read, the recorder had dropped a
daemon that was silent for half a second, and then got no outcome from the neighbouring host for 209 s, until the load had
ended. We do not know whether the outcome was undecided or the answers were too slow for the recorder. It was [most likely the recorder](far-behind.md).

It did show that `merge` can take a large run, now that it sorts once and not once for each machine: 20.8 million
attempts, most of them short, in 103 s and 12.6 GiB on 8 cores. We expect 23 GB for 18 million commits.
