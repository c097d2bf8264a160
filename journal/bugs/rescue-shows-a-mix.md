---
state: fixed
---
# `rescue` served copies of different times as one state

Found by an independent check on real daemons.

Hosts 0 to 3 were copied, 20 transfers committed between hosts 1 and 6, and hosts 4 to 7 were copied. Started in place, such copies [refuse to serve](restore-shows-a-mix.md).
But a backup is often restored on other machines, and only `amalgam rescue` changes addresses. It said of each log that it had every commit, and forgot what the hosts had seen of each other.
The new cluster had 1,020 of 1,000 crates, and `status` found nothing wrong. Every rescue takes `--accept-data-loss`, so that word said nothing about this loss.

The command now compares each log that looks whole with what the other logs have seen of it. It names a log that lacks something, and writes the loss into the new ledgers of
that host and its witness. Both then refuse to serve until `fleet accept-loss`. A log that is announced as lost or as possibly incomplete is served at once, as before.

## Tests
`a_rescue_from_copies_of_different_times_serves_no_mix_until_the_operator_accepts_the_loss`.
