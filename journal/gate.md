# The gate, as built

> Two answers are no longer enough if they come from replicas that are at the gate themselves, and one replica's word no longer stops a host as
> "replaced". See [two bad disks](two-bad-disks.md).

A restored disk has valid checksums, so no replica can tell that it has forgotten a promise. So after every start a replica passes a *gate*: it
neither votes nor acknowledges until it has caught up with enough of the others. [The model](gate-model.md) shows
which rules are needed. This is about the choices between them, and about testing the code.

| option (reasoned) | |
| --- | --- |
| trust the disk, and tell operators never to restore one | one mistake loses commits in silence |
| gate only after an unclean stop | a backup of a cleanly stopped host looks clean |
| rejoin as a new member | needs a leader, and so a majority without the restarted replica: no way back from a fleet's loss of power |
| **gate every start** | a round trip and two fsyncs each time, and a fourth replica. The rare path is the common one, so it is exercised |

The incarnations are the crash vectors of Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable
Storage" (2017). They add 34 bytes to a message of a group of four.

## Simpler than planned
- **Votes are not stored.** Every start spends the vote of the highest term, so nobody would read them.
- **There are no phases.** The plan was to hear, choose, copy, and then pass, with a way back from each step. The code has one
  condition, tested every turn: two answers show a log no better than mine. A voided answer or a vanished holder just makes it
  false for longer.
- **Answers need no nonce.** One that carries my new incarnation was made after I started.

## A false "replaced"
A run that crashes at the gate may have told its incarnation to one peer only. If the next run picks a lower one and passes on the
other two, that peer later makes it stop. Agreeing on the number first would add a round to every start. We take the greater of the
stored number and the clock, and store it before anybody hears it, so that it takes a disk and a clock that both go back. The cost is
then one more restart.

## Breaking it on purpose
Each row removes one rule from the code, and runs 600 seeds of the fuzzer.

| without | seeds that fail | what fails instead |
| --- | --- | --- |
| the gate | 263 | |
| the second answer | 50 | |
| the fsync before an acknowledgement | 30 | |
| writing unapplied entries again after a snapshot | 186 | |
| voiding acknowledgements | 0 | `a_forgotten_acknowledgement_…` |
| refusing an earlier incarnation | 0 | the same |
| voiding votes | 0 | `a_forgotten_vote_…` |
| spending the vote | 0 | `a_replica_that_restarted_has_no_vote_…` |
| the silence of a half rebuilt replica | 0 | `empty_disks_do_not_vouch_…` |
| recording the applied index before a release | 0 | `a_crash_straight_after_cleaning_…` |

We had expected the fuzzer to catch all ten. Four replicas hide a single slip, because two majorities share two members; harm needs a
second fault inside a window of milliseconds. So these races are scripted, and each script was seen to fail without its rule.

Replication also hides bugs in recovery: a sound disk that is taken for damaged is rebuilt, and nothing is lost. The fourth row
failed only 14 seeds until the fuzzer began to rehearse restarts on copies of the disks.
