---
state: fixed
---
# A snapshot could go on opening for seconds after its deadline

New in 0.4.0. Found by an independent check, with the audit's rule `deadlines_are_kept` on an overloaded machine.

**How it showed.** Snapshots with a timeout of 10 s heard `timeout` after 12 to 13 s.

**Cause.** A second transaction asks the writers' hosts. It begins after the first has waited for its turn, and had a whole timeout of its own.

**Fix.** The snapshot's deadline bounds all of the opening.

**Tests.** `test_a_snapshot_keeps_its_deadline_as_it_opens`, in Python. Rust has the same fix, but no test.
