---
state: fixed
---
# `fleet show` said that all was well while outcomes piled up

New.
Found by the independent check of [another fix](postgres-stranded-commit-is-forgotten.md).

## How it showed
A host was removed as [unsettled](postgres-stranded-commit-is-forgotten.md), and nobody settled it. No outcome was forgotten from then on, and `fleet show` ended with "All is well."

## The cause
Its last line spoke only of what keeps a host from being stopped.

## The fix
It names each unsettled host, and what to do. It still exits with 0, since a rolling restart waits on that, and may go ahead. `AmalgamHostUnsettled` fires after an hour.

## Tests
`so_is_one_that_only_the_removed_hosts_log_knows_until_the_operator_has_settled` has one more assertion, which failed before.

## An independent check
By reading, every ending of `fleet show` names the host. But nothing told an operator who did not run that command, so the alert was added, with its metric and a case in `alerts-test.yml`.
