---
state: fixed
---
# A large report made all its quick searches in one turn of the event loop

New.
Found by a fuzzer.

## How it showed
The fuzzer that counts costs found a report of 2,400 claims after which one turn allocated 64 MB.

## The cause
Every suspect that was due was looked at in the same turn, and a search that needs no other host also ends in it. The budget counted questions, however long their answers.

## The fix
A turn looks at 512 suspects or begins 16 searches. A search takes no excerpts beyond 512 claims, and a long answer costs more of the budget.

## Tests
The fuzzer `waits::reports`, and `a_crowd_of_suspects_is_searched_a_few_in_each_turn`.

## An independent check
With the limit for a turn taken out, the fuzzer's usual run still passed, so the second test was added, which fails then. The limits for one search were checked by reading only. The fix let [suspects pile up](suspects-pile-up.md), which is fixed.
