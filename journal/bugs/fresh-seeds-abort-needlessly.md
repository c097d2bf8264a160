---
state: open
kind: delay
note: >
  A few simulated runs in 100,000 show it. A retry is safe.
---
# A transaction can abort as `failure` after its guardians have restarted in turn, or just after a cut has healed

Found by [fresh seeds](../final-check-0.4.0.md#the-seeds). Nothing was lost.

## How it shows
| `amalgam sim --trace --seed` | the abort | what came before |
| --- | --- | --- |
| 931016420, also with `--defaults`; 931016768 with `--early-locks` | "its birth host lost the lead of its group" | Other hosts' daemons were restarted, one after another |
| 931016331 with `--plans` | "host 6 cannot be reached" | The caller, one of over 60 hosts, had been cut off until 1.4 s before |

## The cause
Not traced. The first row fails on `fdd6a935` too. The second passes there, perhaps only because its messages have shifted: that try cannot yield, so the later rule for [closed hosts](../news-storms.md) should not apply to it.

## Tests
Two in `dev/sim/tests/open_seeds.rs`, which are expected to fail.
