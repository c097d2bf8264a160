# The promises under faults, after early locks

An independent check of `e345223c`, in a development build. Up to three clusters shared 28 cores, which was more than they could bear: most runs were jammed, so their times say little.
**No history had a lost commit, a mix, a stale read or a false victim.** All twelve passed `amalgam check`. The audit's rules judged them a second time.

*The setting* is `machines_are_never_rolled_back`. Runs took 30 s, with seeds from 2948501 to 2948513.

| run | attempts | commits | the audit's rules |
| --- | --- | --- | --- |
| `chaos` on 54 hosts at 1,500 a second, `--hottest-rate 5`; with the setting | 302,485; 200,112 | 42,234; 44,717 | pass |
| `bench` on those, with faults | 54,238 | 47,969 | pass |
| `chaos` on 8 hosts; with the setting | 239,267; 311,375 | 26,749; 23,381 | pass |
| `--plans --early-locks --one-hot-key`; with the setting | 272,308; 248,621 | 23,698; 22,401 | **Both fail** `only_commits_are_seen` and `nobody_yields` |
| `--birth-host 2`; with the setting | 369,347; 417,577 | 15,055; 10,123 | **The second fails** `no_false_alarm` six times |
| `bench --waits 2000 --cycles 20`: with pauses; and cool keys; with neither | 159,657; 58,257; 168,426 | 39,702; 39,731; 40,450 | pass; pass; not run |

- The audit does not understand plans. By a separate count, every writer that was seen had committed, and the hot key's sum was right. `amalgam check` left 2,341 slow decisions of the first such run unjudged.
- The six false alarms were aborts with "moving away", during a planned move of a service. The guarantees exempt only the moves of guardians. This was not traced.
- The runs with waits jammed, even without pauses. Alone on the machine, 15 s of the same seed had a p99 of 1.1 s, and all 300 cycles were broken within 0.2 s.

| the audit's scenario | |
| --- | --- |
| `fleet_power_loss_without_proofs`, `doomed_readers`, `cycles_beside_cut_links` | pass |
| `birth_hosts_lost` | **Failed** at a load average of 57: 21 locks seemed late, since their probes waited about 5 s to begin, and 1,851 honest transactions did not commit. One run of that seed on the idle machine kept every rule, but missed at least two goals: bystanders' worst p99 was 222 ms (50), and a paused host's callers had an answer after 2.1 s (1) |
| `fences_go_through_relays`, `two_bad_disks` | **Failed** on [the needless veto](bugs/late-joining-call-clashes-with-an-earlier-one.md), and on one fault that landed late |
| `storm_12_with_6_replicas` | **Failed** `faults_are_real`, probably since a kill came late |

The other scenarios were not run.
