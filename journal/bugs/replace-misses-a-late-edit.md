# `fleet replace` misses an edit that only the dead host's config had, if no `fleet` command has run since

Found by an independent reading. Open.

## The cause
Only that machine and the operator's copy hold a config.

## What was tried
Edits that other hosts share are [found](replace-revives-a-revoked-right.md). For the rest, each daemon would have to log its config at every start and reload. That is a new record, and was not built.

## Tests
`a_replacement_has_an_edit_that_no_command_has_seen` is expected to fail.
