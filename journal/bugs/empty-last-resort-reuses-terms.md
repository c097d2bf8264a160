---
state: fixed
---
# A last resort from empty replicas used terms again, so that `outcome` was wrong both ways

Found by an independent check, on real processes.

## How it showed
All four disks of a group were lost for the second time, and `refound` opened it again. An aborted transaction was then called committed, and a lost commit aborted. In a restored cluster the first time was enough.

## The cause
The new term was 1,000 beyond the founder's, and so were the terms that count as given up. An empty founder is in term 1.

## The fix
Both now reach at least the cluster's first term plus the new epoch. That grows by a million with each change of the map, and `refound` makes one first.

## What it costs
Ids are longer after a last resort. The test also showed `refound` refusing just after such a start, probably since the empty replica was made anew meanwhile. It now tries once more, so a true refusal comes 3 s later.

## Tests
`last_resorts_from_empty_replicas_use_no_term_twice`.
