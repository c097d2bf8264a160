# Seeing inside 400 hosts

## The problem
`amalgam status` opened each host's socket, so on real machines it saw one host of 400. Nothing said why a transaction
waited: the lock was known on one host, the holder's vote on a second, and the missing replicas on a third. The daemon wrote
its log lines from the event loop, so a full pipe would have stopped it, and none of them named a transaction.

## How a question reaches every host
| option | |
| --- | --- |
| The command dials every peer port | It needs a key on the operator's machine, and 400 handshakes for each command. Changing the fleet needs that key anyway; looking should not. |
| Hosts gossip their state | Costs every idle host all the time, and is stale just when things break. |
| **The local daemon passes it on** | Chosen. The links exist, and the local socket says who may ask. |

Only the last was built. The detector already had such a relay for `waits`; it is gone, and one request serves all commands
and the metrics. The daemon keeps no timer for it. It answers at once for a host whose link is refused, and the command
keeps the time for a silent one. The price is one point of view: behind a cut, everybody else looks dead. The commands say so
when most hosts are out of sight.

Hosts report facts, and the command draws the conclusions. That is forced: an idle group sends nothing, so its leader does not
know that a guardian died an hour ago. Only the reports of all members together show a group that has none to spare.

400 idle daemons on one crowded machine, in a build for tests:

| | |
| --- | --- |
| `status`, making 399 links | 201 ms |
| `status` again | 22, 22, 22 ms |
| with two hosts killed; and a third frozen | 49 ms; 2,022 ms, which is the limit |
| CPU for one look of `top`: each host; the one that passes it on | 0.16 ms; 14 ms |

Those 14 ms came in a few turns of one event loop, once a second, with commits waiting behind them. Since then the command asks
sixteen hosts each millisecond, and `status` takes 41, 38, 39 ms. What that does for the asking host's p99 was not measured.

## Hot keys are sampled
A sketch of heavy hitters in the daemon would hash a key for every wait, watched or not. Instead `top` counts each lock's waiters
when it looks, and averages. By Little's law that is the waiting that the key causes each second, which is what makes it
worth knowing. It costs a timestamp for each reported claim. In the standard mix it ranked the five hottest keys at the top
within a few looks. It misses a burst between two looks.

## Metrics and logs
- The metrics thread is a client on the local socket. The event loop has no code for it and shares no lock with it, and
  an answer proves that the loop turns, which makes it the health check too. It is off by default: a thousand daemons on a
  machine would need a thousand ports. A scrape is 97 series and took 0.6 ms.
- At first the 33rd scraper waited for a free place. So 32 idle connections could fail a health check, and have a sound daemon
  restarted. Now a newcomer pushes out the oldest.
- `prometheus-client` writes OpenMetrics, which names a counter's description without `_total`. Debian's `promtool` reads only
  the older format, so we rename those lines.
- `tracing-appender` was the obvious queue for log lines. Reading it, we found that it prints to standard output if its queue is full
  at exit. Under a service manager that is the same blocked pipe, and a daemon with a failed disk would never stop. A bounded
  channel and a thread are thirty lines. The ration is for each line of code, so a storm of one kind hides no other.

## Reading a log
`log verify` runs the real recovery on a storage that drops writes, so it cannot disagree with a start. On a busy daemon it
could not judge the end in six tries of six: recovery reads the last segment twice, and a log that grew in between looks like
one with a hole. It now reads that segment once, and believes damage only if it meets it twice at the same place.
Under load it then found the log sound in twenty tries of twenty.

## What it costs
A mistake that the linter caught: a report inside the message enum made *every* message 352 bytes long. It is boxed now.

Alternating runs of `amalgam bench` on a quiet machine, without link-time optimisation; before is `edc9605`, after `6238beb`:

| | p99, ms: before | after | commits per core-second: before | after |
| --- | --- | --- | --- | --- |
| 8 hosts, 3,000 a second | 6.3, 6.4, 6.3, 6.3 | 6.8, 6.2, 6.4, 6.9 | 496, 494, 503, 495 | 470, 498, 482, 462 |
| the same, nine runs in the other order: median (range) | 6.7 (6.5 to 7.3) | 6.9 (6.6 to 7.2) | 470 (458 to 486) | 464 (458 to 468) |
| 24 hosts, 3,600 a second; after, with `top` running | 8.0, 8.0, 7.7, 8.0 | 8.5, 7.5, 8.5, 8.3 | 345, 347, 343, 343 | 331, 354, 340, 328 |

So it may cost 1 to 4%. The ranges overlap, but the sign was the same each time. The commit path gained only two histogram
counts and a timestamp, which cannot explain that much; we did not find out whether it is the larger program.

An idle daemon among 400 took 0.023% of a core before and 0.019% after, and has one more thread. Among 100, private memory is
2 to 10.5 MB, as it was (3.6 to 10.2); among 400, the few that we looked at had 4.7 to 12.2 MB. The metrics add a thread and up to 0.3 MB.
