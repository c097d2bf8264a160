---
state: fixed
---
# A statement stored the label that its string had meant before a rename

Found by an independent check.

## The cause
Parsing fixes a label, and the adapter kept the parsed text.

## The fix
Stamps cover labels, and a new stamp drops a handler's parsed statement too. One that names no key and has a string is parsed each time.

## What it costs
One round trip for such a statement of a Rust handler.

## Tests
`a_label_means_what_it_does_when_its_statement_is_sent`.
