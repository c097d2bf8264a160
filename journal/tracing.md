# Traces, and figures for each service

## The problem
`amalgam slow` says that a transaction spent its time in calls, but not on which host or in which service. Metrics were for whole hosts.
A caller's own trace had a hole where the transaction ran.

## Who makes the spans
| option | verdict |
| --- | --- |
| each SDK, with its language's OpenTelemetry library | Five languages would each need the code and the dependency. None sees the commit, or how long another host keeps its locks |
| the daemon, with the `opentelemetry` crates | Their spans are live objects that read a clock and draw random ids. The core may do neither |
| **the core makes finished spans as plain values, and a thread of the daemon posts them** | Chosen. An SDK passes on two strings |

## Ids without state
The first plan kept a map of open spans in each branch, and sent the parent's id with each call. Neither is needed. A span's id is a hash of the transaction, the host and the number of the call,
and a callee knows all three of its caller. A call already records when it began and for whom it works, so its span is made when it ends. Only the trace's id travels.

## Two formats
OTLP was meant to be the only one. The Jaeger that conda-forge has is 1.31, which has no receiver for it. A bridge inside the test would have tested the bridge.
So the daemon also writes Zipkin's format, in 25 lines, and that goes to a real Jaeger. OTLP is parsed with OpenTelemetry's own schema in a Python test, and has not met a real collector.

## Aborts for each service
| option | verdict |
| --- | --- |
| count each `End` that aborts | A stateless service hears none |
| count the calls that end in an abort | Most aborts come between calls, or at the commit |
| **each branch remembers which servers it has called** | Chosen. The first is kept inline, so the usual branch allocates nothing |

## What an untraced commit pays
It sends no more bytes, and allocates nothing more unless it calls several servers of one host. Each call is counted in a histogram, and a few tests of an empty pointer are added.
`amalgam sim-load --hosts 8 --rate 1000 --seconds 5` ran under Cachegrind before and after the change, without LTO. Both runs made the same 4,897 commits with the same simulated latencies.

| | before | after |
| --- | --- | --- |
| instructions of the whole run | 13,224 million | 13,269 million (+0.3%) |
| for each commit, in the new functions | 0 | 790, of 837,000 in the core |

Most of the difference is in functions that did not change, and that the compiler inlined differently. No real cluster was timed.
