---
state: fixed
---
# Python lets an unjoined write pass by asyncpg, after a late import, or in a nested block

Found by an independent check of [the refusal of such writes](python-write-beside-a-transaction-commits-alone.md).

| what passed | cause | fix |
| --- | --- | --- |
| asyncpg, used directly | It had no guard | It has one, which judges a statement's words |
| A library that the work imported | Libraries were looked for only as a transaction began | An import hook guards each as it is loaded |
| psycopg in a `with` block within `transact` | The inner block did not know that it may be repeated | It inherits that |
| A checkpoint or a hand-over after a refusal that was caught | Only the end of the block looked for refusals | Both look too |

**Cost.** Every process that has a transaction now hands its scope to new threads and jobs, whether or not it runs SQL. That was not timed.

**Tests.** Those of `test_unjoined_elsewhere.py`.
