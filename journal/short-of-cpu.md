# Short of CPU

## The problem
1,000 hosts on a busy machine [missed both time limits](first-contact.md). This does the same in under a minute:

```sh
taskset -c 0,1 amalgam bench --hosts 120 --services 2 --rate 1000 --seconds 8 --warm-up 0 --retries 2 --json
```

In our first such run, of 12 s, 46 decisions were late. Calls and commits were 156,000 messages. The detectors sent 374,000,
pings were 366,000, replicas 368,000 and inquiries 228,000, and living hosts were deposed 256 times. All had one cause: waits
that were set for answers in a millisecond, when answers took hundreds. Each question was asked five times, and then its
answer was thrown away.

## What changed
Every such wait now follows a measured round trip: the detector's own, and for replicas that of pings.

- **Guardians** give a ward up to 900 ms instead of 150, and leaders repeat polls more slowly. More would not leave time for a
  takeover within 5 s.
- **Pings** cost up to four times as much of their budget.
- **The detector** asks again only after five round trips, and a slow host runs one sweep at a time.
- **Sweeps stopped each other.** A newer period outranks an older one, so a sweep that needs several periods may never get
  round a cycle. With quick searches turned off, 300 cycles of 2 to 8 amid 20,000 waits, and up to 50 ms each way
  (`sim-deadlock stress`):

| among slow hosts | worst cycle | letters |
| --- | --- | --- |
| the newer period wins, as among quick ones | 5.8 s | 1.4 million |
| no sweep stops for a later period (`b62dc8f`) | **1.9 s** | 2.1 million |
| **the oldest sweep wins**, one at a time on each host | 2.7 s | **0.7 million** |

The second lost on real processes: in a jam every sweep read the whole graph, and the detectors sent more than before.

## Runs
RUNS
