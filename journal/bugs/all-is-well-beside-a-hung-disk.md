---
state: fixed
id: W13
---
# `fleet show` said "All is well" beside a hung disk or a cut, and `status` called stalled groups sound

W13.
Found by the independent reviews of `7223469`.

## How it showed
The next step of a rolling restart then stopped every commit. `show` said the same while a host kept its stores closed.

## The cause
Both went by `caught_up`, which stays true once it has been reached. Polls need no disk, and an idle leader asks nothing.

## The fix
Before `show` says that all is well, it has every host write to its disk and every leader hear from each follower, which must also have stored all entries. It gives them 3 s. It also reports a full disk, and stores that wait for another log.
For `status`, a host says how long its oldest force has been under way. From 2 s on its replicas do not count, and the command exits with 1. Nor do those on a full disk count. `AmalgamDiskHangs` fires from 5 s on.

## What it costs
Each `show` costs every host one force and one poll. `Summary` has a new field.

## Tests
`show_finds_a_disk_that_hangs_even_while_all_is_idle_and_so_does_status_then` and `show_finds_two_hosts_that_do_not_reach_each_other_even_while_all_is_idle`. In both first reproducers `show --wait` now fails.

## An independent check
The first reproducers were run again, and pass. The checkup was otherwise only read.
