# Who may call what

## The problem
A user who was admitted to read reports wrote an invoice. `[access]` said who may connect to a daemon, and nothing about what
a client may call. The manual told services to check their callers, but no handler was told who those were.

## Who decides
| option | |
| --- | --- |
| the caller's daemon, from rules in the cluster's map | no identity on the wire, but handlers need one anyway. A host of 0.3.0 would enforce nothing, and each change would be a decree |
| each handler | every service writes it again, and one that forgets is open |
| **the server's daemon, from its own config** | the caller's daemon says who calls. Hosts already trust each other about outcomes |

The rule is about the *caller*, and not the owner: `billing` trusts `booking` to check its own callers, and need not list them all.
Users are compared by name, since numbers differ between machines. Groups are not sent, so `@group` means its members on the server's host.

The check comes when a call is delivered. So a call that has waited for a restart meets the rules and the process of that moment.
A forbidden call vetoes its transaction. A rejection would let a handler take it for "out of stock", and a token has no way to carry one.

## Only read
The mark belongs to a call, and passes to all calls and tokens from within it. A mark on the transaction would refuse a user who
books through `booking` and then reads a balance from `billing`.

| how a write is stopped | |
| --- | --- |
| the daemon aborts if the server writes a record or votes other than read-only | needs nothing of servers. But it cannot tell two calls of one transaction apart, and one-phase servers have no vote |
| **the server says at its attach that it heeds the mark; any other gets no such call** | one rule for every style. Stores and PostgreSQL heed it. A server of one's own, or a store built with 0.3.0, is closed to readers |

A stateless server needs no such word, since a web service in the middle must pass the mark on. What it does outside the transaction,
such as sending mail, no daemon can see. That is so for any handler.

`access.readers` makes all of a user's calls read-only at its own host. It was the smallest cure for the reported case, and also
covers services that have no list.

## Where it could have failed open
- **A standby without the list.** After a failover the service would be open to all. The service's copy now records that a host has
  listed its callers, and a host without a list then vetoes every call. Only the host that made the note can drop it.
  Learning the rule from the serving host was simpler, but is lost if the standby restarts while that host is down.
- **A host of 0.3.0 in the middle** would drop the mark. So no read-only call leaves its host until the upgrade is finished.
- **`callers = ["*"]` beside a named reader.** A reader whose host knows it only by number would match `*`. So `*` is only for readers.
- **`NOTIFY`** is allowed in PostgreSQL's read-only transactions, so the adapter vetoes it itself.

## What it costs
A call from an owner gains one identity: 9 bytes and the user's name, or a little more for large numbers. A nested call gains a second.
`amalgam bench --hosts 8 --rate 3000 --seconds 6`, in four alternating runs of builds without link-time optimisation:

| | before | after |
| --- | --- | --- |
| commits per core-second | 187, 197, 197, 310 | 190, 197, 197, 227 |
| seconds of CPU that the hypervisor withheld | 154, 125, 108, 28 | 140, 106, 116, 79 |

The machine was so starved that both builds jammed. At equal theft they are equal, which rules out only a large cost.

All options were chosen by argument, and no other was built.
