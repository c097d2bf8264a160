# Settings of the user's own are declared

It replaces the parts of [the entry on session state](postgres-session-state.md) that find such settings' names.

## The problem
A client of the proxy has no backend of its own, so the proxy must carry its settings from one to the next. PostgreSQL lists none such as `app.tenant`, and a session never forgets a name that it has heard. That gave two wrong answers: [a setting was lost](bugs/postgres-setting-that-nothing-spells.md), and [one read as empty or as null by chance](bugs/postgres-unset-setting-reads-as-empty.md).

## The options
| option | verdict |
| --- | --- |
| Guess the names from statements, parameters, stored code and tables of up to 1 MiB. Give a client only a backend that has heard no others | It was built. Both bugs stayed, and clients with new names got 93 requests through in 4 s, against 470, since each needed a new backend |
| Refuse every setting of the user's own | It refuses row security |
| Keep a backend for each client that has one | Calls of one transaction must share a backend |
| **The operator declares them** | Chosen. Every backend hears all names as it begins, so any fits any client. After dynamic SQL the proxy reads back exactly those. A statement or code that uses another name, or computes one, is refused |

It costs an upgrade step, and a helper function that takes a setting's name as its argument no longer runs. [An undeclared name in hidden SQL](bugs/postgres-hidden-setting-is-not-declared.md) stays a bound.

## What was guessed wrong
- The first trial put `-c app.a=` into the connection's options. That outranks `ALTER ROLE` and `ALTER DATABASE`, and would have erased their defaults. So a name is introduced only if it is null.
- A keyed statement has its code looked up by nobody, yet a column's default may read a setting. A write to a table whose default reads an undeclared one is therefore not keyed, and meets the refusal.
- An extension's setting is declared like any other, but gets its default when a backend loads the library. That passed for a hidden `SET`, and would have refused joined commits. So one that PostgreSQL lists counts only if the session has set it.
- Strings in reach of dynamic SQL may be mere data. An undeclared name in such a `SET` is refused only if the backend has heard it.

## The outside cases
The copies of three cases give the proxy `--setting` for the one name that each uses. Without it they meet the refusal, and so prove less.
