---
state: open
kind: wrong answer
note: >
  Such work never commits, and no owner sees it.
---
# A handler on a rolled-back machine, or one that is called from there, can see half of a transaction

Found by the audit, which then excused it.

## How it showed
Such a handler gets an old value from that machine and a newer one from elsewhere. Its transaction cannot commit, its owner is shown nothing, and `confirm` fails.

## The cause
The machine holds the same bits as one that was only paused, and runs a handler before it has asked its guardians.

## What is fixed
An old copy of a replaced host did the same. But a newer value comes with the news of its successor's term, and a host that has that news now runs no handler with locks. The simulator's judge no longer excuses old copies.
A rollback begins no term until it is noticed, so it makes no such news.

## What was tried
We built two steps for each call whose transaction has locks on another host. The callee has an entry proved, and then its callers confirm the call, back to the root. In the simulator four calls in a row then took 18.5 round trips in place of 11, and a chain of four 25.5 in place of 9, all with locks held.
[One more round trip](lost-lock-hides-an-earlier-commit.md) already fails the tests of recovery at hot keys, so we took it out without running those or the judges. A fix is possible, and asking only the direct caller would halve its cost.

A cheaper form was tried later: a host hands a transaction a further call or reply only after a proof that began after that arrived, and the two proofs overlap. That is one round trip, where the first attempt took over two.
Only the root's half was built. On 24 simulated hosts, with round trips and fsyncs of 1 ms, it raised p50 from 6.9 to 8.4 ms and p99 from 14 to 18 ms. Locks are held meanwhile, so hot keys lose capacity in step.

## Why it was called a bound
It could be fixed, at about a fifth more for every transaction. But no answer is wrong. What such a handler sees never commits, and never reaches an owner. What it does outside its transaction is guarded by `confirm`, which only the handlers that need it pay for.

## Why it is open
No mix may ever be visible, and a fix exists. A proof before each call is too dear, and leaves some mixes. [Stamps on calls and commits](../stamps.md) leave none in our model. Half of their code is written, and that entry says what is left.

## Tests
`a_handler_is_stopped_in_time_when_its_caller_is_rolled_back` is expected to fail.
`a_handler_whose_caller_is_rolled_back_cannot_confirm_and_its_owner_is_shown_nothing` holds the bound. The audit's `no_handler_sees_a_mix` excuses a mix only on or below a reverted machine.
