---
state: fixed
---
# If `rotate --authority` dies together with its arbiter, the next command leaves the operator locked out of the whole fleet

Found by an independent check.

Kind: other (no command and no backup works until files are mended by hand). Arbiters brought it: in the build before them, host 0 never had the decree alone in 15 tries.

## The promise
A command that is interrupted can be run again. The refusal itself says "run that command again, if you still want its change".

## How it shows
1. Five hosts run. `fleet rotate --authority` and host 0's daemon die together just after host 0 has stored the decree, as when the command runs on that machine.
2. Run the command again. It fails with "an unfinished command may already have made a new authority ... Or run that command again". That advice can never work.
3. Bring host 0 back, as it also advises.

Now every command, `backup` included, fails with "no host answers; host 0: it refuses: the authority has been rotated, and this is its old key". It repeated in 5 of 5 runs, one of them with `resume 2` in step 2, and once under random kills. Without step 2 all is well.
Copying a host's `cluster.changes` into the operator's directory mends it, but the message does not say so.

## The cause
Step 2 finds the `Trust` decree, which `save_in_advance` had saved, on no host that answers. So `set_disowned_aside` takes it out of the directory, although its arbiter is silent and the same command then refuses to drop it. `authority.key` still has the new key, but the directory no longer knows its certificate. Host 0 then spreads the decree.
Also, each run makes another key, so `is_same_change` never holds for a `Trust`.

## The fix
The directory keeps the bids, and so the proposal. If a host says that the key is old, the command tries the proposed authority whose key it has. A repeated rotation first completes such a proposal if its arbiter is silent, and then makes a fresh authority.

## What it costs
Such a rotation counts as two for a host that misses it.

## Tests
`a_rotation_that_died_with_its_arbiter_can_be_run_again` and `an_authority_that_returns_with_its_arbiter_does_not_lock_the_operator_out`.
