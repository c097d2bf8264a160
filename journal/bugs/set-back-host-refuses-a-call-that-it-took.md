---
state: fixed
---
# A machine that was set back and then refused a call could leave an orphan that was shown a mix

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A machine was reverted to a snapshot that held an unread call, which it had since taken and passed on. If it refused the call this time, a handler on another host could see a mix for about a second.
The reverse did the same: it refused first, and after the revert took the call and passed its stale argument on.

## The cause
A refusal says that the call is over, and was the one such word that was [not pledged](processes-that-are-set-back.md). So the root called the abort final, and locks went without an era.

## The fix
The caller hears of the abort at once, and that the call is over only when that is pledged. A host that cannot force, being closed, full, hung or far behind with its log, never says so, and an era takes the place of the word.
A poll in the place of the pledge would write nothing, and so leave the second order of events unnoticed.

## What it costs
A force for a refusal, which shares an fsync with the host's other work. A refusal for a crowd starts no era, but one by a host that drains or cannot force does, if the transaction holds locks elsewhere.
In `sim-load --hosts 32 --services 3 --rate 800 --seconds 6 --fault kill@1s+5s:0,8 --drain 0`, where hosts without a majority refuse calls for 5 s, forces for each transaction went from 11.4 to 14.1, packets from 86 to 100, and p50 from 30 to 34 ms.

## Tests
`a_host_that_is_set_back_and_refuses_a_call_that_it_took_leaves_no_orphan_to_be_shown_a_mix` passes unchanged. `a_host_that_is_set_back_and_takes_a_call_that_it_refused_passes_on_nothing_stale` and
`a_refusal_for_overload_starts_no_era` are new.

## An independent check
Both orders of events fail without the fix. By reading, refusals do pile up on a host that is open while its guardians' disks hang, but only to the 64 MiB that all waiting messages may hold.
