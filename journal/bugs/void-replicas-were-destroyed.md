---
state: fixed
id: L6
---
# A replica that was left out, or overruled, destroyed its copy without a word

L6.
Found while L6, which an independent review had reported, was being fixed and checked.

## How it showed
A log was reopened from a survivor that had lost its last page. The two members that held every commit came back, dropped their replicas, and all four called those
transactions aborted. The last resort erased the other survivors in the same way. After three bad disks, the one sound replica was overwritten, or stayed at the gate, or
went on saying "committed" beside three that said "aborted".

## The cause
A roster was taken as proof that its members hold everything, and a better log as proof that it holds all commits. Neither was compared with what it replaced.

## The fix
A void replica is set aside: it stays in the log under another name (`replica/aside.rs`). The roster of a reopening or a last resort says where the log then ended, and
whether its founder lacked records. A copy that holds no more goes once the new replica has caught up. Any other is logged as an error, shows in `status` and `fleet show`,
raises `AmalgamCommitsMayBeLost`, and stays until `fleet discard`. Pulls and appends now compare committed entries, and a snapshot must extend the ledger that it replaces.

A replica is still dropped at once after a handover, or after a reopening that had all of its log, since other disks are then known to hold every record. An entry that a replica holds
but does not know to be committed is still replaced by a later leader's, as Raft requires.

## What it costs
The copy's room on the disk. If a reopening rested on the operator's word, a missing ward's last write may raise the alert although nobody was told of it: no replica can tell.
No command puts a copy back into service; `log dump` reads it. Rosters, promises and frames have new fields.

## Tests
`a_member_that_returns_with_more_than_the_survivors_had_keeps_it_until_it_is_discarded`, `a_void_replica_is_kept_until_it_is_rebuilt_and_no_longer`,
`the_last_resort_from_a_replica_that_lacks_records_destroys_no_other` and `the_one_replica_that_has_what_three_old_disks_lost_says_so_and_keeps_it`. The simulator's bound on
a disk's size now counts such copies as live.

## An independent check
On eight real daemons a log was reopened from a restored ward, on a false word. The two members that returned kept their copies, one of them across a restart, and `status`, `fleet show` and `log verify` named them. `fleet discard`
refused without its option and on a host with no copy, and otherwise ended the alert, which a reboot did not bring back.
