# Follow-up traffic

## The problem
On the old commit protocol, 200 hosts on four cores collapsed at 400 transactions a second, with 80 to 120 TCP segments for each.
Half were pings, inquiries and the detector's questions. Every late transaction asked its peers on timers of its own, and in a wide fleet those questions share no packets.

On the new protocol (`867efd1f`) the same fleet, offered 600 a second, sent 209 segments for each transaction. Its median latency was 59 s, a quarter never committed,
three decisions took over 5 s and one cycle stood for over 3 s. `sim-load` showed nothing of the kind.

All runs of real processes below shared a machine with a load average of 20 to 450. They are single runs, good for counts and for factors of ten.

## The simulator pays for the kernel
`world/kernel.rs` charges 30 µs for a wake-up, 15 µs at each end of a segment, 45 µs for a disk request and 500 µs at each end of a handshake.
The first three are rounded from a profile of a virtual machine, and the last is an estimate. A segment that gets no answer in 40 ms costs a bare acknowledgement.
With `--cores`, daemons wait for a core in one queue. This then peaked at 580 commits a second, and fell to 300:

```sh
amalgam sim-load --hosts 200 --services 2 --cores 4 --cpu-us 20 --rate 600 --seconds 24 --ramp 14 --counters
```

| messages for a transaction, at `867efd1f` | healthy, 300 a second | the run above |
| --- | --- | --- |
| calls, returns, commits and aborts | 10.9 | 19.3 |
| replicas and witnesses | 37.9 | 49.4 |
| pings and inquiries | 0 | 4.5 |
| questions about settled votes | 1.7 | 2.9 |
| detector | 0.1 | 4.1 |
| bare acknowledgements | 17.2 | 27.4 |
| **segments** | 66 | 101 |
| tries aborted as `overload` | 0 | 0.65 |

**Our guess was wrong for this protocol.** Follow-up traffic was a sixth of the packets. Most of the loss was whole tries, which full lock queues turned away.
And a healthy transaction already takes 66 segments in so wide a fleet, so nothing here could reach the aim of 40.

## What each change gained
The figures are simulated, for each transaction. *Waits* is 400 hosts with 700 commits a second, 20,000 waits and 50 cycles a second.

| change | gain by itself | commits a second in the collapse |
| --- | --- | --- |
| one batched check for each peer, on one budget; a callee does not check a root that probes it | pings and pongs from 4.1 to 1.7. Waits: from 37 to 22, inquiries and verdicts from 12 to 4, segments from 112 to 81 | about 335 to 360 |
| the same, and a quiet host counts as lost once its guardians have taken over | 40 hosts, one cut off: the p99 of those that do not call it, in the cut's second second, from 1.7 s to 0.8 | |
| a busy birth host waits two minutes, not 4 s, before it asks what is settled | 1.7 messages to 0.04, and 1.3 releases to 0.6. That run was shorter than the two minutes | not measured alone |
| a host that is far behind searches only waits against the order of age | two in five searches are put off. The detector's messages stayed at 4.6 to 4.8, but the links of that run were cold | none seen |
| the brake | see below | 280 to 500 |

A blocker pays for none of this, but other long waits do: they now notice a silent host after up to 2 s. That used to be 1.2 s with waits on up to eight hosts.
Gone are the crowd with its count, three intervals for inquiries, and the timers for probes and for untold aborts.

Dropping each host's phase as well was a mistake: waits that began together on all hosts were then checked in step for good.
Now a routine wait that is over a second old has its check moved to its host's phase. Moving it by a later check would break the 3 s for a cycle through a cut link, and a free earlier one would break the budget.
So the earlier check is paid from the budget, and a host moves about 32 peers a second. The gain under load was not measured.

## The brake
Two hundred hosts fill four cores with less than one transaction each, and the concurrency limit leaves each at least two. `overload/brake.rs` pauses such a host after an abort.
These ran 300 a second with warm links, then 1,200 for ten seconds, and then 300 again. The peak was about 580.

| after an abort as `overload` | commits a second in the rush | p50 3 s after it, ms |
| --- | --- | --- |
| nothing | 220 to 350 | 5,353 |
| pause while timers are 3 ms late | 390 to 500 | 131 |
| **the same at 1 ms** | 430 to 560 | 41 |
| pause whether or not they are still late | 430 to 560 | 37 |
| for 10 s, pause whenever they are 1 ms late | 430 to 540 | 1,984 |
| the same, and the backlog waits half a second after each begin | 430 to 500 | 21 |

We took the third, and give the backlog one turn in 2 s. In every row the p99 stayed at seconds for as long as the owners of the rush kept retrying, so "normal 3 s after" is missed.
A brake on late timers alone was not built: it would throttle a healthy fleet on noisy virtual machines.

With all changes and fewer witnesses, a slow ramp peaks at 670 a second, and the sudden rush of 1,200 commits 490 to 540: 74 to 81% of the peak.

Real processes ran twice, on four cores that others used too. They got 150 a second, which was about all that they carried, and then 600 for ten seconds.
In the rush they committed 80 to 155 a second, and 150 to 220. A transaction took 88 and 103 segments, handshakes included. No promise was broken. Neither run was normal 3 s after.

## Bystanders of a cut
A real history showed that bystanders were quick during the cut, and late after it, all before their first call. When the cut heals, every retry that it has caused is due at once.
They fill the limit, and a first try that had to wait for 100 ms then joined the end of their backlog. Now first tries pass a backlog of retries (`overload/queue.rs`).

In the first second after the cut, the slowest bystander of eight real hosts took 2.7 and 2.6 s without that rule, and 0.7 s with it. A second run with it was
overloaded from its start, and took 9.8 s. So the aim, three times the healthy p99, is **not shown on real processes**. A simulated fleet with some spare processor time meets it, and did before this rule.

## Guardians judge a silent callee
A silent host was deposed only if a transaction that was born there blocked others. Its guardians published that only with a verdict, and the news counted for 2 s.
In a wide fleet each host calls it about once a second, so each found out alone, with locks held.

Now a blocker whose callee is quiet tells that host's guardians, at most once a second and on the budget. They probe it, and publish a takeover at once. A host that hears the news checks
the silent host if that has answered it in the last 30 s. Without that condition a rebooted fleet would link all its hosts. Nothing is sent while all is well. The three were not measured apart.

```sh
amalgam sim-load --hosts 60 --services 30 --rate 9000 --seconds 5 --cpu-us 10 --tail-ms 5 --fault cut@1s+2s:7
```

| bystanders' p99 in each second from the fault on, ms; 40 in health | before | after |
| --- | --- | --- |
| one host is cut off for 2 s | 1,296, 877, 78, 40 | 800, 151, 66, 42 |
| one loses power for 2 s | 843, 472, 73, 40 | 513, 193, 59, 42 |
| one pauses for 300 ms, and another 2 s later for 500 | 266, 40, 200, 38 | 317, 45, 191, 37 |

The pauses cost 199 tries as `failure` before, and 200 after. **Three times the healthy p99 is still missed.** A takeover needs about 250 ms, since a stall of 200 must abort nothing.
Hot keys stand still for that long, and those that they turn away pause for up to three times their age.

## 400 simulated hosts at 60,000 a second
```sh
amalgam sim-load --hosts 400 --services 30 --rate 60000 --seconds 8 --tail-ms 5 --waits 20000 --cycles 50
```

The p99 was 591 ms in the first second, while links were made, and then 34 to 37 ms in each. All committed, no waiter was aborted, and all 100 cycles were broken, after 49 ms at p99. The run takes half an hour.

It charges only for the kernel. A run of 3 s with `--cpu-us 10`, without waits and at `89db7f92`, had a p99 of 1.7, 0.5 and 1.1 s. A daemon then takes 5.0 ms for each transaction, three quarters of its core,
and full lock queues turn a fifth of all tries away. So the target has little slack in the daemons' processor time.

## What failed, and what was not built
- **Looking over the branches less often while timers are late**, every 50 ms in place of 10. We guessed that 20,000 wake-ups a second were half of the load on four cores.
  The simulated rush kept 420 commits a second of a peak of 530 either way, with six replicas and 68 segments for each offered transaction. Real processes committed 171 to 189 a second without it, and 155 to 181 with it.
  They took about 95 socket writes and 13 fsyncs for each commit. Pings and inquiries were 2% of their messages, and replicas and witnesses two thirds. So 40 segments need a cheaper commit, not fewer questions.
  One more real run, whose cores other programs had filled, committed almost nothing for 100 s. We did not find out why.
- **Failing every call to a deposed host at once.** A story showed that new work for a host which has only stalled must wait for it. So only blockers give up early.
  The second row of the table above was measured before that restriction.
- **Counting silence in steps of at most one tick.** A host that took a turn every 200 ms then needed up to 8 s to give a dead peer up. A turn may now count for a tenth of the patience.
- **Only guardians watch a host.** A cycle through a cut link must be broken although both hosts are well, so each waiting pair needs its check a second anyway.
  The quicker checks were under one for each transaction, or 500 a second. One heartbeat from each host every 100 ms would be 2,000.
  So waiters still ask first. The guardians judge, and the news carries their verdict at no cost.
- **Requests for late proofs** keep their own timer. They were 0.04 messages for each transaction, and the first must leave within a round trip.
- **Datagrams for witnesses** would save about ten bare acknowledgements, by estimate, but only a few percent of the processor time.
