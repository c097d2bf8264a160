---
state: fixed
---
# `fleet add` cannot be run again for a host that never started, once one of its guardians has restarted

New.

Found by an independent tester of the operator's commands, on real processes.

## How it showed
A host was added, its directory was lost before it had started, and a guardian restarted. A second `add` said only that the address was taken, and `replace` succeeded but made a host that never opened. Nothing is lost.

## The cause
A guardian that starts makes an empty replica, whether or not it has lost one, and its knocks make the others do so. The guardians then look as they would if the host had run, and they had all lost their disks.

## The fix
A guardian notes in such a replica whether its disk had lost nothing when that was made. A disk that is wiped makes its replicas without the note. `add` goes ahead if every guardian has the note, or no replica. Otherwise it still names the way out: `fleet remove --dead`, and `add` as a new host.

The same cause stopped all backups of a cluster with two or three replicas, and [kept such a host closed once it had lost its disk](added-host-has-one-copy.md).
A repeated `add` also took a guardian that missed one answer for a sign that the host had just started. It now waits for that answer.

## What it costs
One optional field in a replica's promises, which 0.2.0 skips. A guardian that is restored to before the host's first start has the note too, and counts as a bad disk.

## Tests
`a_host_that_never_started_can_be_added_again_after_a_guardian_has_restarted`, `a_repeated_add_waits_for_a_guardian_that_misses_an_answer`, `add_names_the_way_out_if_a_guardian_of_an_unstarted_host_has_lost_its_disk` and `a_host_that_never_started_holds_up_no_backup_after_its_few_guardians_have_restarted`.
