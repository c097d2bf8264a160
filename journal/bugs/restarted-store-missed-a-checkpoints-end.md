# A store that restarted during a checkpoint kept its locks for ever

New. Fixed before any release.
Found by the simulator's seed 1589.

## How it showed
A store voted for a transaction that ended with a checkpoint, and then restarted. It was in doubt about that transaction, and never heard the end, although its host had. Its locks stayed.

## The cause
The store's death stops the next transaction of the chain, the heir. But the heir gives up its claim to the locks only when its root has confirmed the abort, and the commit came first.
So the host sent `Bequeath` in place of `End`. An `End` is kept for a server that is recovering, but a `Bequeath` is not.

## The fix
A server that dies leaves no locks to an heir, so its next run gets a plain `End`. Its death has already published the news that the heir is dead.

## Tests
`a_store_that_restarts_during_a_checkpoint_hears_its_end_and_keeps_no_lock_for_the_heir`.
