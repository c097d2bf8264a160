---
state: fixed
---
# A commit that was finished at a former primary was missed at its successor

New.
Found by the independent check of [another fix](postgres-former-primary-reached-again.md).

## How it showed
A standby had a transaction prepared when it was promoted. The transaction's own connection then committed it at the former primary, and an unlocked read at the new one got the old value, until the janitor's next sweep.

## The cause
A `COMMIT PREPARED` counted as done wherever it ran. The reader's connection had been checked before that, while the entry was rightly prepared.

## The fix
It counts only if no new connection has led to another server, and no connection can do so between that test and the note. Otherwise the janitor finishes it at the new server, and reads wait for that.

## Tests
`a_commit_that_is_finished_at_a_former_primary_is_not_missed`.

## An independent check
Its test passed again. By reading, a commit that is noted before a new connection is made is found prepared by that connection's check, and one that is noted later goes to the janitor, so no way round it was found.
