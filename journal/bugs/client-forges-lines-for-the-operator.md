---
state: fixed
---
# A client could write lines of its own into the daemon's log

Found by an independent check.

## How it showed
A line break in the name of a refused server gave the log a line of the client's choice.

## The cause
The reason for a refusal was logged as it was.

## The fix
The one writer of log lines escapes control characters, line separators and marks that reverse text. That covers every other statement which logs a client's or a peer's words. An error of several lines is now one line. An abort that is printed escapes its server's text too.

## Tests
`a_clients_text_gets_no_line_of_its_own_in_the_log` and `a_servers_reason_is_shown_as_one_line_of_plain_text`.
