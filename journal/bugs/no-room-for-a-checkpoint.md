---
state: open
id: H3
kind: full disk
note: >
  If large servers that share guardians begin checkpoints at once, their writes may be refused until the disks have more room. A server that shares small disks with other writers can fill them.
---
# A checkpoint that does not fit on the disks is never given up

H3.
Found while H3, which an independent review had reported, was being fixed and checked.

## How it showed
If large servers on several hosts that share guardians begin checkpoints at once, those may stop half written, and the servers' writes are then refused until the disks have more room.
A server can still fill the disks, and their hosts then refuse all work, if it shares small disks with other writers, or restarts again and again. Nothing is lost.

## The cause
The old records are live until the new checkpoint is complete, and a log takes its records in order. A ward does not know what other wards have begun.

## The fix
[Redo leaves room](redo-filled-the-disk.md) for a checkpoint where that is possible, and otherwise [is refused in time](large-server-filled-the-disk.md). A checkpoint that does not fit [stops only its server](checkpoint-stalled-its-hosts.md),
and [a small guardian catches up](full-guardian-never-heard-the-tail.md). Limits in `limits.log_mib` that add up to less than the smallest disk avoid the rest.

A server that waits for no force used to fill the disks by itself. The daemon now keeps its next record, and reads no more from it, while that does not fit beside those on their way. It is then not heard at all until there is room. If it hangs up meanwhile, those records are dropped.

Left to try: wards that tell their guardians what their checkpoints still need, and giving up a checkpoint. That needs the server's word that its forced chunks may go, and a record that drops them.

## Tests
`a_server_that_waits_for_no_force_cannot_fill_the_disk` shows what is fixed.
`a_checkpoint_that_does_not_fit_beside_the_last_one_stalls_nobody` is expected to fail. Its ward writes all of a checkpoint before one force.
On real processes, the audit's `small_disks_on_all_guardians` meets a store whose two checkpoints do not fit, and whose writes are then refused.
[Three causes of hosts that stayed full at rest](small-disks-stayed-full-at-rest.md) are fixed.
