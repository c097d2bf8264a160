# A Java transaction can see half of a commit through a full-text search that its user cannot see, if the same statement spells another that does not run

Known from reading the code, and reproduced by its test. Open.

**How it shows.** A view, routine or trigger that the user can read leads, with its definer's rights, to one that the user cannot even list, and that one searches. The SQL that the pool can read has as many searches that do not run, as in a comment or a branch that is not taken. The hidden search then has no lock, and the transaction commits.

**Cause.** MariaDB counts a session's searches, but does not say of which tables. The count is as foreseen.

**What was rejected.** To treat each definition of another user as unreadable. A search in any view that an administrator has made would lock all full-text tables of the server, and [be vetoed for those of strangers](java-search-is-vetoed-for-a-strangers-table.md).

**Way around.** Give the user any right on the hidden definition.

**Test,** which is expected to fail: `expectedToFailHiddenSearchBesideOneThatNeverRunsKeepsWritersOut`.
