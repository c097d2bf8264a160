---
state: fixed
---
# A watcher's watermark makes a healthy birth host stop serving, and abort its transactions

Found by an independent check, before watchers were released.

## How it showed
A watcher commits on the word of the root's replicas, and notes the watermark that the root's ledger will then have. In its first message to that host, and on each new link, it shows what it has seen.
If that came before the guardians' answers, the root took its own log for one that lacks a commit. It closed until it had checked, and aborted all its undecided transactions as `failure`. No answer was wrong.

## The fix
The root remembers the last watermark that it has given out in advance. One of the same run, up to that, shows no loss: the run still has those batches, and writes them again if it must.
A restored host has another run, so it is found out as before.

The test is `watchers::a_root_goes_on_serving_when_a_watcher_shows_it_a_commit_that_it_has_yet_to_count`.
