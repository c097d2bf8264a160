---
state: fixed
---
# Any client can read and delete a store's events

Found by an independent check.

**How it showed.** A user among `clients` ran `amalgam relay`, and the true relay got nothing.

**Cause.** The store answers those requests itself, and does not know who asks.

**Fix.** The caller's daemon lets them pass only for admins, and on the store's host for users who may hold its name. A secret would have had to be given to every store and relay.

**Cost.** A relay that runs as a mere client needs a right. The hole stays until every daemon is upgraded.

**Test.** `events_are_only_for_admins_and_for_the_stores_own_user_on_its_host`.
