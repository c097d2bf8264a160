---
state: fixed
---
# A Java transaction's status stays active after its abort

Found by an independent check.

**How it showed.** `getStatus` said so 3 s after the deadline.

**Cause.** It knew only aborts that a call had met.

**Fix.** It also looks at the deadline, and at what its resources have heard.

**Cost.** Nothing.

**Tests.** `statusShowsTheDeadlineAndTheDaemonsAbort`.
