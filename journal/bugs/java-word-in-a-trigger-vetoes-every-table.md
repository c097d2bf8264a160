---
state: fixed
---
# The word "execute" in a trigger of a cascading child table vetoes every Java transaction

Found by an independent check of [a fix](java-pool-cannot-read-functions-in-c.md), before any release had it.

**How it showed.** The proxy could delete orders, whose lines cascade. A trigger on the lines raised `cannot execute this order`. All tables of their owner were vetoed.

**Cause.** The word counted as dynamic SQL even in a comment or a message. And a cascade lent its rights to all the table's triggers, even to those that it does not fire.

**Fix.** Comments and quoted text are skipped, unless the body has a dollar quote, an escaped quote or a nested comment. A cascade leads only to the triggers, checks and defaults that its action runs. Before PostgreSQL 18 it lends nothing to an `AFTER` trigger, which runs as the statement's own role there.

**Cost.** None measured. Real dynamic SQL that a cascade runs as its table's owner still vetoes all that this owner may write.

**Test.** `cascadeLendsRightsOnlyToDynamicSqlThatItRuns`.
