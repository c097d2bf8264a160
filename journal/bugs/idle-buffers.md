---
state: fixed
id: S8
---
# A connection with one unread byte could keep 8 MB of the daemon's memory

S8.
Found by the independent reviews of `7223469`.

## How it showed
A user with 200 connections made the daemon keep 1.6 GB, against a `buffer_mib` of 128.

## The cause
The limit counted a buffer's length. Its memory was freed only when it was empty, and was not counted at all while its user waited for a turn.

## The fix
A buffer for reading or for writing is copied afresh once more has been taken from it than is left, and it is measured in every turn in which it grows.

## Tests
`one_byte_that_is_left_does_not_keep_a_large_buffer`. In the first reproducer the daemon now grows by 48 MiB.

## An independent check
The first reproducer was run again, and passes. By reading, a request's fields are copies and keep no buffer alive, and the factor of two is the one that security.md states.
