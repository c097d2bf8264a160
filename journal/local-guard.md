# Guarding the local socket

[Pushing back](push-back.md) has since replaced what is said here of a server's buffers: accounts kept at the caller did not protect it.

## The problem
The core's bounds were all for a whole host, and hit whoever came next. Reading them showed what one client could do: begin 4,096
transactions with a timeout of 49 days, so that nobody else begins; send 64 MiB of calls to a slow server, so that the *server* is
dropped for not reading; write without forcing until everybody's work is refused at 64 MiB, and an innocent writer is thrown out at 256;
fill the detector, so that other servers' waits are dropped and their deadlocks stay; or have 256 KiB of tiny requests served in one
turn. And anybody who could connect could take a service's name while it was down, and read its log.

## Who may hold a name
| option | |
| --- | --- |
| the first user to attach owns it, noted in the ledger | needs no config, but a squatter can come first, uids differ on a replacement machine, and it needs a new record and a way to transfer |
| patterns, such as `files-*` | one user can then make names without end, which needs limits on names and on their sum, kept across restarts |
| **each name listed in the config** | no new state. A user's names, and so its log space, are bounded by the list |

We chose the last by argument, and built no other.

## Where the accounts are kept
In the core they would be exact, but every path on which a transaction ends would have to know of users, and the simulator too. The guard
keeps them from outside: each tagged request is a debt, and its one answer settles it. The core gained two read-only numbers and `Seize`.
The price is a new rule, that a tag in use closes the connection; otherwise a cheap request's answer could settle a costly one's debt. The
guard's own refusals go through the core's outbox, so that they keep their order and settle debts like any answer. Handing over was a
hole in our first design: the transaction leaves its connection, so it now stays on its user's account until it is taken.

## What to do to the greedy
- **Refuse** where a request has an answer.
- **Close** where it has none. To drop a wait report would hide a deadlock; to close aborts those waiters.
- **Stop reading** only for what drains without that client: the turn, and the log's backlog. For calls it could deadlock, since a
  server's reply may be behind its own call in the socket.

For log space we drafted two levels (abort transactions at the first, close at the second, with room for a checkpoint between). Aborted
records take room too, so the first level leads to the second anyway. One level is left, and the operator raises it.

## Ages
Clamping an age to "at most a minute old" still lets a liar pass everybody, and changes the age by which retries find their lane. So an
age is a ticket: a failed try earns one, and a retry spends it. A retry that moves to another daemon loses its place, not its work.

## Smaller things
- Reloading is a request and not SIGHUP, so that `systemctl reload` fails when the file is wrong.
- A key or log with too wide a mode is closed with a warning. To refuse would keep a host down after a `mkdir log`.
- systemd hears "ready" when the socket answers. Waiting for "open" would hang the start of the first machine.
- A refused newcomer's socket is kept for a moment. Closed at once, its hello could fail before it had read the reason.
- The package restarts nothing on upgrade, and purging it keeps the data.

## Evidence
It costs nothing that shows. `amalgam bench --seconds 3 --hosts 8`, three alternating runs on a quiet machine of 32 cores, built without
link-time optimisation, `14599f2` against `f7cd8b8`:

| | before | after |
| --- | --- | --- |
| 3,000/s: p99 in ms | 7.9, 7.8, 7.1 | 7.5, 7.1, 7.7 |
| 20,000/s: p99 in ms | 24, 32, 21 | 26, 25, 29 |
| 20,000/s: daemons' µs a transaction | 409, 406, 409 | 409, 409, 410 |

Past the limit of the hosts it was not measured; there one connection is now refused at 3,072 unfinished transactions, where it used to wait.

Most tests of greed name the limit that refuses. The two that cannot were tried against a guard without its share of a turn and without its
brake on writers, and both failed: the second with "host 0 has too much unfinished work" for the innocent client.

The guide was followed on three containers with their own systemd and network namespaces: install, a commit across hosts, reload, a
rolling restart, io_uring forbidden, one host down and another restarted (which stalls, as it says), remove, purge and install again. The
hosts' directories were moved with `cp`, not `scp`. lintian has no error or warning, and `systemd-analyze security` gives 1.5 of 10. Doing it
for real found that `apt remove` left the daemon running.
