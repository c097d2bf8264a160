---
state: fixed
---
# A seed that never came to rest was another bug's, and has no file of its own any more

Found by [a fresh seed](../final-check-0.4.0.md#the-seeds): `amalgam sim --defaults --failover --seed 931015750`. Host 2 still held a force after 14 s, and the final values were not judged.

## The cause
An independent check traced it. The service's moves had no part in it. The disk of host 2 met a quota without warning, and its log took no entry from then on. That is [a quota that is met in a rush](quota-met-in-a-rush.md), **which is still open** and has its own expected failure. With that one judge taken out, the seed passed all others.

## Tests
Since readers log a mark, the seed takes another course and passes whole. It stays as `a_fleet_comes_to_rest_after_many_moves_of_a_service`, which proves nothing about quotas.
