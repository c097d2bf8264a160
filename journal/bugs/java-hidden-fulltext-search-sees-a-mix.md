# A Java transaction can see half of a commit through a full-text search in a MariaDB view or routine whose text its pool has not read

Known from reading the code, and reproduced by its test. Open.

**How it shows.** A user without `SHOW VIEW` reads a view that searches. Another transaction adds a matching row and changes a store. The reader sees the store's change without the row, and commits.

**Cause.** Such a search locks nothing, so [the pool locks its table](java-fulltext-search-sees-a-mix.md), which it finds by the SQL's text. It misses a view, routine or trigger whose text its user may not read, that is in another schema, or that was made outside the pool since its last look. That look is a second ago, or up to a minute.

**Way around.** Let the user read the definitions and keep them in the default schema, or put the search into the statement.

**Left to try.** Treat a definition that cannot be read as a search of every table with a full-text index, and refuse it if the user cannot lock those. No fix has been attempted.

**Test,** which is expected to fail: `expectedToFailSearchInUnreadableViewSeesNoMix`. It covers the unreadable view only.
