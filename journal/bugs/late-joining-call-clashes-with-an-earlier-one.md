---
state: open
kind: delay
note: >
  The veto calls them parallel. `transact` retries and commits; elsewhere, create all calls of a fan-out before awaiting any.
---
# A call that starts beside a running one is vetoed for a key that an earlier, finished call has used

Found by an independent check, with the audit's `reverts_beside_a_cut`.

## How it showed
An owner's first call changed a key at a further server, and returned. Three tasks with one `shared()` handle then made a call each, and the handler of the second read that key.
The store vetoed it: "two parallel calls by flow 0 of the owner both lead to" the key. Nothing is lost. The audit's rule `no_false_alarm` reports it, for about one plan in 10,000.
With seed 1, `no_majority_without_proofs` and `backups_under_kills_without_proofs` each have such a plan. It has nothing to do with proofs: the load of an independent check met it with them and without.

## The cause
A call that overlaps with none [has no label](../flows.md#labels). One that joins it later therefore counts as overlapping with every call of its flow that had none, also with those that had returned.

## Why it stays for now
To tell them apart, every call needs a number. A transaction with one flow is meant to pay nothing for the rule.

## Tests
`a_call_that_joins_another_follows_one_that_had_returned_before_both` is expected to fail.
