---
state: open
kind: wrong answer
note: >
  Only with four replicas, on machines that show a VM generation, and if the clone has its original's machine id, name and network card.
---
# A clone that boots beside its running original can lose a commit beside a bad disk

Found in the gate's model, while [the wider bug](cloned-machine-beside-a-bad-disk.md) was fixed. It has not been shown on real processes.

## The cause
Two up-to-date replicas that show a VM generation may vouch for a third. A generation gives away a clone that was made with its memory. A clone that boots from a copied disk looks like a reboot, and its original's generation does not change.
So the clone can pass the gate unheard by the fourth replica, and commit without it. The original and that fourth can then vouch for a bad disk, although both lack the commit.

## What is left to try
Without the exception for generations, the model keeps the commit. Then a reboot beside a dead host would [wait for an operator](reboot-beside-a-dead-host-of-four.md) on those machines too.

## Tests
The model's `if_vouchers_are_trusted_a_clone_that_boots_is_safe_beside_a_bad_disk` is expected to fail.
