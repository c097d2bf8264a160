---
state: open
kind: wrong answer
---
# In a rare race with no fault, a veto is reported as `failure`, and so retried

Found by the simulator, with seed 70369624181616, one of 10,000 with many vetoes. It fails at d64862be too.

## How it showed
A server voted no. The owner heard `failure`, "host 2 has lost its part", so `transact` would run the transaction again. It is aborted everywhere either way.

## The cause
The vetoing host objects to the root, and cancels at a host that both it and the root have called. If that cancel arrives before the root's prepare, the prepare finds no branch to prepare.
That host then objects that it has lost its part. If this objection reaches the root before the veto does, its reason stands.

## Left to try
A host that has stopped a branch should answer a prepare as it answers a late call, that the cause is unknown, so that the root waits for the true one. It was found too late to test.

## Tests
`an_owner_hears_a_veto_although_its_cancel_overtakes_a_prepare` is expected to fail.
