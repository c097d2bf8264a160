# What a doomed transaction reads

> Eras and vouchers are **replaced** by the news of [the commit with one force](one-force.md). The problem and the promise stand.

Since this entry, [handlers are covered too](bugs/handler-sees-a-mix.md). Any host now validates, and a repeated request goes back the way that its voucher came.

## The problem
Our judges asked that every *committed* transaction be serializable. An independent check read the promises as they are worded, and
looked at the replies to those that later abort. A reader whose lock was given away behind a cut saw a mix (11 to 18 of 480, when aimed
at), and an old copy of a replaced host answered from its old state. We proved that a transaction's locks still stand when it asked to
commit, and not at each reply. A program that is told "out of stock", and passes that on, got no proof at all.

This entry is about the mix. [A lease](old-copies.md) cures the old copy.

## Options
| option | price |
| --- | --- |
| a branch keeps its locks for a lease after it last heard from its root | rests on clocks. Locks are freed later after a cut, and freeing them early ([haste](stalls.md#haste)) took others' p99 from 844 to 110 ms |
| each reply waits until every earlier host has confirmed its locks | a round trip more for each stage, always, while hot locks are held |
| an unprepared branch never lets go by itself | a cut freezes every lock that it touches, and a crash is not cured |
| messages carry lists of aborted transactions and of restarts, as in Argus | the lists grow just when things go wrong, and trimming them takes deadlines |
| **eras**: one number in place of the lists, and the second option only when it has moved | below |

Only the last was built. It is a lazy form of Herlihy and McKendry's elimination of orphans, with a logical clock.

## Eras
A host *vouches* with each reply that it will move past its present era before it lets go of those locks alone. The root hands a reply to the
owner only if every voucher so far reaches the latest era that any reply was made in. Otherwise it asks for fresh vouchers first.

**Writers pass the same check**, and that is all the proof needs. When a writer commits, each of its hosts has vouched for the latest era that
it saw, so whoever follows it at any lock, even one that it only read, is shown that era. A host vouches only up to a ceiling in its ledger and
starts above it, so a crash forgets nothing that matters, and an old copy cannot vouch for its successor's time.

**Vouchers travel as a list**, one for each host, and the root asks those hosts directly. A minimum for each subtree would be smaller, but asking down
the tree misses a host that has answered one caller while its superior's call is still out.

## What it costs
The danger is feedback. In a jam, locks turn thousands of transactions away, and each such host lets go of what it has vouched for. We tried two rules.
*At once* lets go and starts an era. *Referred* keeps the locks until the root's abort comes back, which is when the other hosts hear of it anyway,
and starts an era only if the root is silent for 50 ms or a server has died. At once is `19dea15` without the one condition `is_relied_on`.

`amalgam sim-load --hosts 40 --rate 6000 --seconds 6 --counters`, one run each, with faults at 2 s. Validations for each transaction, and the bystanders' p99 in ms:

| | before (`75a98e8`) | at once | **referred** |
| --- | --- | --- | --- |
| healthy | 18.6 | 0, 18.6 | 0, 18.6 |
| a host is killed for 1 s | 18.5 | 0.002, 18.5 | 0.001, 18.5 |
| a host is cut off for 1 s | 20.5 | 0.015, 20.7 | 0.001, 20.4 |
| 10 hosts pause for 300 ms | 111 | 0.048, 121 | 0.003, 116 |
| the same with `--hottest-rate 130`, which jams | 219 | 0.880, 269 | 0.003, 223 |
| in that jam: aborts for overload | 7,803 | 14,129 | 8,268 |
| in that jam: p99 of all | 1,166 | 3,555 | 1,265 |

A healthy fleet sends the same 29.635 packets for each transaction as before. A return is about 20 bytes longer. In the gridlock of `--hottest-rate 400`, with
95,644 refusals, there was no validation. A restart costs every host one force, for its new ceiling.

## Confirm
Eras show that the replies are one state, but not that it is the present one: an old copy whose clock stood still is consistent and stale. So an owner can ask for
a validation in which each host also polls its group, and `transact` does so before it passes on an error of the application. That holds the locks for two
more round trips. [The guarantees](../docs/guarantees.md#what-an-owner-is-shown) say what is still not promised.

## How we know
The judge `Views` looks for a place among the commits for every attempt that aborted. `dev/models` explores a reader and a chain of two writers through three
faults, and has a counter-example for each of five rules. [Six planted bugs](planted-bugs.md) are caught. The audit's `doomed_readers`, unchanged,
passed at `19dea15` with seeds 1, 2, 3, 7 and 8, which were all that we tried. Of 50,000 simulated seeds (20,000 there, 30,000 at `9758b19`) one failed,
9083, for a stalled election that has been fixed since.

## Wrong guesses
- That a million clean seeds spoke for promise 1 as a user reads it. The simulator looked for an order among commits alone.
- That the new judge would then fail. It passed 5,000 seeds of the old code, because a root nearly always notices a cut before a writer gets through it. With a
  season that is aimed at this, the *mirage*, 93 of 2,000 failed.
- That the question for votes must carry the era, and a vote wait for the ceiling. We built that, and its story would not fail: the writer's own validation had
  already done both. So outcomes, inquiries and votes know nothing of eras.
- That a validation needs each host to prove that it is no old copy. The ceiling does that, so it takes one round trip.
- That a server which aborts still has the locks. PostgreSQL has rolled back by then, so a referred `Quit` let a writer through in the old era.
  An independent review found that, and a `Quit` now lets go at once.
- That a branch is gone once it has failed. Two places went on to ask a doomed branch's servers for a vote or to call them.
