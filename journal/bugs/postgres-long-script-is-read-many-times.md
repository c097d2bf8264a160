---
state: fixed
---
# An INSERT of several megabytes held up the proxy's other clients for seconds again

Found by an independent check, before any release had it.

## How it showed
With a line for each of 600,000 rows, a debug build of the proxy computed for 4.4 s, and without the line breaks for 1.7 s.

## The cause
Each search for a word first spells out the statement's escapes. Any line break beside any quote made that lex all of it, and even to rule this out took a slow search.

## The fix
It lexes only if a string may really go on after its quote, and searches for one character at a time.

## What it costs
Nothing. A long text that has a backslash or an ampersand is still lexed for each search.

## Tests
`no_spelling_hides_a_word`.
