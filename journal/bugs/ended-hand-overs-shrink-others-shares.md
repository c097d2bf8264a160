---
state: fixed
---
# Hand-overs that nobody took go on shrinking other users' shares of transactions after they have ended

Found by an independent check.

Kind: other (minor). It came with "Prove an id before its owner gets it, and recheck locks before a reply".

## The promise
A user may have half of the transactions that other users leave.

## The steps
With `transactions_max = 64`, one user hands over 32 transactions that nobody takes, and disconnects. They time out, and `amalgam txns` lists none. Another user is then refused as `overload` beyond 16, where it had 32.
Two of two runs. If the first user just leaves its transactions, or on the build before the change, the second gets 32.

## The cause
`check_amounts` sums `used` over all users. But `forget_ended_offers` runs only for a user who is itself at its limit, so an absent user's ended offers count until the daemon restarts. They also add up slowly in ordinary use.

## The fix
Other users' hand-overs no longer count against a share.

## Tests
`hand_overs_that_nobody_took_leave_other_users_their_share`, which was not run without the fix.
