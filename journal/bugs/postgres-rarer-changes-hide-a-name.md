---
state: fixed
---
# A PostgreSQL name can still change its meaning for an open reader, by six rarer ways

Found by an independent check of [the fix for other search paths](postgres-name-changes-its-meaning.md). Each time one transaction ran the same query twice, got two answers, and committed.

| the other transaction | cause | fix |
| --- | --- | --- |
| Renames a schema, or grants its use, so that its table hides one in `public` | A simple statement claims no path for `public`, and the writer locked a table there only if it had changed the hiding table itself | It also locks it if it has changed that table's schema |
| Makes a type that hides one in `public`, to which a simple statement casts | The same, and a type has no lock | That counts as a change of a type |
| Makes a collation or a setting of text search whose name another has | Only functions, casts and operators counted as adding a meaning | These count too |
| Changes a table that is the type of a literal, as in `t '(1)'`, or of a column of `json_to_record` | Only casts and declarations were searched for types | These are searched too, as are the columns of `XMLTABLE` and `JSON_TABLE` |

**Cost.** A migration takes one more query for each statement, and one as it commits. To grant a schema's use waits for the users of tables in `public` whose names that schema has too. A statement that is not simple takes one more round trip if it has one of those forms.

**Test.** `no_rarer_change_gives_a_name_another_meaning_for_its_reader`.
