---
state: fixed
---
# A transaction could abort as `failure` after its guardians had restarted in turn, or just after a cut had healed

Found by [fresh seeds](../final-check-0.4.0.md#the-seeds). Nothing was lost. The six seeds had three causes, and none was the rule for closed hosts that we had suspected.

| `amalgam sim --trace --seed` | the abort | the cause | the fix |
| --- | --- | --- | --- |
| 931016331 with `--plans`; 931100381 with `--defaults`; 940000205 with `--hosts 64` | "host … cannot be reached" | The caller had been cut off, and over 16 of its pings were lost. That looks like a jam, in which a ping holds up the next for 8 s. So sound peers stayed down, unasked. It needs many peers, which is why only wide fleets showed it | A ping holds up nothing once a ping that left 100 ms later has been answered within 25 ms. No queue can then hold the earlier one |
| 931016420; 931016768 with `--early-locks` | "its birth host lost the lead of its group" | Restarted guardians count again once the others have forced an entry. One of those others was far behind, on a busy disk. The ward saw no force for 500 ms, and ended its term, although that guardian was catching up | Entries that the others acknowledge count as progress too, for up to 1.5 s after the last force |
| 940000671 with `--hosts 64` | "host 4 has restarted, and has yet to compare its log with host 46" | Both were well, but the link from one to their relay was cut. A relay is changed only after 5 s | Once no more than √n hosts are left to compare with, they are asked directly too |

## What it costs
A decision may wait 1.5 s longer for a guardian that crawls, before a new term lets the restarted ones count. After a power loss a host of a wide fleet makes up to √n more links.

## Tests
`pings_that_a_cut_has_swallowed_hold_up_no_check_once_a_later_one_is_answered_at_once`, `a_guardian_that_restarts_while_another_catches_up_costs_no_term` and `in_a_wide_fleet_two_hosts_compare_although_their_relays_cannot_reach_them`. Two of the seeds are in `dev/sim/tests/open_seeds.rs`.
