---
state: fixed
---
# Large replies on a slow link aborted as `failure`, with no fault

Found by an independent check.

## How it showed
Of 30 parallel reads of 1 MB at 40 Mbit/s, about half heard "the replicas of host 1 do not confirm its answer".

## The cause
The guardians' word overtook the queued reply, and had been dropped by the time that arrived. The caller then asked the host itself, which had forgotten after 3 s which entries it had named.

## The fix
A host keeps the last 65,536 entries whose messages had to queue, however old. The request for a proof passes a link's queue, as the answer does. A host that has no room for more unproved replies says `overload`.

## Tests
`a_large_reply_is_proved_however_long_it_has_queued_for_its_link`.
