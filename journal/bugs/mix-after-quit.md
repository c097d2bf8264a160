---
state: fixed
id: W10
---
# An owner was shown a mix after a server that had offered its vote lost a lock and quit

W10.
Found by the independent reviews of `7223469`.

## How it showed
A reader read `x` at a server that uses the coordinator log. The server lost that lock and sent `Quit`, and its host's objection was held up. A writer
changed `x` and `y`. The reader was then handed the new `y`, and committed.

## The cause
The offer had made the branch prepared, so it could only object. An era began only when a branch aborted, so the writer's work bore the era that the
host had vouched for, and the root saw no reason to validate.

## The fix
A prepared branch leaves its era when one of its servers quits. Whatever follows from the lost lock then bears a later era. The root asks for a fresh
voucher before it shows that, and gets the objection instead.

## Tests
`a_reader_is_shown_no_mix_after_a_prepared_server_quit`, which is the story that first showed the bug.

## An independent check
Its test fails without the fix. By reading, a prepared server that dies instead of quitting needs no new era: it stays closed until the outcome, unless its locks are logged.
