# Why the main job jams, and which levers to pull

These studies were made on 0.3.0 (`d0674b66`), with throwaway patches and models. This entry keeps their evidence and the plan that came of it. Each design gets an entry of its own when it is built.
RT is a round trip between daemons, and F an fsync.

## The problem
The commit with one force made a VM rollback harmless, and made the main job fragile. These are three alternating runs of `amalgam bench` on 32 cores. `7223469` has four replicas, and is unsafe under a rollback.

| p99 in ms | 0.3.0 | `7223469` |
| --- | --- | --- |
| 40 hosts of 30 services, 6,000 a second | 10,709, 2,347, 49 | 96, 9.9, 6.6 |
| 8 hosts, 3,000 | 13, 12, 9.9 | 5.9, 4.9, 4.3 |
| 8 hosts, 12,000 | 2,993, 2,140, 1,282 | 25, 8.8, 8.4 |
| 8 hosts, 3,000, `--hottest-rate 200` | 2,688, 1,695, 185 | 21, 7.0, 24 |
| 12 hosts, 1,800, `--round-trip-ms 2,10` | 7,045, 7,545, 7,081 | 69, 68, 64 |

In the first row the hypervisor withheld 13 to 20% of the CPU, then 2 to 3%, then none. There 0.3.0 made 189 to 237 commits per core-second, against 428 to 482.

All these jams have one cause. A hot lock is held for 3.5 RT + F, so anything that lengthens a round trip pushes the hottest keys past what they can serve. At 60,000 a second, 376 keys are nearly that hot, and 27% of transactions touch one.

## What mattered on real machines
Twelve virtual machines of four cores ran one host each, at 150 transactions a second for each host. They lost 6 to 13% of their CPU. *Lean* has the cheaper turns and warm memory that are described below.

| three rounds of 8 s | p99, ms | TCP segments a transaction |
| --- | --- | --- |
| 0.3.0 | 2,851, 8,475, 1,370 | 55 |
| lean | 6,743, 4,678, 3,390 | 61 |
| lean, running ahead of decisions | 786, 93, 3,110 | 57 |
| lean, without proofs of returns (unsafe) | 449, 128, 109 | 35 |
| lean, without the root's record either (unsafe) | 613, 114, 69 | 20 |
| 0.3.0, with all calls in one stage | 1,968, 138, 146 | 46 |
| the decision handed to the hot host | 20,667, 6,298, 18,700 | 55 |
| lean, with cool keys | 70, 50, 61 | 52 |

Packets decide, and saved instructions did not. On 24 machines that lost 20% of their CPU on average, every row with hot keys jammed, so machines must be measured before a design is judged on them.

**Wrong guesses.** A model of the locks alone predicted that handing the decision over would cure the mix, and that running ahead nearly would. It left out CPU and hops.

## CPU
A transaction cost the daemons 4.75 ms, against a floor of about 2.0 for its 44 packets, 10 local exchanges and forces. It took two million instructions, a third of them in looking for work, with 1,300 allocations and 780 KB of copies.
Half of the gap to `7223469` is proofs and records, 30% is six replicas, and 20% is code that has piled up.

| lever, alone | daemons' CPU |
| --- | --- |
| a profile-guided build | −18% |
| a turn skips untouched parts | −11% |
| free lists that return warm memory | −5% |
| code in huge pages | −4% |
| those four together, services included | −28% |
| UDP for everything, with nothing resent | −9%, as a bound |
| applying records in bulk at guardians; bypassing raft-rs; sealed datagrams for guardians' words | −2%; −2%; −1% |
| sending through io_uring; spinning for 50 µs; a heap in huge pages | +2%; +39%; +1% |

No combination doubled the commits per core-second at equal safety.

## Packets
A randomized model of rollbacks, with 1.5 million seeds, refuted each attempt to drop a proof or a record:
- Without the root's last entry, a rolled-back host can grant one lock twice, and a power loss then elects the wrong decision.
- Proofs beside the force would commit unproved votes.
- Two fixed witnesses can prove stale values after the other guardians have committed. Putting them in every quorum is safe, but their death then closes a host.
- Relaying a proof from guardian to guardian is safe, and adds a round trip.

What does help needs no new rule of safety. In the simulator, sending independent calls as one stage took 45 packets to 36. Pacing the links of a copyset at 2 or 4 ms took those to 21 or 15.
Contended work must pass the pacing: in the model of locks, p99 was 46 ms if it did and 1,716 if not. Telling a waiting host of the decision straight from the guardians took that model's p99 from 713 to 200 ms.

## One hot key
A sketch on six real hosts was offered 5,000 updates a second of one key. 0.3.0 committed 75 a second. With all calls sent as a plan, the hot call last, and the store passing its lock on as the handler returns, it committed 4,994, with a p99 of 71 ms.
No part did much alone: offered 2,000, early release gave 182 against 128. Passing the lock on by way of the daemon collapsed, and so did removing the queues' caps.
The standard mix still jammed at each transaction's second hot key.

Handing a decision to the hot host lost writes under takeovers. To be safe it needs a force first, and then two groups for every outcome, against promise 2. Beginning the transaction at that host was as fast, and needs neither.

Letting the next holder run ahead of a decision moved a key's limit by 15 to 40%, and the fleet jammed again just beyond. It shows handlers writes that may abort.

## The plan
1. The default keeps every promise, and gets cheaper by the CPU levers, pacing, and the guardians' direct word.
2. An operator who can rule rollbacks out pays for no proofs. That is by far the largest lever.
3. A transaction may begin at its hot host. A decision is never handed over.
4. Early locks are for stores that opt in. Running ahead comes last.
5. Not built: fewer witnesses, leases, a narrower fence, forced votes as a mode, sockets through io_uring, shared-memory rings, spinning, and a way around raft-rs.
