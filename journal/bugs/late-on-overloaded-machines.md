---
state: open
kind: hang
note: >
  The causes are unknown.
---
# On overloaded machines, decisions took just over 5 s beside a hung disk, two calls through a newly added host hung for 6 to 8 s, a few locks and proofs were late, and three tries failed after a hung disk was back

Found by the audit and the lab's checker.

| what was seen | what has been looked into |
| --- | --- |
| Beside a hung disk, decisions took [just over 5 s](../promise-checks.md) | `scripts/audit --only one_disk_hangs` passed in one more run, at a load average of 90. In that scenario servers write 80 MB, so [a decision may have waited behind those](decision-waits-behind-a-servers-records.md) |
| Two calls through a newly added host [took 6 to 8 s](../changed-tests.md) | Nothing. It was seen in one run |
| Three locks on 400 hosts were freed late | [Two were replies that the root held](../one-force-on-vms.md#a-hundred-machines). The history with the third is lost |
| A lost birth host's lock was freed after 5.6 s on long links, in [one round of six](../final-check.md) | Nothing. The load average was over 70 |
| In [one audit](../final-check.md#the-audit), three tries failed after a hung disk was back, and 27 proofs of 400 were late | Each scenario then passed once on the idle machine |

## Tests
None, since none of them could be made to repeat. The simulator cannot force them either. It needs a cause to play, and no record of these runs says which process or disk stood still, or for how long.
The delays that it can play have [their own](slow-hosts-delay-their-cycles.md) [expected failures](decision-waits-behind-a-servers-records.md).
