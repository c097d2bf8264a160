---
state: fixed
---
# Copies of different times were served as one state

Found on real daemons.

Eight hosts were restored from directories that had been copied a few seconds apart. Transfers in between were committed on one side and gone on the other, so 1,000 crates
became 1,100, and `status` found nothing wrong. Nothing compared one host's log with another's.

Hosts now [log what they have seen of each other, and refuse to serve](../comparing-logs.md) when that is missing. The data is not repaired.

## Tests
`copies_of_different_times_are_not_served_until_the_operator_accepts_the_loss` on real daemons, and the stories in `comparison.rs`.
