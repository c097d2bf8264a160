---
state: fixed
---
# A member that returned during a reopening raised the alert about lost commits

New.
Found by the audit.

## How it showed
A missing host came back while its log was being reopened on the operator's word. It kept its copy aside as one that may hold lost commits, and `fleet show` failed until that was discarded. The audit showed it once [every reopening took that word](reopening-from-a-set-back-survivor.md).

## The cause
Any entry beyond the survivors' log counted as a possible commit, even the reopening's own handover.

## The fix
A copy that has the survivors' log, and after that only this handover and empty entries, raises no alert.

## Tests
`a_member_that_returns_in_time_to_copy_the_handover_raises_no_alert`, and the audit's `a_host_returns_while_its_log_is_reopened`.

## An independent check
Its story fails without the rule. The rule took a copy for the survivors' log by its position alone, as the earlier one did, and a story then had [a commit dropped in silence](commit-written-over-before-a-reopening.md). That is fixed.
