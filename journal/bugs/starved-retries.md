---
state: fixed
id: H16
---
# Old retries starved at a key that was merely busy

H16.
Found by the independent reviews of `7223469`.

## How it showed
Four workers took turns at one key. Of 20 other owners, who needed 0.2 s of it, 18 waited for over 14 s while 1,360 younger transactions were served. Of 60, some gave up after 30 s.

## The cause
A retry that was a second old joined only an empty queue, which the workers never left. So age lowered a transaction's rank.

## The fix
Old retries share one place in every queue, however many others wait there, and by its age that one is served early. A longer line for them would have kept fresh work waiting
after a rush. The rule is the same in both SDKs.

## What it costs
Fresh work may wait for one more turn.

## Tests
`an_old_retry_gets_its_turn_at_a_key_whose_queue_is_never_empty`, in Rust and in Python. In the case that first showed it the last of the 20 now commits after 1.8 s. The last
of the 60, who need 6 s of the key, commits after 14.7 s, with 76 younger ones served meanwhile. Which of several old retries gets the place is still a matter of chance.

## An independent check
The first reproducer was run again: the last of the 20 commits after 2.3 s. Nothing else was tried.
