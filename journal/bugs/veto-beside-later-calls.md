---
state: fixed
---
# A veto was reported as a rollback if further calls reached the vetoing host

New.
Found by the simulator, in seed 1099821720803 at `6dc011f6`. It was one of some 39,000 fresh seeds.

## How it showed
All hosts were well, and a server vetoed. Its owner heard `failure`: "one of its hosts was rolled back, and has forgotten a call". The transaction aborted, as it should, and nothing was lost. But an owner retries a failure, and not a veto.

## The cause
A branch on which nothing relies ends as soon as it fails, and its host then forgot the transaction. Two more calls arrived within 0.3 ms, and the host made a second branch for them, whose handlers called on.
The root keeps the ballots of only one branch of each host. So it never saw those calls confirmed, and it reports a veto only when all are.

A caller that had called both branches took the second for a lost part. That failure could overtake any true reason, not only a veto.

## The fix
For 2 s the host remembers the id of a transaction whose branch has aborted ahead of its root (`txn/left.rs`). It refuses further calls with a stand-in reason, which the true one replaces on the way up.
A veto that really cannot be confirmed, as when a host dies meanwhile, is still a `failure`, but its text no longer blames a rollback.

Considered and not built: keeping the stopped branch until the root's abort arrives. A branch that waits for over 50 ms asks the birth host, and the answer makes news. That would add messages just when hosts are overloaded.

## A second way
One seed in 39,000 says little about a fix, so the simulator got `--vetoes`: no faults, wide trees of calls, and many vetoes. Without the fix 42 of 1,000 such seeds fail.
With it, 3 of 3,000 still did. The veto's cancel had stopped a host, which turned a token's bearer away. The issuer then reported a lost response, and that replaced the stand-in before the veto arrived.
So a failure that names no lost host no longer replaces the stand-in. If it was the true cause, the owner still hears `failure`, with the stand-in's text.

Then 1 of 8,000 failed. Its disks were so busy that each return took 100 ms or more, and the root [gave them up](slow-returns-hid-a-veto.md) after 400 ms although they kept coming.
Those 400 ms now count from the previous return, up to a second in all. A veto that takes longer to prove is still reported as a failure, by design: locks cannot wait for ever.

## Tests
`the_owner_hears_the_true_reason_although_later_calls_reach_the_host_that_gave_it` plays both kinds of later call, for four reasons. The planted bug is `second-branch`.
`a_failure_that_follows_from_a_veto_does_not_take_its_place` plays the lost response, `a_true_veto_reaches_the_owner_for_as_long_as_slow_returns_keep_coming` the busy disks, and `owners_hear_the_true_reason_when_servers_veto_beside_many_calls` runs 200 seeds of `--vetoes`.
