---
state: fixed
---
# In a rare race with no fault, a veto is reported as `failure`, and so retried

Found by the simulator, with seed 70369624181616, one of 10,000 with many vetoes. It fails at d64862be too.

## How it showed
A server voted no. The owner heard `failure`, "host 2 has lost its part", so `transact` would run the transaction again. It is aborted everywhere either way.

## The cause
The vetoing host objects to the root, and cancels at a host that both it and the root have called. If that cancel arrives before the root's prepare, the prepare finds no branch to prepare.
That host then objects that it has lost its part. If this objection reaches the root before the veto does, its reason stands.

## The fix
A branch that has stopped, or has ended in the last 2 s, answers a Prepare with the cause that it was told. It invents none.
If it was not told the cause, because a veto may not travel without a proof, it does not answer. The host that knows the cause has objected to the root, and the root's 3 s for votes cover the loss of that.

A new reason, `unconfirmed`, for a veto without its proofs was weighed too. Every program that matches on reasons would have had to learn it, and a veto from an old copy would no longer have been retried.

## Tests
`an_owner_hears_a_veto_although_its_cancel_overtakes_a_prepare` and `an_owner_hears_a_veto_although_a_host_that_was_not_told_the_cause_gets_a_prepare`. The planted bug is `late-prepare-invents-a-cause`.
