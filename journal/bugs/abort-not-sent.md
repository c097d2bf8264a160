---
state: fixed
id: H20
---
# `transact` returned before its abort was sent

H20.
Found by the independent reviews of `7223469`.

## How it showed
A program that ran a runtime of one thread only for each transaction kept the locks of a rejected one until its deadline.

## The cause
Dropping a transaction only put its `Cancel` in a buffer, for a task that no longer ran.

## The fix
The drop writes to the socket at once. Only what a full socket will not take is left to the task.

## What it costs
One write for each abort, which is no longer shared with other requests.

## Tests
`transact_has_sent_its_abort_when_it_returns`, after the first reproducer.

## An independent check
The first reproducer was run again, and passes.
