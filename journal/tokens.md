# A transaction over somebody else's transport

Commit leans on what a daemon's link gives a call: it reaches one run of one host at most, its answer names the branch that did the
work, and its loss aborts. HTTP gives none of that. A load balancer chooses the host, tries twice, makes up a 502 after the handler has
finished, or delivers a request after the commit.

| option | round trips between daemons before the handler | |
| --- | --- | --- |
| the header is the id, and the response names the hosts that joined (reasoned) | 0 | anybody can guess an id. A lost response hides a host from the tree and from the detector |
| a signed token that the callee's host checks alone (reasoned) | 0 | needs a fleet-wide key. A replay on a host that already has a branch adds work that commits, and two hosts can each take one copy |
| the callee starts at once, and redeems meanwhile (reasoned) | 0 | a forgery holds locks, and has touched a branch that cannot undo one call |
| **the issuer turns the first redemption into an ordinary call** | 1 | the tree, stamps, early forces, aborts and the detector needed no change |

A hop takes three messages between daemons where a call takes two (6,000 and 4,000 for 2,000 of each), and the last travels beside
the response. Medians of three rounds of 2,000 on loopback, in a test build on a busy machine: a call 301, 107 and 125 µs; HTTP with a token
287, 319 and 449; bare HTTP within one process 28, 31 and 21. Across a network the extra round trip is the cost that matters.

**The receipt.** The first plan was that the caller needs only the daemons' answer. But they know that a handler ran, not that the
application heard of it: after a proxy's 502 it would try again and commit both. So the callee echoes the token, and a token that was
redeemed and not echoed aborts. We could instead keep the response and serve it to the retry, as idempotency keys do. That saves a
transaction's retry in a rare case, for a cache in every service.

**The process picks the secret**, not the daemon. The core then needs no secure randomness, and a process that picks badly gives away
only what it could give away anyhow.

**A callee needs no name.** Web services run many workers, and a name belongs to one process and is logged for ever.

**The usual path** gains no message or force: `amalgam sim --cost` counts the same before and after. That run takes 2.2% more instructions
(108.7 and 111.1 billion at `023f87d` and `aa1027c`), and we have not separated the simulator's share from the core's larger structures.
Five alternating runs of 8 hosts at 12,000/s gave 475 to 1,010 commits a core-second before, and 404 to 968 after, on a machine so starved
that they show nothing.

## Who may act
Going through the requests with a stranger's eyes found one hole. Any process could report waits for any transaction, confirm them
itself, and so have two strangers killed as a deadlock. The daemon now refutes a wait whose waiter never called that server. A server
that a transaction has called can still lie about whom it waits for.

## What checks it
In the simulator, requests and responses are lost, retried on other hosts and on old copies, replayed up to 2 s later, and forged by one
bit. A write that commits without its caller having heard of it breaks the judge of atomicity. Of 20,000 seeds, 13,676 redeemed
594,000 tokens, and 94,000 aborted for want of a receipt.

| planted bug | caught by |
| --- | --- |
| A token is good more than once | Conduct, seed 2 |
| Its secret is checked only in part | Conduct, seed 14 |
| A transaction goes on after a lost response | Atomicity, seed 5 |

The seeds are those of `aa1027c`. The tests with real axum, hyper and tonic kill daemons with SIGKILL, but their web services by
dropping a runtime, which closes the same sockets.
