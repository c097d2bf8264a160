---
state: fixed
---
# An interrupted `fleet set` could undo a later one

Suspected by an independent check, from reading or from a stray failure.

## How it showed
Its decree had reached one host, which then went down. The later command found the setting as it wanted it, and the old decree took effect when that host came back.

## The cause
`set` signed nothing if the value seemed right.

## The fix
While any host is silent it signs in any case, and twice, since the first decree may only tie with the hidden one.

## What it costs
Two decrees for each such command.

## Tests
`a_word_that_only_a_silent_host_has_does_not_undo_a_later_one`.
