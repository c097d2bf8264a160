# Names, not addresses

## The problem
`init` looked each machine up once and stored its IP address, so that no daemon depended on a name server. Two reproducers showed the price.
After a change of subnet no daemon could even bind its port, and no command reached any. And on Debian, where a machine's own name is 127.0.1.1,
`init` on one of the machines made a fleet whose other hosts could not reach that one. Pods have a new address at every start.

## The options
| | why not, or why |
| --- | --- |
| Look up at each start | A peer that moves later stays unreachable until everybody restarts |
| Look up in the dial | `getaddrinfo` blocks for seconds when the name server is silent, and the event loop would stall every commit of that host |
| An asynchronous resolver library | It needs a runtime, and passes by the machine's own name service switch |
| **The last answer, refreshed on a thread** | Chosen. A dial never waits after the first. A peer that has moved costs one failed dial, and usually dials us first |

The answers are kept in `cluster.addresses`. The old reason still holds: after a power loss the name server may be down, and may itself be one of our services.
A wrong answer is harmless, since a peer is known by its certificate.

A host with a name listens on all addresses of its machine. Binding to what its own name resolves to would take 127.0.1.1 again.

## Fleets that have IP addresses
`fleet readdress` is a decree. The operator signs it first and dials the new addresses, so no host has to answer at an old one.
Decrees are never taken back, so the command tries the new map before it stores or sends the decree, and refuses if a host that answers now would not.

We considered letting a daemon fall back to all addresses when its own is missing. That failure is also what stops a copy of a directory on the wrong machine, so it stays, and the operator sets `listen`.

## Containers
We guessed that the volume would need an identity of its own, such as its file system's UUID. But a block snapshot has the same one, so that would let clones pass which are noticed today.
With six replicas it is not needed: a start on another machine is just one of the bad disks that [the count](replicas-model.md) allows for.
