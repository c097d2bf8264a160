# `fleet add` cannot be run again for a host that never started, once one of its guardians has restarted

New. Open.

Found by an independent tester of the operator's commands, on real processes.

## How it showed
A host was added, its directory was lost before it had started, and a guardian restarted. A second `add` said only that the address was taken, and `replace` succeeded but made a host that never opened. Nothing is lost.

## The cause
A guardian that starts makes an empty replica, whether or not it has lost one, and its knocks make the others do so. The guardians then look as they would if the host had run, and they had all lost their disks.

## The fix
A second `add` would then found anew a log whose only copy is on the host, so it must refuse. Both commands now do, and name the way out: `fleet remove --dead`, and `add` as a new host. That costs one id.
To tell the two apart, a guardian would have to keep on its disk that it had no replica while it was current. That changes the format, and was not built. It would not help after a reboot.

## Tests
`a_host_that_never_started_can_be_added_again_after_a_guardian_has_restarted` is expected to fail. `until_then_the_commands_name_the_way_out_and_it_works` passes.
