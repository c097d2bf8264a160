---
state: fixed
---
# A statement that was sent again stored an old time


## How it showed
`UPDATE visits SET seen = '1970-01-01 00:00' WHERE id = 0` stored midnight in the time zone of an earlier transaction. With `'now'` it stored that transaction's time.

## The cause
PostgreSQL converts such strings as it parses, and each pooled connection kept its parsed statements by their text. This held for the proxy's keyed statements, and for all of a Rust handler's.

## The fix
A text is parsed again each time if a digit, `now`, `today`, `tomorrow` or `yesterday` stands between its first quote and its last. To do so for every string would add a round trip to common statements such as `SET state = 'paid'`.

## Tests
`a_time_in_a_statement_is_read_anew_each_time_that_it_is_sent`.
