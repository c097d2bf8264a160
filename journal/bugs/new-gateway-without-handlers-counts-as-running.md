---
state: fixed
---
# A new gateway's service counted as running although no handler had ever come

Found by an independent check that followed the manual, before the release.

`amalgam services` showed the store of a new gateway as `running` for over a minute, and exited with 0. Silence counted only after a first poll or call, since a service that only takes tokens is never polled.

Now it counts from the gateway's start, and a first `/v1/join` shows that the service needs no poller. The price is that such a service is missed until its first token comes.

`a_store_whose_handlers_have_gone_or_have_never_come_is_missed_until_one_shows` tests it.
