---
state: fixed
---
# A cycle through a Java query with a fetch size lasts until a deadline

Found by an independent check.

**How it showed.** One member got `timeout`, and the reader a `NullPointerException`.

**Cause.** A wait in `ResultSet.next` counted as no statement.

**Fix.** Moves in a streamed result count as statements.

**Cost.** Nothing more.

**Tests.** `cycleThroughStreamedReadIsBroken`.
