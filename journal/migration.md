# Migration: a transaction is born on another host

## The problem
Two kinds of owner want the coordinator elsewhere. The plans for one hot key can [pass its lock on early](early-locks.md) only if they are decided at that key's host.
And a transaction that is born on an unreliable machine leaves the other hosts in doubt whenever that fails, until its guardians have taken over.

QuickSilver hands the coordinator's role over during the commit. Here that would need a forced record first, and an outcome would then need two groups, against promise 2.
A sketch of it lost writes under takeovers. So no decision is handed over: the transaction is *born* on the other host. [The manual](../docs/hot-keys.md#another-birth-host) says how that is used.
