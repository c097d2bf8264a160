# PostgreSQL for services in any language

## The problem
The adapter was a Rust library, so a service in Python, Java or Node could not keep its data in PostgreSQL and join a transaction. Its locking is about 6,000 lines, with over 70 bug pages behind it. Writing that once for each language was never an option.

## What a client talks to
None of the losing designs was built. They were judged on paper.

| design | verdict |
| --- | --- |
| SQL in the payload of ordinary calls | No driver or ORM would work |
| A proxy that gives each client a backend, and passes bytes | Two calls of one transaction, on two connections of a driver's pool, would block each other and miss each other's writes. The adapter could not undo a statement and run it again under a lock |
| **A proxy that runs each statement as a handler does** | Chosen. A client has no backend, and a transaction has one over all its calls |

The join is `SELECT amalgam_join($1)`. We first meant it to be `SET amalgam.token = ..`. But `SET` takes no parameter, and PostgreSQL itself accepts any setting with a dot in its name. A service that was pointed past the proxy
would then have committed its half alone, with no error.

## Statements outside a join
Drivers and ORMs run queries when they connect, and services have migrations and reports.

| option | verdict |
| --- | --- |
| Answer a list of known startup queries, and refuse the rest | Each driver's next release would break it |
| Pass them to a backend of the client's own | Everything would work, `COPY` too. But such a session bypasses the adapter, so it can miss a commit that has been acknowledged |
| **Run them in a transaction that the proxy owns** | Chosen. One path, and every promise holds. It costs a commit of ours for each write |

Logins and `SET` use the adapter's own connection. In the pool they would wait as strangers to their service's transaction, which the pool's holders may be waiting for, and the detector could not see that cycle.

## Rows as text
Most drivers want rows as text, and `tokio-postgres` always asks for binary. It also drops command tags.

| option | verdict |
| --- | --- |
| Turn binary into text in the proxy | A second copy of every type's output function, and none for an extension's |
| Run `EXECUTE name(..)` as a simple query | Binary parameters would need the same conversion, and users' values would be spliced into SQL |
| Another client library | Its `Row` and `ToSql` are in the adapter's public interface |
| **Share the library's socket** | Chosen. `socket.rs` counts `ReadyForQuery` to tell whose answer arrives. The price is `dial.rs`, since the library leaves connecting to whoever brings a socket. `load_balance_hosts` is now ignored, which changes nothing with one primary |

`pgwire` encodes and decodes the messages on both sides. We do not use its server framework, which is made for servers that encode their own rows. Its decoder replaces bytes that are not UTF-8, so the proxy checks a statement first.

## Parsed statements
The pool's connections keep parsed statements, and such a statement keeps its parameters' types. After `ALTER TABLE`, a client that sent its text afresh would get an error, or have a value rounded to the old type. So a keyed statement is parsed again when its
stamp changes, and any other each time. The test is `a_text_that_is_sent_again_is_parsed_for_its_table_as_that_is_now`.

## What real drivers showed
JDBC and Node's `pg` passed at the first run. Three guesses were wrong:

- We refused `set_config(.., false)`, taking it for rare. asyncpg turns `jit` off that way before it looks up a type. The proxy now reads such a setting back, and keeps it for the session.
- We took portals and SQL's cursors for separate things. psycopg declares a cursor in SQL, and then describes it as a portal.
- We expected SQLAlchemy's inserts to be keyed. For several rows it writes `INSERT .. SELECT .. FROM (VALUES ..)`, which runs twice and locks the table that a foreign key names. That is still so.
