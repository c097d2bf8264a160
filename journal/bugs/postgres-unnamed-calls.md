---
state: fixed
---
# What an operator, a cast or a domain read in PostgreSQL was not locked

New.
Found by the independent check of [another fix](postgres-reads-show-a-mix.md).

## How it showed
A statement with a key used an operator, a cast, or a domain with a check or a default, whose function read another table. Others could change that table before the transaction ended.

## The cause
Functions were looked for only by the names in the text, and in the table's own defaults and constraints.

## The fix
The defaults of its columns' domains are looked at too. And in a database where any operator, cast or domain's check has a function that is neither immutable nor written in C, no statement counts as plain.

## What it costs
In such a database every read locks its table.

## Tests
`a_read_behind_an_operator_a_cast_or_a_domain_is_locked`.

## An independent check
By reading only: nothing was found. A function that reads although it is declared immutable is still believed.
