---
state: fixed
---
# A full-text search in a Java transaction sees half of a commit

Found by an independent check.

**How it showed.** A reader saw an order in the store, missed its note, and committed.

**Cause.** InnoDB fills that index at the commit, so a search meets no writer's lock.

**Fix.** The pool first locks all rows of the searched table. It follows views, routines and triggers by their text, which it reads again every second, or up to every minute if that is slow.

**Cost.** A search scans its table, and keeps writers out.

**Tests.** `fullTextSearchKeepsWritersOutEvenThroughView`.
