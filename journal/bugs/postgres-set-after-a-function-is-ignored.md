---
state: fixed
---
# A `SET` or `RESET` was dropped after a function had changed that setting, and the next call inherited the function's

Found by an independent check.

## The cause
The proxy sent only what differed from its own notes.

## The fix
After code has run, it sends all that the client has set or reset, and resets everything for the next call. A call that overlaps another, and may have lost a function's settings that way, is vetoed.

## What it costs
One round trip when a transaction's next call begins.

## Tests
`a_setting_is_made_although_a_function_has_changed_it`, and `a_call_inherits_no_setting_and_no_cursor_from_the_last`.
