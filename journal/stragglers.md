# Stragglers, and how a jam spreads

> [A later entry](slow-hosts.md) raises the bar for shedding, and deals with a host that cannot keep up.

## The problem
Among hundreds of virtual machines a few always lose half of their CPU. On real ones, such a host's owners had a p99 of 21 s, and one of twelve jammed all the others.
The figures here are single runs of `amalgam sim-load`, with `--services 10 --never-rolled-back --tail-ms 8`. On real machines they have run only [all together](four-hundred-hosts-again.md).

| case | arguments |
| --- | --- |
| stalls | `--hosts 12 --rate 1800 --seconds 4 --hottest-rate 5 --round-trip-ms 2.3 --cpu-us 40 --steal 5:65/20,200` |
| two slow | `--hosts 36 --rate 5400 --seconds 3 --round-trip-ms 2.5 --cpu-us 30 --steal 5:60/5,50 --steal 10:60/10,100` |
| swamped | `--hosts 18 --rate 2700 --seconds 4 --round-trip-ms 2.3 --cpu-us 10 --slow-cpu-us 90 --drain 0` |

## A straggler held its own owners back for nothing
Its round trips wait for its own turns, so it took them for a full network. And the requests that came together after each stall became backlog, which gets one turn in an epoch.
A host now knows that it is alone: its timers are late, and a third or more of its callees say that theirs are not. It then ignores those delays, and lets 128 be under way.

We guessed that this was all. But a host that is past its capacity then grows a queue, and every hot lock whose holder needs it is held for as long.
So a straggler does shed its own owners while most of its timers are late and locks refuse much work.

| | stalls: p99, ms | its owners' wait to begin, p99 | swamped: commits in 4 s, of 10,925 |
| --- | --- | --- | --- |
| before | 734 | 1,749 | 7,979 |
| only the shorter queues, below | | | 7,902 |
| and a window of 32 | 1,541 | 1,760 | |
| and a window of 128 | 414 | 126 | 6,914 |
| **and shedding while swamped** | 414 | 126 | 10,014 |

The price: a swamped host's own owners wait for seconds. In *two slow* that takes the p99 of cool keys from 153 to 453 ms.

## Hot locks let a second waiter in
In *two slow*, a holder of one of the hottest keys spent 7 to 11 ms of its 22 waiting for another lock. The queue beside a line was meant to hold one turn. But the invited had one place more, and their number grows until one is refused, so they filled it.
They now have it only if the queue would not spread, or they are a second old. Readers in line are invited together.

| two slow | p99, ms | of those that touch no slow host | median |
| --- | --- | --- | --- |
| before | 1,578 | 1,297 | 23.3 |
| only readers together | 1,627 | 1,361 | 27.6 |
| only the shorter queue | 1,497 | 1,065 | 21.5 |
| **both, and the straggler's window** | 1,379 | 709 | 20.9 |

With one slow host of 18, p99 is the same, and there are a third more refusals.

A throwaway model of the locks alone compared more rules. It had 100 hosts at 15,000 a second, and three slow ones. A cell is the share of bystanders that took over 250 ms.

| | |
| --- | --- |
| before | 15.3% |
| only readers together | 11.6% |
| only the shorter queue | 6.5% |
| **both** | 5.4% |
| and no extra place even for the old. Some then used all their tries | 4.6% |
| and a cap of one turn everywhere | 4.4% |
| and the newest in line first | 4.2% |
| and those that are known to need a slow host go last | 4.2% |
| and those that want a second hot lock go first there | 7.2% |
| and a blocker yields, which promise 3 forbids | 3.8% |

So the order of a queue has little more to give. A lock whose holder stands still is another matter. After two hosts had paused for 1.5 s, the hottest keys served 41% of their demand before, and 52% with these rules.
They served 85% if nobody who can yield waited behind a holder of over 50 ms, not even in an empty queue.

## News
At 400 hosts a single deposition doubled the work of every daemon for 2 s, and a few jammed the fleet for good. A call to a silent host is given up, its transaction is declared dead, and every host passes that on to every other.
That slows more hosts, which makes more deaths.

- A message carried each changed row whole, with all its earlier deaths, and each host logged that too. Now only the new ranges are sent and logged. The simulator charges nothing for bytes, so this gain is not measured.
- Each host went on calling a deposed host until its own second of patience was over. In a wide fleet, tries that can yield now fail at once. With 96 hosts at 3,000 a second, a pause of 1.5 s then made 64 deaths in place of about 300.

**Each death still crosses every link.** Two cures were only reasoned. Sending a digest alone needs tables that agree, which they never do in a storm unless deaths are published in waves, and that keeps locks for longer.
A call could instead name the callee's term, so that the news of a closed term covers all calls to it. That changes a rule of safety, and needs a model first.

## Not reached
- A host with a quarter of the CPU that it needs still takes every call. It is deposed again and again, and bystanders of lukewarm keys have a p99 of 0.8 s. It should refuse new transactions.
- Bystanders that want a hot key still wait for its slow holders. Only those of cool keys stay near twice their usual p99.
- Where all hosts are slow, nothing here helps: the hottest keys are then past their limit.
