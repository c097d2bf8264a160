---
state: fixed
id: H20
---
# Python's `Join` shut its door for good if the old process kept the name for two seconds

H20.
Found by the independent reviews of `7223469`.

## How it showed
After a graceful reload the new process stayed alive, and answered every token with 503.

## The cause
The middleware ran the door in a task that nobody awaited, and only logged its end.

## The fix
It logs the error and tries again, twice a second. In Rust the application awaits `serve` itself.

## Tests
`test_a_door_opens_once_its_predecessor_has_gone`, after the first reproducer.

## An independent check
The first reproducer was run again, and passes.
