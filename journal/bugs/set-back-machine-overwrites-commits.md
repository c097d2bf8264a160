---
state: fixed
id: G3
---
# A machine that was set back to a snapshot with its memory lost commits for good

G3.
Found by the independent reviews of `7223469`.

## How it showed
A deposit on two hosts was confirmed, and one of them was reverted while it ran. It served reads from before the deposit, and wrote on. If it was
killed before anybody heard from it, its longer log won at the gate. A guardian that was reverted went on vouching, and could apply entries that had been replaced.

## The cause
Only a start passes the gate. And Raft takes two entries of one term and index to be the same, which holds only while a leader remembers what it wrote.

## The fix
Each entry carries a checksum of the log up to there, and a replica's messages say where its log ends (`replica/group/fork.rs`).
- No follower takes a second entry for one place from one leader. A leader that sees an entry of its own term which it does not know stops, and so does a
  follower that is told of a commit beyond its log, and a ward that finds a batch of its run which it did not propose. All its replicas then count as lost disks.
- A candidate ignores votes from another branch. A ward that meets one at the gate takes the branch that two guardians vouch for.
- A snapshot used to keep the records of the entries that it replaced, by term and number, which a fork makes ambiguous. Unless a checksum proves them, they
  are now fetched again, and used only if two guardians lack them (`store/spares.rs`).

With [three replicas](set-back-with-an-odd-number-of-replicas.md) two majorities may share only the reverted machine, so it and a laggard can still commit a second branch. What a host promises without
logging it was [another bug](set-back-forgets-what-was-not-logged.md).

## What it costs
Five bytes for each entry and append, about 15 for each answer, and one CRC-32C of each batch at its ward. Speed was not measured. The fields are optional, and entries without
them are taken as before. Guardians on two branches elect nobody until their ward is back.

## Tests
All of `stories::set_back`, of which `what_a_ward_writes_after_it_was_set_back_replaces_no_commit` tries 30 orders of events. One seed in twelve of the simulator
begins with this fault. Both first reproducers, on real processes, now read the deposit on both hosts.

## An independent check
Both reproducers were run again, and read the deposit. In new stories nothing was lost by a guardian that is set back to before its own handover, or by a ward beside a lost disk while all are in reach; with the last holder silent,
[a commit was lost, until a later fix](cloned-machine-beside-a-bad-disk.md). A ward that is set back to before a reopening [commits with those that were left out](epoch-revived-without-a-census.md).
