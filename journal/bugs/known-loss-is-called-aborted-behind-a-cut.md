---
state: fixed
---
# Guardians called a lost commit aborted although its birth host had found the loss

Found by an independent check, on real processes.

## How it showed
A group was restored from old copies, and its host refused to serve. Hosts that could not reach it were told "aborted" of a commit whose other half stood.

## The cause
Its guardians answered for it, and looked only for losses that had been accepted.

## The fix
They also look for those that the ledger still lists, and then say that the commit may be lost.

## What it costs
True aborts of that host are "unknown" too.

## Tests
`guardians_call_no_commit_aborted_that_their_log_is_known_to_lack`.
