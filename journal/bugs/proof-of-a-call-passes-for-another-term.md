---
state: fixed
---
# A root that was rolled back could show its owner a mix, if it repeated a call for a later term

Found by an independent check of [calls that name terms](../calls-name-terms.md), and never released. It was shown in a story, and not on real processes, since it takes a rollback of memory.

## How it showed
1. A reader has read `x`, and its birth host is saved in a snapshot.
2. The reader calls `y`, and aborts. The host of `y` restarts, and a writer changes both.
3. The birth host is set back. A pong tells it the new term of the host of `y`, without any news.
4. The reader makes the same call. That now names the new term, and so runs without a renewal.
5. The guardians' proofs from step 2 arrive again, and the owner is shown the new `y`.

## The cause
The root's entry for a call left out the term that the call names. So the two histories wrote the same entry, and the second proof that used to tell them apart was gone. The model has that term in a call's digest, and so did not show this.

## The fix
The digest of a call covers the term that it names. A call without a term has the same digest as in 0.4.0. That costs no message and no proof.

## Tests
`a_root_that_is_set_back_shows_no_reply_to_a_call_that_it_repeats_for_a_later_term`, which also catches the planted bug `named-term-unlogged`.
