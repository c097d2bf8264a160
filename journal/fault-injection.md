# Faults on real processes, without root

## The problem
A fault that is gentler than the real one proves nothing, and a hook in the production path slows the benchmark. Kills,
pauses, wipes and rollbacks need only signals and file operations. For the rest the daemon has two seams, its `Storage`
and a `Tap` that is shown each socket, and the lab fills them in a hidden subcommand.

## A silent cut
| option | |
| --- | --- |
| `iptables`, `tc` or network namespaces | need privileges, which the tests may not assume |
| a proxy, or a wrapper that holds bytes back | the kernel still acknowledges, so TCP's backoff, the very thing that makes healing slow, never happens |
| a socket filter that drops everything | tried: the kernel refuses it on TCP to an unprivileged user |
| **`IP_MINTTL` at 255** | tried: an ordinary option, with which the kernel drops all that arrives on that socket, resets too |

Each end goes deaf to the other, so even a cut host that is then killed says nothing. A dialling socket goes deaf if either
direction is cut, since the listener does not yet know who is calling. A paused daemon learns of a cut only when it
resumes, and the audit saw a call get through to one. So every socket now demands a time to live of 2, and a sender that is
cut off gives its packets 1.

## A power loss
Holding unsynced writes in the daemon's memory would be simplest, but then a plain kill would lose them too, and the case
of a kill, a restart that trusts the cache, and then a power loss could never happen. So writes go to the real file, and
what they replace goes to a journal that a sync empties and a power loss plays backwards. It drops all unsynced writes;
the simulator's disk also tears them.

## An earlier disk
Copying a running log can give a disk that no crash would leave, and stopping the daemon for the whole copy is a fault of
its own. So the copy is made ahead of time, and the daemon stops only while the files that changed are copied again.

## No process left behind
`PR_SET_PDEATHSIG` follows the thread that started the child, not the process, and setting it from outside needs a `fork`
of a parent that may hold gigabytes of history. Instead one shell leads the process group, reads a pipe, and kills the
group when the pipe closes.

## Ports
Asking the kernel for a free port and letting go of it races with every outgoing connection, above all while a host is
down. Each cluster draws its own loopback address, and uses ports below the ephemeral range.

## How long it takes
Hosts of 30 services on 32 cores that were busy with other work (load 35 to 65), one run each:

| | lands in | all processes are started again in |
| --- | --- | --- |
| kill, wipe or rollback of 1 host | 0.3 to 2 ms | 17 to 34 ms (70 to 120 ms when we started them one by one) |
| kill of 8 hosts | 17 ms | 0.3 s |
| power loss of 40 hosts | 38 ms | 1.6 s |
| a cut, told to 40 hosts | 8 ms | |

Daemons are killed and started first. A snapshot was done within 3 ms of its time. 400 hosts of 30 services start in 14 s.
