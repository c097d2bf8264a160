# After a restore in place, aborted and erased transactions are called committed

Found by an independent check. Open.

**Kind:** wrong answer, in plain use.

**Promise:** directories that were copied while all daemons were stopped can be put back. Any host gives a transaction's true outcome, and an abort that the owner has heard never becomes a commit.

**Steps:** stop all daemons and copy their directories. Start them, and run ten transactions, of which the owner aborts five. Restore the copies as docs/recovery.md says, with the markers deleted. Commit thirty other transactions. `amalgam outcome` now calls all ten committed, the five aborted ones too, and none has left a trace. Events' ids are made from these ids, so they should repeat too; that was not run.

**Repeated:** 3 of 3 runs. **Control:** without new work after the restore, none is called committed. They are "undecided", although they can never commit.

**Cause:** the restored groups elect their hosts in the same term as the erased run did, and ids are host, term and sequence. This is the symptom of a second `amalgam restore`, by another way: `founding::write` does not run here, so a fix there does not mend it. It takes no rollback of memory either. A host whose whole group starts without markers would have to skip to a term that an erased run cannot have used.
