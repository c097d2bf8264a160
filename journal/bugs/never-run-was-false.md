---
state: fixed
id: L11
---
# `fleet replace` said that a host with data had never run, and its removal was not refused

L11.
Found by the independent reviews of `7223469`.

## How it showed
A host's guardians had all moved, and then its whole group lost power. `replace` advised removing it, `remove --dead` went ahead, and its data was out of reach when the guardians came back.

## The cause
The command knew only the rosters of replicas that answered. With none it fell back on the first guardians, who had left long before and rightly had no replica.

## The fix
Every host now tells the operator the later rosters that it knows, of any group. So `show` and every check go by the true members, even if all of them are down.
A host counts as never started only if it was added, nobody knows a later roster of its group, and all its guardians answer and have no replica.

## What it costs
A command's first question to each host is answered with every roster that has changed.

## Tests
`a_host_whose_whole_group_is_down_is_not_taken_for_one_that_never_ran`. In the first reproducer both commands now fail, and the later `replace` succeeds.

## An independent check
The first reproducer was run again, and passes. Wiped guardians and a second `add` were gone through by reading only, and nothing was found.
