---
state: fixed
id: W5
---
# With default settings, one real cycle in twenty ended as `conflict`

W5.
Found by the independent reviews of `7223469`.

## How it showed
Owners that used `transact` locked three keys in any order. Of the cycles that had closed before anybody was aborted, 4 to 11% were reported as `conflict`, and far more through
PostgreSQL or over slow links. Promise 3 says that the abort is reported as a deadlock.

## The cause
A stuck blocker yielded once a *clearance* had found it in no cycle. But a clearance sees the past: another host could close the cycle after its last answer. It also
took a host that had been quiet for 50 ms for the end of a path.

## The fix
No clearance can be exact, so nobody yields any more, to a lock or to a quiet host. A host that is down still aborts its callers, as `failure`. Every wait starts a quick search again.
Clearances, their detours and the relays that watched those are gone. What remains is a small probe that aborts nobody, and only tells thrashing from a convoy (`deadlock/depth.rs`).

## What it costs
Locks behind a silent host are freed after `patience_ms`, and no longer after 100 ms. In `sim-load`, with 16 hosts, 2,400 a second and leases on both sides, a pause
of 1 s raised the p99 of bystanders from 38 ms to about 1 s. With no fault, with bursts, and with keys twice as hot, p99 did not rise. Two fields and one letter of the peers' protocol are gone.

## Tests
`a_cycle_ends_as_a_deadlock_however_late_it_closes`, `a_short_pause_of_a_members_host_does_not_rename_its_cycle`, and on real processes
`every_true_cycle_among_owners_that_use_transact_ends_as_a_deadlock`. The simulator's judge now accepts no `conflict` at all.
`hot_keys_recover_from_a_pause_even_if_no_owner_can_yield` shows that no jam has returned.

Six stories demanded that a blocker yield, or told when it may not. In their place `a_blocker_is_never_aborted_for_waiting_at_a_lock`, `not_even_a_blocker_gives_up_on_a_short_stall` and
`a_holder_that_has_lost_its_host_lets_go_and_the_blocker_behind_it_stays` demand that it never does, and that the locks are freed all the same.

## An independent check
In memory, 600 random rings with nested calls all ended as `deadlock` within 3 s, with up to every link cut that their calls had not used. No ring of the first reproducer ended as `conflict`, but some ended as `failure`, [for another cause](one-late-packet-broke-a-link.md). By reading, the daemon gives `conflict` only for a server's claim of a deadlock that it could not know.
