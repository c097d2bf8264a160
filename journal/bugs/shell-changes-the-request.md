---
state: fixed
---
# `amalgam shell` changed the white space in a request, and misread scripts with CR line ends

New.

## How it showed
`call 0 files append note {"to": "a  b"}` stored one space where the script had two. A tab or a no-break space became a plain space too.
In a script with CR line ends, two calls were committed as one request. If its first line was a comment, nothing ran, and the shell exited with 0.
A byte order mark gave "that is not a command", and a reply that was not UTF-8 was printed with replacement characters.

## The cause
The shell split the whole line into words, and joined the request's words again with single spaces. A CR counted as white space.

## The fix
The request is the rest of the line after the service's name, with any white space at its end. A reply is printed as its bytes.
A byte order mark and the CR of a CRLF are dropped. A line with any other CR, or one that is not UTF-8, is refused with its number before it runs.

Taking a lone CR for a line end was the other choice. A request with a CR inside it would then be cut short and committed, so refusing is safer.

Traces and histories now take a byte order mark too. About a hundred variants of a host's config, a cluster file and a trace showed no silent misreading.

## Tests
`the_shell_passes_requests_and_replies_as_written` and `the_shell_names_a_line_that_it_cannot_read_and_runs_none_of_it`.
