---
state: fixed
---
# The audit called a timeout of the votes a missed deadline

New.
Found by an independent check of the promises.

## How it showed
An owner asked to commit, and two of its hosts were paused for 8 s. It heard `timeout` before its deadline, as the documents allow, and `deadlines_are_kept` failed.

## The cause
That rule did not know that the votes have 3 s.

## The fix
It excuses a timeout that gives that reason, at least 3 s after the request to commit, if a fault struck one of the transaction's hosts or their guardians meanwhile. This is a judge that was changed after a failure.

## Tests
The audit's test of its rules shows that such a timeout is still rejected without a fault, and after only 2 s.

## An independent check
The record of that run fails the former rule and passes this one. [The verdict on the change](../changed-tests.md) says what the excuse can hide.
