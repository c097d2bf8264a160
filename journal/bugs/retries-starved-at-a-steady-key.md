---
state: fixed
---
# At a key with a steady crowd, some owners ran out of patience while later ones committed

Found by an independent check.

## How it showed
120 owners took turns at one key, each for 50 ms, so a fair wait was about 7 s. Some gave up after 30 s, and were passed by hundreds that had begun over 5 s after them.

## The cause
Old retries came back after random pauses, and shared one place in the lock's queue. Chance decided who got it.

## The fix
A try that is turned away keeps its place in the lock's [line](../lines.md). The oldest gets at least one turn in four.

In the case that showed it, none of 1,121 gave up. Fresh work still passes the backlog, so one was passed by 268. [That has a limit now](fresh-work-passed-a-line-for-ever.md).

## Tests
`a_crowd_is_turned_away_once_and_then_served_oldest_first_without_a_gap` and `the_backlog_keeps_its_share_of_a_key_that_fresh_work_alone_would_fill`.
