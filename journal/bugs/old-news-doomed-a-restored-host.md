---
state: fixed
---
# A host whose log had gone back could commit nothing, because others remembered a later term

New.
Found by reading, before the rebuilt commit was released.

## The cause
News says that a host's earlier terms are closed, and never takes that back. `fleet accept-loss` and `fleet refound` skip 1,000 terms from wherever the log is.
That is not enough after the same backup is restored twice, or when a log is founded anew from an empty replica after a rescue, which had skipped 100,000.

## The fix
A host that finds its own next id dead in the news asks its guardians to confirm it. If they do, it is no deposed leader, so its log has gone back, and it skips beyond the term in the news.
The commands could have asked all hosts for their news instead, but would miss those that are down.

A rescue had a second fault of this kind. Its ledgers could know of a host that the rescued map lacks, and then no fence could end. It now drops what they know of such hosts.

## Tests
`hosts_serve_after_the_same_copies_were_restored_twice`, `a_log_that_is_founded_anew_from_nothing_after_a_rescue_takes_transactions` and `stores_open_after_a_rescue_from_directories_whose_map_lacks_a_host`.
