---
state: fixed
id: W3
---
# Through PostgreSQL a reader was shown a mix, and committed

W3.
Found by the independent reviews of `7223469`.

## How it showed
With plain `SELECT`s a reader saw one database before a commit, and another after it. With `FOR SHARE`, as the guide advised, a sum missed a row that the same commit had inserted.

## The cause
PostgreSQL's reads take no locks, and a row lock cannot cover a row that is not there.

## The fix
Reads lock by default. A plain statement that finds one row by a unique key locks that row. Any other runs in a savepoint, and the transaction's locks and counts of scans then show
which tables it read, also through views, functions and triggers. If one was not locked, the statement is undone, the table is locked, and it runs again.
A transaction that only read still votes read-only. `Sql::unlocked` and `Database::with_unlocked_reads` give the former reads.

`FOR SHARE` everywhere, `SERIALIZABLE`, and reading again at the vote were each tried, and each committed wrong answers.

## What it costs
A keyed statement takes four round trips instead of one. A scan runs twice, and stops its table's writers until it votes. To read takes the right to `UPDATE`.

These are transactions a second, in three alternating runs of 2 s. Each updates its own row, or sums 10,000 rows, in each of two databases. Everything ran on three cores, in the test profile,
with a load average of 55, so only the ratios mean anything. Unlocked statements stand for the former adapter.

| | unlocked | locking |
| --- | --- | --- |
| one writer | 25, 21, 23 | 18, 17, 19 |
| eight writers | 387, 335, 208 | 268, 235, 122 |
| seven writers beside one scanner | 63, 255, 244 | 128, 157, 171 |
| that scanner | 11, 39, 34 | 15, 22, 24 |

So keyed writes lose a fifth to two fifths here, where processor time is short. Scans cost far more where they are many: in a trial of the rule alone, with half of all transactions
scanning, commits fell from 7,700 to 220.

## Tests
`plain_selects_show_no_mix` and `for_share_shows_no_mix` are the first reproducers, and now also demand that the reader commits. `nobody_can_change_what_a_statement_has_read_however_it_read_it` tries 22 ways to read.
Also `a_statement_with_a_key_leaves_the_other_rows_free`, `a_statement_that_is_run_again_takes_effect_once`, `a_cursor_skips_no_row` and `a_snapshot_that_locks_cannot_protect_must_be_asked_for_by_name`.
`a_serialization_failure_is_a_conflict_also_at_the_vote` and `a_wait_that_ended_since_the_last_look_makes_no_victim` now ask for unlocked reads, so that they run the statements that they always ran.

## An independent check
Tests found four ways to read without a lock, all since fixed: [operators, casts and domains](postgres-unnamed-calls.md), [a caught insert](postgres-caught-insert.md),
[a read before `TRUNCATE`](postgres-read-before-truncate.md) and [a deferred trigger](postgres-deferred-trigger.md). By reading, views, rules, row security, inheritance and partial or deferrable keys are sound.
The two older tests that now ask for unlocked reads assert what they did.
