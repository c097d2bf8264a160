---
state: fixed
---
# A slow guardian of an added host refused the operator's word

New.

Found by the simulator, in seed 2702080937 of a7cd6dcd.

## How it showed
A host was added with three replicas. One guardian was still at its first gate, and had pulled the first entries, when the other lost its disk.
Both rightly asked for the operator's word. The first then refused it, so both stayed at the gate and the group committed nothing.

## The cause
A replica that [has believed a founder](restored-founder-voids-every-word.md) refuses the word if the group has entries, since the founder's disk must then be an old one.
But these entries were the founder's own, made after it had passed its gate. The rule is older than this round's last fixes, which did not change it.

## The fix
Such a replica takes the word once the ward has answered that it is current and no founder any more. Until then it refuses as before.

## What it costs
A restored founder that has got through its own gate no longer keeps a replica that it misled from taking the word. By reading, a restart of that replica had the same effect before.

A disk that `init` made still refuses the word if it has pulled entries at its first gate, since nothing tells it from one that was restored.

## Tests
`a_slow_guardian_of_an_added_host_takes_the_operators_word`. The seed passes with the fix. `an_empty_disk_that_such_a_founder_has_misled_does_not_even_after_a_reboot` shows the refusal that stays.

## An independent check
By reading, and on real processes with three and four replicas. An added host went back to its first disk, a wiped guardian believed it, and the word was given for one host or for all. The slow guardian itself was not staged.
Nothing was found that this fix makes worse. With three replicas, a commit that only those two disks held was lost once the word was given for the wiped host, which had pulled no entry and could not reach the third. The build before this round lost it too, and that word is false.
Where the third replica had the commit, the group opened with it in six runs of seven, and in one went on waiting. Both builds wait like that if the wiped guardian starts last.
