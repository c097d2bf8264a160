---
state: fixed
---
# A host that was restored from an old copy missed its loss after 16 restarts

Found by reading the manual, and then played in a test.

## How it showed
A group was restored to before a commit, and its host restarted 16 times before it met the host that had the other half. Both then served.

## The cause
A ledger kept the ends of only its last 16 runs, and took a watermark of any earlier one to be in the log.

## The fix
It keeps them all, until the next accepted loss or last resort.

The manual also said that a last commit is missed if its witness learned it from guardians. That did not happen in a test: a guardian's verdict carries the birth host's watermark.

## What it costs
About 30 bytes in each saved ledger for every start in which the host opened. A daemon of 0.2.0 still cuts the list in its own replicas.

## Tests
`a_loss_is_found_however_often_the_host_has_restarted_before_it_meets_its_witness` and `the_loss_of_a_last_commit_is_found_although_its_witness_learned_it_from_guardians`.
