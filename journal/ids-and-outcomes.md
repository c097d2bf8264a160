# What an id proves, and what an outcome says

Three wrong answers came from one question, "what became of this id?".

| the bug | what was wrong with the question |
| --- | --- |
| [A reader's commit is erased](bugs/power-loss-erases-a-readers-commit.md) | "Did it commit?" has no lasting answer without a force |
| [An id is given out twice](bugs/rollback-repeats-an-id.md) | The id was another transaction's too |
| [An owner is told of another history's calls](bugs/owner-is-told-of-another-historys-calls.md) | The id was right, but did not say which calls |

## Readers
| option | for | against |
| --- | --- | --- |
| Force every decision | One line, tried: the failing story passed. No words change | Each reader waits for an fsync, which a read-only vote exists to spare. Four stories about forces and a promise would have changed |
| Log a reader's decision with a mark, and answer "no effect" | The record stays | A new field for a record that nobody would read |
| **Log no decision for a reader, and answer `took_effect` or `no_effect`** | It deletes a record. Nothing new is forced | Scripts compare new words |

A checkpoint, and a commit that a one-phase server on another host must be able to ask about, were forced already. They count as having taken effect.

One user does need to know whether a reader committed: Django's `on_commit` hooks, in a request that wrote nothing. Its test failed once readers had no effect. So a request with hooks emits an empty message for logical decoding, which counts as a write and takes no lock.

## Ids
[The first attempt](proved-ids-and-rechecks.md) had a proof before each begin. A local commit took 18 packets in place of 12, and nothing began while guardians stalled. Random bits in each id would take 64 bits a commit for a day, in place of one. A lease fails, since the clock goes back too.

The wrong guess was that `begin` must give the id. The root has an entry proved before every reply, and two histories cannot both have an entry proved after the snapshot. So the SDK gets the id at once, and shows it only after the first reply.
The limits in `dev/sim/tests/costs.rs` are unchanged.

| the way to an id | what happens before the first reply |
| --- | --- |
| Python's `tx.id`, Java's `id()` | It sends `Confirm`, and waits |
| Rust's `proved_id().await` | The same |
| Rust's `id()` | It cannot wait. It gives a stand-in that has had no effect, and vetoes the transaction with the way out |
| The gateway, the shell | They confirm as they begin. The gateway's handle holds the id, and its client may outlive a rollback. Its `transact` pays nothing |
| An `unknown` outcome | There is none. Nothing can have taken effect, so the SDK reports a failure |
| The token of a hand-over | The SDK confirms first |
| An heir | Its id comes after the checkpoint's force |
| A client of 0.3.0, or an SDK of your own | Its `Hello` lacks `hides_ids`, so `Begun` waits for a proof |
| A new client on a daemon of 0.3.0 | That ignores `hides_ids`, and its replies and `Confirm` prove the id just the same. Only an unused token's rejection does not, so the SDKs do not count that |
| An XID, or a prepared transaction's name | It holds the id at once. But only a prepared branch is ever asked about, and Prepare follows a proof |
| Handlers, tokens, traces, logs and `amalgam txns` | They show the id at once. They name running work, under [the bound for handlers](bugs/handler-on-a-stale-machine-sees-a-mix.md) |

For asyncio we first meant `tx.id` to raise. But two of three outside load generators read it as they begin, so such programs are common. It now blocks the event loop, once for each connection. After that the connection's transactions wait for the proof as they begin, without blocking.
To make Rust's `id()` asynchronous would have broken every handler, since owners and handlers share that type.

## One id, two histories
A snapshot from the middle of a transaction leaves a proved id to two histories. One asks to commit the calls P, and the other P and B.

**No question that has only the id can tell them apart.** Let the first history commit P and B, and its owner be told. After the rollback the second asks to commit P. Both owners may have saved the id before the snapshot, and both ask the same host about it.
The host gets the same bytes from both, and owes the first `took_effect`. Forces do not help, since nothing is lost in this story. With a power loss it can be P that commits, although the owner of P and B had all its replies.
The group cannot refuse P then: its disks are those of a run in which P was acknowledged, and one more guardian has died.

**An owner that is still running knows more,** and it is the one that acts on the answer, in `transact`.

| option | price |
| --- | --- |
| Force the root's entries before each reply | An fsync for each stage of calls |
| Prove the wish to commit before the decision | A round trip more with all locks held |
| Keep a checksum of each commit's calls | 32 bits a commit, and a new ledger format |
| **A receipt:** each call draws the next number from the sequence of ids, and the decision marks the last as committed | A few bytes in each reply and decision, and about a bit for each call in the set of commits. No packet, force or round trip |

A receipt is drawn before its call's proof. So a number that is drawn after the snapshot is shown in one history at most, and only that history can commit with it. Ids are no longer consecutive.
If the id has committed and the receipt has not, the owner hears `unknown`: success would lose B, and a retry would repeat P.

Receipts begin with protocol 12, since an older replica would not log them. The gateway needs none after a restart, since its client has only one history.
