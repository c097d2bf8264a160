---
state: fixed
---
# A setting of MariaDB changes what a Java pool's own queries return, so that an update is lost

Found by an independent check, with `sql_select_limit`. The other settings were found while fixing that.

**How it showed.** With a small limit in the URL, a reused session ran at `REPEATABLE READ`, and two deposits counted as one.

**Cause.** The limit cut short the list of settings that the pool restores after a reset. It also cut the lists of receipts, of tables without XA and of tables to lock for a search. `EMPTY_STRING_IS_NULL` hid roles, `HIGH_NOT_PRECEDENCE` hid settings and definers, and a character set could garble the name of a table that was then not locked.

**Fix.** Each of the pool's reads lifts the limits for itself, by `SET STATEMENT`. That cannot be done for `sql_mode`, by which the driver chooses how to escape parameters, so the pool's texts now mean the same in every mode. A session is reused only if its level is among the settings to restore. A name that may be garbled is refused. MySQL has no `SET STATEMENT`, so a session that begins with a limit is refused there. No MySQL was at hand to run that.

**Cost.** A longer text for each of the pool's own reads.

**Tests.** In `TextTest`: `sessionOfMariaDbKeepsItsLevelWhateverItsSettings`, `searchLocksItsTableWhateverItsSettingsAndSpelling` and `searchIsRefusedIfItsSessionCannotSpellTheTable`. Also `noSettingHidesTableOrRole`.
