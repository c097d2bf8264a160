---
state: fixed
---
# A rotation that reached only a cut-off machine voided the certificate of its later replacement

New.

Found by an independent tester of operations, on real processes.

## How it showed
A host and a second operator were cut off, who ran `rotate --authority`, or `rotate` twice. The first operator then replaced that host. When the cut healed, the new machine's certificate was void and the old one's valid, and both stopped. Nothing was lost.

## The cause
The highest serial number wins, and both commands drew theirs from the number of decrees in their own map. So a rotation lost to a replacement only if its side had made no more decrees than the other.

## The fix
A rotation takes the number just above each host's own. A replacement's is still drawn from the map, and is over two billion above any that went with an earlier one.

At first all hosts got one number, above the highest of theirs. An independent check showed on real processes that the rotation then still won, if it also covered a host that was added or replaced on its own side of the cut.

## What it costs
Nothing.

## Tests
`rotations_that_reached_only_the_old_machine_do_not_void_its_replacement`, and `a_rotation_gives_no_host_the_high_number_of_one_that_was_added` for that case.

## An independent check
On real processes. Both of the first cases now leave the new machine running with its commit, and stop the old one.
The first form of the fix left a case. The cut-off operator rotated, replaced another host, and rotated again. After the cut both machines of the first host stopped, in three runs of three, and not without that other replacement.
With a number for each host that case passed in three runs of three, and twenty rotations under calls of 900 kB broke no link and aborted nothing.

Another tester saw that on real processes. Three operators also made about 270 rotations at once, a third of them killed midway, beside an added host, a replaced one, six crashes and a removal. No host stopped, and all 959 commits gave the right replies.
