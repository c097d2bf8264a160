# Early locks: a model, before they are built

## The problem
A hot key's lock is held until its transaction's decision is forced. With *early locks*, a store that opts in gives it to the next [plan](plans.md) before that.
Those plans are born on the store's host, and make their call to it last. So one log orders all their decisions, and a later one cannot last without an earlier one.

A first model found that safe if **the root says when** a lock passes, once it has the call's reply. A sketch on the real daemon collapsed that way, since each hand-over took a turn of the daemon's loop: offered 5,000 updates a second of one key, it committed 86.
It committed 4,980 when **the store passed the lock on as its handler returned**. For that the root must allow it beforehand, with the call. It does not know the reply then, and may abort while the store passes the lock on.

## The model
`dev/models/src/early_locks` has one hot key, up to three plans, a cold key on another host, and an ordinary transaction from elsewhere. The root may abort a plan at any moment before its decision, and the cold host may restart and lose a lock.
In every state the judges look at each log that could be elected if the whole group lost power then. They ask for one chain of committed values, no lost write shown to an owner, no commit without its cold lock, and no mix shown to a handler.

| plans | states: by default | with `machines_are_never_rolled_back` |
| --- | --- | --- |
| three writers, two of them with the cold key | 580,000 | 136,000 |
| a writer, a reader and one that vetoes | 637,000 | 145,000 |
| two writers and the outsider | 21,000 | 9,000 |
| the same, and a rollback of the hot host | 2,526,000 | |

## What it found
**Allowing beforehand is safe, with the setting and without.** It needs these rules, and the model has a counter-example for each that is left out.

| rule | without it |
| --- | --- |
| The root allows only with the last call, when it has all other votes | A taker sees the plan's hot write, and not its cold one |
| Only such a call takes a lock early | An ordinary transaction commits elsewhere, on a write that aborts |
| A taker's veto stays in the store until those ahead have committed | An owner hears "sold out" for a sale that is lost |
| A taker's reply names those ahead, and it is decided only behind them | It commits on a write that has aborted |
| A taker's decision is forced, even if it only read | Its owner is shown a write that a power loss takes back |
| News still stops a plan that has been allowed to pass its lock on | It commits without the cold lock that it has lost |
| **An `Interrupt` withdraws a write that was passed on** | News frees the cold key at once, and the `End` comes only after a force. Meanwhile a taker sees a mix |
| It also stops all who came after that write | Their writes carry it to a later taker, who sees a mix |
| **A handler that was interrupted passes nothing on** | The root's permission outlives its abort, and a taker sees a mix |
| **The store gets an `Interrupt` before any later call** | The same. So an `Interrupt` must never wait for a wake-up, as an `End` may, without also holding back the calls behind it |
| Without the setting: a reply is proved before its decision | A rolled-back host commits over a vote that it has forgotten |
| Without the setting: **a withdrawn write keeps ordinary transactions from its key until its `End`** | See below |

Those in bold are new, or say more than the first model's rules did.

**Our first draft was wrong.** It let an `Interrupt` take a passed write away altogether. An ordinary transaction then took the key, and committed elsewhere, before the plan's abort was forced.
The machine was rolled back to when the plan still had its proved reply, and wrote the plan's decision to its own disk. After a power loss that log could be elected, and both had replaced the same value.
So withdrawing hides a write from takers, but frees the key for nobody else. Takers need not wait, since their decisions follow the abort in the same log.

**The setting changes only the two last rules.** With it a taker's reply needs no proof, so the root can append its decision as the reply comes. If the operator's word is false, a rollback loses an update, as it does without early locks.

**No safety needs a plan to be spared its deadline** once it may have passed its lock on. The model aborts plans at any time. That rule only keeps one timeout from aborting all the takers behind it.

## What it leaves out
Standbys and takeovers of the store, what follows an election, nested calls, two hot keys, a cold key beside a rollback, and time. A store with standbys must be able to opt in, so that needs modelling first.
