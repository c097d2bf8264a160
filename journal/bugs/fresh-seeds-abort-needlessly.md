---
state: open
kind: delay
note: >
  A few simulated runs in 100,000 show it, and more in fleets of over 48 hosts. A retry is safe.
---
# A transaction can abort as `failure` after its guardians have restarted in turn, or just after a cut has healed

Found by [fresh seeds](../final-check-0.4.0.md#the-seeds). Nothing was lost.

## How it shows
| `amalgam sim --trace --seed` | the abort | what came before |
| --- | --- | --- |
| 931016420, also with `--defaults`; 931016768 with `--early-locks` | "its birth host lost the lead of its group" | Other hosts' daemons were restarted, one after another |
| 931016331 with `--plans`; 931100381 with `--defaults`; 940000205 with `--hosts 64` | "host … cannot be reached" | In the two that we read, the caller was one of over 60 hosts, and had been cut off until 1.4 and 3.5 s before |
| 940000671 with `--hosts 64` | "host 4 has restarted, and has yet to compare its log with host 46" | Not read |

## The cause
Not traced. The first row fails on `fdd6a935` too. **The others pass there, and are probably a regression** of the rule for [closed hosts](../news-storms.md), which acts above 48 hosts: of 700 seeds with 64 hosts, two fail now, and none did then.
In one trace the caller's last pings were lost in the cut, and it sent none afterwards. Only an answer clears a peer, so that one still counted as down when it was next wanted.

## Tests
Two in `dev/sim/tests/open_seeds.rs`, which are expected to fail.
