---
state: fixed
---
# Three faults around the fence

A review suspected them from reading, and a story then showed each. None was in a release.

| fault | cause | fix | story |
| --- | --- | --- | --- |
| A healthy handler was shown a mix | A branch had voted in an old term with no lock, so the news of the new term did not stop it. It then locked a plain server's key, and the fence aborted it without news | A branch that a fence ends declares its transaction dead, if anybody relies on its locks | `a_handler_is_stopped_in_time_when_a_fence_frees_a_lock_of_the_new_term` |
| A birth host dropped a removed host's part of a fresh commit. That host could then take the commit for an abort | The release said "all parts but these", and listed those in the ledger. A decision that was not yet forced was not among them | The ledger drops a part when it forgets the transaction. The special release is gone | `a_decision_in_flight_keeps_the_part_of_a_host_that_has_been_removed` |
| While a gap was open, each commit of a plain server left 44 bytes in its birth host's ledger, and a name in its own | A host with a gap called nothing settled, and listed every ballot | All votes after the gap's term are forced. So they need no names, and can be called settled | `ledgers_do_not_grow_with_the_commits_of_other_servers_during_a_gap` |

The model has none of the three: its hosts take no calls at all during a gap, and none is ever removed.

## Options that were not taken
- **Take no calls during a gap**, as the model does. That would end the first and the third, but one dead group would then close PostgreSQL servers too, which need no fence.
- **Release a removed host's parts only up to the last forgotten one.** A long transaction has an early position and a late decision, so the race would remain.
