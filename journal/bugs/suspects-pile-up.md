---
state: fixed
---
# A server that reported waits faster than they were looked at could fill its daemon's memory

New.
Found by the independent check of [another fix](crowd-of-searches.md).

## How it showed
In memory, a server reported a million waits in 100 turns, and ended each in the report that began it. Nearly all of them stayed in the list of suspects, where no limit counted them, and every later quick search waited behind them.

## The cause
It came with the fix for [a crowd of searches](crowd-of-searches.md). A turn looks at 512 suspects, but could add any number.

## The fix
The list takes no new suspect once it has 131,072, which is as many as a host can have claims. A cycle that this hides from the quick searches is found by a sweep.

## Tests
`suspects_do_not_pile_up_behind_a_server_that_reports_faster_than_they_are_looked_at`.

## An independent check
By reading only: a suspect that is dropped still plans a sweep, and repeats can exceed the bound only by the searches under way. Nothing was found.
