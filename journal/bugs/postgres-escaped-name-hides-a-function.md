---
state: fixed
---
# A name written `U&"..."` hid a function, so one transaction saw two versions of it

Found by an independent check.

## How it showed
A transaction called a function twice by such a name, and a migration replaced it in between.

## The cause
The lexer did not decode such names, and only some of the searches for words knew of them.

## The fix
[One lexer](../one-reader-of-sql.md) decodes every name and string, and every search for a word goes through it. SQL in a constant string, such as a `DO` block within another, is read as code too.

## What it costs
A text with a backslash, or with a string and several lines, is read more often.

## Tests
`no_spelling_of_its_name_hides_a_function` and `no_spelling_hides_a_word`.
