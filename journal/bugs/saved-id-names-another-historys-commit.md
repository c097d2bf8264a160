---
state: fixed
---
# An owner that saved its id, as the manual said, could be told `took_effect` of calls that never committed

Found by an independent reading of the stated limits.

## How it showed
A machine is rolled back to the middle of a transaction. One history has committed the calls P. The other makes the calls P and B, saves the id, and crashes. `resolve` then says that it took effect, although B did not.

## The cause
Only the owner's own process knew [the receipt](../ids-and-outcomes.md#one-id-two-histories) that tells the two apart. No question that has only the id can.

## The fix
Each SDK gives an owner its receipt as text, such as `3.1.207+209`, and the manual says to save that. `resolve`, `amalgam outcome`, the shell and the gateway's `outcomes` take it. The answer is `unknown` unless exactly those calls committed.
In Rust it has methods of its own, since a generic parameter would break `resolve(text.parse()?)`.

## What it costs
One more question when a saved receipt is resolved.

## Tests
`a_saved_receipt_names_no_commit_of_other_calls`, in Rust and Python, and Java's `savedReceiptNamesNoCommitOfOtherCalls`.
