---
state: fixed
---
# The last copy of a commit was dropped in silence after a reopening if its log was damaged further back

New.
Found by the independent check of [another fix](commit-written-over-before-a-reopening.md).

## How it showed
A ward was set back, wrote over a commit, and was reopened on a false word. A guardian that had the commit returned with damage in an earlier entry. It dropped its copy and raised no alert. A story showed it.

## The cause
[The comparison of checksums](commit-written-over-before-a-reopening.md) looked only at the end of the log. The hole had cut that short, and the commit was a loose entry beyond it.

## The fix
Loose entries are compared too.

## Tests
`a_commit_that_was_written_over_is_kept_by_one_who_returns_with_a_hole_before_it`, which also demands no alert if the ward was not set back.

## An independent check
By reading only: the change can only keep more copies. Loose entries of an earlier term that reach beyond the reopened log may now raise the alert needlessly.
