---
state: open
kind: wrong answer
---
# A veto is reported as `failure`, and so retried, if its calls take over 3 s to return

Found while [the same bug with shorter delays](veto-climbs-a-deep-tree-too-slowly.md) was being fixed.

## How it showed
In a test, the last of a chain of 12 hosts vetoes, and each return takes 300 ms. The owner hears `failure`, so `transact` would run the transaction again. It is aborted everywhere either way.

## The cause
A veto counts only once every cancelled call has returned with its proof, and those climb one host at a time. Hosts give them up after 3 s, to keep the promise of a decision in 5 s.

## What is left
A longer wait only moves the line, and breaks that promise. Without the proofs the veto may rest on a stale value, and then a retry is right. Proofs that go straight to the root were not tried.

## Tests
`a_true_veto_reaches_the_owner_although_its_returns_take_over_three_seconds` is expected to fail.
