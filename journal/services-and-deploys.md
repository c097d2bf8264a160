# Seeing, testing and deploying a service

A trial as a new user found that a dead service looked healthy, that `slow` named no cause, that a second process exited, and that
nothing helped to test a service. All options below were chosen by argument.

## Which servers should run
| option | |
| --- | --- |
| a list in the config | one more thing to keep true, and a forgotten entry hides an outage |
| those that have attached since the daemon started | misses a service that does not come back after a reboot |
| **each name in the host's log that is not retired** | needs no upkeep. A retired name looked like a stateless server's, so its record now has a flag |

A name that 0.3.0 has retired lacks the flag, and is missed until it is retired again.

Only a gateway can see that its handlers have died, so it tells its daemon. A service that only takes tokens is never polled, so its first join excuses it. At first silence counted only after a first poll or call, which [hid handlers that never started](bugs/new-gateway-without-handlers-counts-as-running.md).

## The longest call
The root knows only how long other hosts took. Sending the server, key and holder with each slow return would cost bytes just when
the fleet is in trouble. So each host keeps its own long calls and waits, and `slow` asks a second time, about the transactions that it will show.
One list would be flushed by waits of 10 ms on a hot key, so there is one for each power of ten.

## A second process
Making every `Attach` wait would have removed a rule. But a process that took another's name by mistake would then hang without a word,
and programs on the raw protocol rely on the refusal. So an SDK asks once without waiting, prints the refusal, and asks again with `waits_for_name`.
Calls that come during the change are held, as they are for a named service.

The first version let `amalgam postgres --release` wait too, and it would have given the database up at the service's next crash.
So a one-off job says `WAITS_FOR_NAME = false`.

The gateway and the proxy wait for their address first. With `SO_REUSEPORT`, the kernel would give clients to the process that does not serve yet.

## Forcing a retry
A wrapper around `transact` would reach only owners that the test itself makes. So the daemon aborts the next commit, which works for
any language, for plans, and for an application that connects by itself.

## Batches in the gateway
One call with 10,000 puts, from its owner's begin to the commit, in eight alternating runs of a test build on an overloaded machine:

| handler | median, ms | range |
| --- | --- | --- |
| Rust | 386 | 240 to 629 |
| Node, one `batch` | 547 | 357 to 957 |
| Node, a request for each put (one run) | 19,590 | |

With one put the three were within each other's noise, at 10 to 90 ms, apart from a first call of 470.
