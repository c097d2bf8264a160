---
state: fixed
id: H19
---
# A restart waited for a birth host that had fallen silent minutes before

H19.
Found by the independent reviews of `7223469`.

## How it showed
A birth host and one of its guardians were paused. A host that it had once called worked on for two minutes, restarted, and kept its stores closed.

## The cause
Trust was withdrawn from hosts that were known to be down, but a peer was pinged only while somebody waited for it.

## The fix
A trusted birth host that makes no calls is pinged every 10 s. A restart within 11 s of its falling silent can still wait.

## What it costs
One ping in 10 s for each idle birth host, until the trust lapses.

## Tests
`a_birth_host_that_fell_silent_while_nobody_needed_it_keeps_no_store_closed`.

## An independent check
Its test fails without the ping, and the first reproducer passes.
