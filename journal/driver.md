# The driver: measuring from outside without getting in the way

`replay`, `bench` and `chaos` share one driver. Its delays and its CPU are in every figure, and its record is all that the
checker has. These choices were reasoned, except where a number is given.

## Where owners run
A process for each host's owners would be killed and paused with its host, as real ones are, and would take its part of
the history with it. So all owners live in the recorder. That creates one thing that no real owner meets: a daemon that
is paused while its owner runs on. Waiting out the deadline would show a commit as undecided for 10 s, when its guardians
decided it in a quarter of a second. A timer for each attempt would cost 20,000 wake-ups a tick in a large convoy. So each
*connection* has a watchdog, which sends nothing while transactions flow, and drops the connection after about 0.8 s of
silence. The SDK's own rules then say `aborted` or `unknown`. It does that only during a pause of the trace:
[at first it dropped slow hosts too](bugs/recorder-drops-slow-hosts.md).

## Starting on time
Tokio's timer rounds up to a millisecond, a third of our median, and spinning would be charged to the system as CPU. Each
thread has a `timerfd` instead. One thread takes 4,000 transactions a second: fewer threads batch more writes.

## Naming a cycle
The system reports a cycle by its own ids, and the history needs the trace's names. A table of all ids would grow for ever,
and the members may be on other machines. Every attempt carries its id; the recorder remembers 10 to 20 s of them and holds
only victims back; what is still unnamed is named when histories merge. The one thing that does grow with a run is the
set of cells that were written, which the final reads need.

## Several machines
They need a barrier before the final reads, and one clock. A coordinator with a port of its own would be one more thing to
start and to fail, so they use the cluster: a barrier is a cell on each host, and the clock is a call to host 0. A machine
that really loses power would lose its recorder, and a history with a hole cannot be checked. For that case all owners run
on one safe machine and reach their daemons through a relay, which costs latency and keeps the record whole.

## Hot keys
We first drew a server and then a key within it. That cannot work: at 6,000 a second, 1,200 servers get 19 updates a second
each, and the hottest key should get 50. Ranks are now dealt out to hosts, and a host is drawn by the weight of its keys.
The formula for levelling Zipf's law then gave 32 to 49 updates a second instead of 50, since a transaction never draws a
host or server twice. Two rounds of sampling correct that.

## Chaos and the last copy
A schedule made in advance cannot know when a wiped disk has caught up, and a fixed pause would be too long on a fast
machine and a false alarm on a slow one. So the daemon's status says whether all its replicas have caught up, and a wipe that
would be a group's second becomes a power loss.

## Timing a takeover
A history shows that a lock is free only if somebody waits for it, and ordinary traffic rarely has a transaction prepared at
the very moment of a fault. So `amalgam takeover` plants 32 holders whose commits are staggered around it, and a waiter for
each. First figures, from `--hosts 16 --victims 2` on a machine that other work kept at a load of about 50, hosts 0 and 1:

| fault | locks free | bystanders' p99, worst second | commits again after the fault |
| --- | --- | --- | --- |
| kill | 503 ms*, 9 ms | 8.3 s*, 53 ms | 422 ms*, 49 ms |
| pause | 229 ms, 257 ms | 706 ms, 192 ms | 58 ms, 17 ms |
| cut | 240 ms, 258 ms | 12 ms, 96 ms | 249 ms, 270 ms |
| one-way cut | 221 ms, 270 ms | 52 ms, 113 ms | 224 ms, 279 ms |

\* That cluster was starved of CPU and had jammed before its fault. The bystanders' column needs an idle machine.
