# A proxy client's session state

The names of the user's own settings are no longer guessed: [the operator declares them](postgres-declared-settings.md).

## The problem
Clients share PostgreSQL's sessions, so the proxy carries each one's settings from transaction to transaction. It guessed from a function's text what that had set, and whether `currval` was safe. Three checks in a row found wrong answers in those guesses.

## The options
The losing ones were judged on paper.

| option | verdict |
| --- | --- |
| Give each client a session of its own | Two clients that join one transaction must share its session, to see its writes. A client also goes on to its next request while the last transaction keeps its session. And an undone trial would still spoil `currval` |
| Read all settings back after the commit | Exact, but a joined transaction ends long after its client's `COMMIT` |
| Refuse all code that sets anything | Row security is commonly set up by a function |
| **Use source only to rule things out, ask PostgreSQL for the rest, and refuse what is left** | Chosen |

`code.rs` lists all that a statement can reach. A setting's value always comes from PostgreSQL. Its scope comes from the code only if all of that agrees, and otherwise from PostgreSQL after the commit. For `currval`, the session forgets its numbers, so PostgreSQL itself fails whoever would be misled.

## What was guessed wrong
We expected `pg_settings` to list what code has set. It leaves out the user's own settings, so [one case is left](bugs/postgres-setting-that-nothing-spells.md).

The code in reach was first found by one recursive query. With 400 tables and 1,600 functions, its estimated cost was 11 million, so PostgreSQL compiled it for every statement. Sixty short transactions then did not end in 200 s. Now the adapter follows the calls itself, by the catalog's indexes.
