---
state: fixed
---
# A `--restored-without` that was left in place excused the next restore of the table too

Found by an independent check.

## How it showed
An operator accepted one restored table. After 50 more commits the table was restored again, and the service started without a word, and served the old rows.

## The cause
A refusal names the commit that first wrote the table, and the new table kept that name.

## The fix
Once the word is used, every table that went by it gets a mark in its place, and the next commit replaces the mark. Each table that is given up is logged as an error.

## What it costs
Nothing.

## Tests
`a_word_that_has_excused_one_loss_excuses_no_other`.
