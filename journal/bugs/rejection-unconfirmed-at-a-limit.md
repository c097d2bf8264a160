---
state: fixed
---
# `transact` passed on a rejection that it had not been able to confirm

New.

Found by an independent tester of the clients, by reading.

## How it showed
An owner's connection or user was at its limit of requests when its work ended in a rejection. The rejection was passed on, although what it rested on might have been stale.

## The cause
The daemon refuses a `Confirm` at that limit. Both SDKs took any error but a transient abort for an end that another try would meet too.

## The fix
That refusal is now an `overload`, and the work is tried again.

## What it costs
Nothing below that limit.

## Tests
`a_rejection_that_cannot_be_confirmed_is_not_passed_on`, in Rust and in Python.

## An independent check
This was only read. The daemon refuses a `Confirm` only at a limit or for lack of a right. A transaction that has ended gets an abort instead, so a veto does not become an `overload`.
