# One reader of SQL

## The problem
The PostgreSQL adapter had two scanners and four lists of what counts as dynamic SQL, and the Java package had patterns of its own. They disagreed with each other and with PostgreSQL. A name written `U&"..."` hid a function from one of them, and a comment that ended at a CR hid a `COMMIT` from another.

## The options
| option | what happened |
| --- | --- |
| `pg_query`, which is PostgreSQL's own parser | Its build stopped on a machine that builds all the rest, since it runs `bindgen`, which needs `libclang`. Every user who builds the binary or the jar would need that too. It also has the grammar of one release, while the adapter serves 14 to 18 and must pass on whatever those accept. So a second reader would still be needed for what it rejects. Its speed was not measured |
| The tokenizer of `sqlparser` | It cuts strings and comments otherwise than PostgreSQL, and takes over 100 bytes for each one of a text |
| Refuse every name with escapes | PostgreSQL can run such a statement correctly, and stored code may have one |
| **One small lexer, in a crate without dependencies** | Chosen. The rules for strings, names and comments are the same in all those releases |

## The choice
`crates/sql` has the lexer, which decodes every kind of string and name, and the one list of dynamic SQL. A session may read `'\'` in two ways, so the names in a text are those of both readings.

`sqlparser` stays for one job: to recognise the simple statements that may take narrow locks. Whatever it cannot read, or cuts otherwise than the lexer, locks whole tables.
