---
state: fixed
---
# A host on a thin link got the same data again and again, and stayed closed

Found by independent checks.

## How it showed
| trigger | before | now |
| --- | --- | --- |
| A restart on 20 Mbit/s, lacking 70 MB | closed for as long as it was watched | stays open, and receives 68 to 72 MB |
| A restart on 15 Mbit/s, with ledgers of over 1 MB | no copy ever arrived | caught up within 12 s |
| A steady load of 39 Mbit/s on a link of 100, and one round of checkpoints | closed for good, with 1.8 GB received for 100 MB | stays open, and is level after 20 s |
| A power loss just after 750 commits, on 20 Mbit/s | its store opened after 16 to 42 s, and 38 MB came for 2.3 | 1 s, and 2 MB |
| A planned move of 5 MB to a standby on 20 Mbit/s | 31 s, 77 MB sent for 25, and up to five depositions | 12 s, 33 MB, and none |

## The cause
Slow was taken for lost, in seven places. Each repeat made the link slower.

- The pull of a log, the backfill of records, the answer to a fence and a standby's download asked again after a fixed time, for pages of 512 KiB, and in every group at once. A pull gave up after 0.7 s, and began again at its first byte.
- A leader that had not heard a follower for 200 ms sent all unacknowledged entries again.
- It also sent a whole append again for each answer to a poll, even for polls that had left before the last such append.
- A poll that came back by a detour first showed a "cut" link, and every append then went both ways.

## The fix
[One pager](../one-pager.md) sizes and times the pages of all four copiers. A leader sends entries again only after a broken link, or when the follower turns out to lack them. A direct answer ends a detour.

## What it costs
- Requests and pages have a few optional fields more, and a poll has two bytes more. 0.4.0 ignores them. It sends full pages, and its own repeats are as they were.
- A copy starts with small pages, so it takes up to five round trips more. A fence takes one more if a group holds over 16 KiB for it.
- Entries that were lost on a link that did not break come one round trip later.
- A link that is cut within 30 s of a needless detour gets its detour after 1.2 s, and not after 0.2 s.

## Tests
`crates/core/tests/replicas/thin_links.rs` checks that a host catches up with at most 1.2 times what it lacked. `crates/replica/src/pager.rs` has the tests of sizes and waits.
`a_fence_whose_answer_is_slow_does_not_get_it_again_and_again` and `a_standby_on_a_thin_link_gets_each_record_about_once` are for the other two copiers.
