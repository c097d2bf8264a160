# Measuring on real machines, and imitating them on one

## The problem
Our worst failures showed only on virtual machines: lock queues that never drained, and live hosts that were taken for dead. Each such run
was set up by hand. Nothing said what those machines allowed in that minute, although that moves by three times. And `sim-load` had promised
gains that they did not show.

## Counting packets
`bench` called socket writes packets. The kernel sends a quarter more, mostly bare acknowledgements: 36.7 segments for 29.5 writes.

| count | result |
| --- | --- |
| the machine's, in `/proc/net/snmp` | Tried first. It gave 109 segments a transaction on virtual machines, whose traffic goes through a tunnel that is itself TCP |
| the same in a network namespace of our own | Right on one machine, but needs privileges, and does nothing for several |
| **each of the daemons' sockets, from `ss`** | 31.6 on the same machines. It misses connections that close during the run |

## The bare pattern
`amalgam bare` plays the standard mix's own arrivals and hosts. In three alternating pairs on 16 machines its p99 was 10.7, 9.9 and 8.0 ms, and that of an
independent program in C, with evenly busy hosts, 8.9, 10.2 and 7.9.

## A series
`scripts/series` runs the same command on every machine, and they share files through the first. Clocks alone would do for the start of one run, but
a jam takes minutes to drain, and waiting that long after every run would triple the cost. The histories go to the first machine, which checks them while no load is on.

Two things went wrong. A machine that had finished one series joined it again for the next, while the first was still checking. And with a real power loss
the checker found six decisions late by 0.4 s. Their recorder knew only the hosts of the dead machine, and so had nobody to ask until that came back.
Now it has the hosts of a live machine too. With that, the same faults and an outage of 8 s both passed.

## A slow network on one machine
| option | |
| --- | --- |
| the kernel's `netem` | The obvious choice, but the kernels of our virtual machines lack it |
| a TCP proxy before each host | Needs no privileges. But it acknowledges at once, so TCP sees neither the delay nor a cut, and the segments are wrong |
| **a TUN device in a namespace of our own** | The daemons and TCP are the real ones. It needs root or `unshare -r`, and about 15 µs of CPU a packet |

A host that loses its CPU is a daemon that gets SIGSTOP and SIGCONT. Unlike a real machine's, its kernel goes on acknowledging, and its owners run on.

## Does it fail as they do?
`ad7c76d` with 16 hosts of 30 at 2,400 a second, for 10 s. Three seeds, in alternating runs. **The machine was busy with other work**, at a load of 50 to 85 on 32
cores, so read only the differences between rows: on an idle machine the first row is several times lower, and the others may need harsher settings.

| | p50, ms | p99 | tries refused | tries that end as `failure` |
| --- | --- | --- | --- | --- |
| no conditions | 11, 23, 21 | 60, 131, 114 ms | 2 to 7% | none |
| `--round-trip-ms 1,4` | 17, 37, 35 | 0.4, 2.3, 3.2 s | 5 to 26% | none |
| and `--steal 4-7:30/2,20` (two seeds) | 51, 51 | 12, 12 s | 48 to 49% | 1 in all |
| and instead `--steal 4-7:30/3,100` | 67, 75, 142 | 13 s, 14 s, never | 53 to 72% | 2.4, 2.2, 1.4% |
| the same with `--hottest-rate 2` | 53, 40, 61 | 2.3, 0.8, 11 s | 0 to 8% | 4.7, 4.3, 4.1% |
| *16 real machines, in their bad rounds* | 38, 43 | 7.7, 8.5 s | | |
| *100 real machines at the target rate* | 705 | never | | up to 3% |
| *the same with the hottest key at 2 a second* | 40 | 1.7 s | | |

Both failures appear, and each has its own cause. Short slices jam the hot keys and depose nobody. Slices with a tail make false `failure`s, with or without hot keys.
The third seed does not fit: it jammed with the hottest key at 2 a second too, with short slices as well (12 s, where the second seed had 153 ms). The machine
was then at its busiest, so it was probably short of CPU.
