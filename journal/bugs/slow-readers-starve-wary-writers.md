---
state: fixed
---
# In a jam, slow readers kept all writers from a lock whose oldest in line had given up

Found by an independent check of [the rule on stuck holders](../stuck-holders.md), before its release.

Overlapping readers that each hold a lock for over 50 ms keep it stuck, so its line invited no wary try. The way out was that the oldest may wait when it asks again by itself.
But only an invitation frees the place of an owner that has died or given up. Behind such a place nobody was the oldest. Writers stood in line until one of them could yield no more, which in `transact` takes 15 s.

A line that has stood still for 2.5 s now invites to an empty queue in spite of stuck holders. Shorter stalls are as before.
The test is `slow_readers_do_not_starve_wary_writers_although_the_oldest_in_line_have_given_up`.
