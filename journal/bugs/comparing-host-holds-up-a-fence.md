---
state: fixed
---
# A store can stay closed for seconds while a birth host that has rebooted compares its log with a third host

Found by the simulator, with seed 10995996282726.

## How it showed
One host was rolled back and cut from two others, and two hosts lost power. Over a second after those were back, a call on the fourth failed, since its store "waits for commits that its host may lack". Nothing was lost.

## The cause
The store waited for a birth host's answer to its fence. That host led its group, so no guardian took over. But it was still asking the rolled-back host in its roll call, which may take 2 s.
The trace shows its questions going down the cut link for the whole time, although two other hosts had answered, and could have passed them on.

## The fix
In each round of its wait, a roll call also asks one of the silent hosts through one that has answered. It used to take detours only after the wait, since those for all silent hosts [made commits late after a blackout](cut-link-after-a-reboot-fails-nested-calls.md).

The birth host could instead answer fences while it compares. But if its group was restored, the store would then open without a commit that the true disks still hold.

## Tests
`a_store_opens_soon_although_its_birth_host_has_no_link_to_a_third`.
