---
state: fixed
---
# A successor that shared its old machine's id passed for a reboot, and a confirmed commit was lost

New.
Found by the independent check of [another fix](old-copy-beside-a-bad-disk.md).

## How it showed
Host 0 was set up again in a container of the same image, with the same paths, while the old one and guardian 3 were cut off. It opened and committed. Then guardian 1 lost its log, and a read on the old copy committed without that commit.

## The cause
A machine was known only by `/etc/machine-id`, which is part of an image. So the successor was no [replacement](old-copy-beside-a-bad-disk.md), and did not wait for guardian 3.

## The fix
A machine is known by its id, its host name and the built-in address of its first network card. [A clone that shares all three](cloned-machine-beside-a-bad-disk.md) remains.

## What it costs
The first reboot after a machine was renamed, or its first card changed, is a replacement, and so waits beside a dead guardian. So does a container that is made anew under another name.

## Tests
`a_clone_with_another_name_or_network_card_is_another_machine`, with a made-up `/sys`; no real card was changed. On real processes, in namespaces with two names, the successor now waits for guardian 3.

## An independent check
On real processes beside a dead guardian, a renamed machine whose daemon only restarted opened, and did so again after a reboot. One that was renamed and had lost its marker waited for the guardian, and said why. No network card was changed.
