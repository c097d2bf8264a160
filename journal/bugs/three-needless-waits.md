---
state: fixed
---
# Three needless waits: after a stop, for a rebuilding host, and for a hung log

Independent checks found them on real processes. Nothing was lost in any.

## A store stayed closed after all hosts had got SIGTERM
A host left as soon as its own work was done. A birth host whose guardians had left first could not force its last decisions, so its participants stopped in doubt, and needed that group at their next start.

A stopping guardian now asks its wards first (`stopping.rs`). A ward that works on lets one guardian go at once. Otherwise it answers when it has finished, and the guardian waits for a second at most.

| option | verdict |
| --- | --- |
| Wait while the ward's ledger names witnesses | No new message, but every step of a rolling restart under load would wait in full |
| Wait only for a ward that says that it is stopping | Signals arrive milliseconds apart, and two idle guardians are gone by then |
| **Ask the ward** | Chosen. It alone knows whether it can spare one more |

Story: `a_store_opens_without_its_birth_group_after_all_hosts_have_stopped_under_load`.

## A fence waited for a birth host that was copying its records
A ward with an empty disk took the lead as soon as it had the ledger. It could log no fence until it had all 300 MB of its servers' records, and its guardians would not take over from a leader that answered.

A ward that has not led since its start now campaigns only once it has those records. Until then its guardians take over when they are asked, as for a dead host.

| option | verdict |
| --- | --- |
| Let such a ward log the fence | It would write before the record that begins its run, and so spoil the count by which logs are compared |
| Let it answer after a poll, as a guardian does | A poll leaves nothing in the log. A later snapshot of that machine, in the same term, could still commit a fenced vote |
| **Leave the lead to the guardians** | Chosen. It needs no new rule for safety |

Story: `guardians_answer_a_fence_while_their_ward_copies_its_servers_records`.

## A call to a group with two hung disks lasted until its deadline
The return waited for a force. The replicas still answered, so the host counted as open, and told its caller's probes that the return would come. An owner that had abandoned the call could not commit meanwhile.

A host whose log has forced nothing for 3 s now answers those probes with a failure, and aborts its own transactions that wait for a proof.

Story: `a_call_to_a_group_with_two_hung_disks_fails_long_before_its_deadline`.
