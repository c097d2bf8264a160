# Four hundred hosts, the third try

## The questions
[The second try](four-hundred-hosts-again.md) had a p99 of 1.6 s with cool keys, and jammed when nine machines failed. The storm of news behind that jam does not show on 56 machines, and neither do ten slow machines at once.

1. With the defaults and cool keys, is p99 under 300 ms for two minutes at 60,000 a second?
2. While nine machines fail, do all transactions commit, are stranded locks free in 0.5 s, and is all decided in 5?
3. If time is left: does the standard mix spare the cool keys, and what does the word on rollbacks give?

## The rules, fixed beforehand
One survey leaves out the worst 12 of 412 machines. The nine that are to fail play in that run whatever their figures. Owners try up to 101 times. The runs come in the order of the questions, none is repeated, and every one is reported.

## The answers
**The target for p99 is still missed: it was 1.7 s.** For 70 s it was about 130 ms in a typical second. Then two busy hosts could no longer keep up, and the harm spread.
**Nine failures no longer jam the fleet,** but that run could not be checked. The third question was not reached.

## What happened to the rules
We could not keep them. The network between these machines lost links, and the benchmark does not begin unless every host reaches every other.

| attempt | |
| --- | --- |
| first | Two machines stopped answering during the bare pattern, so the run with cool keys did not begin |
| second, without those | Eleven others lost links, from the bare pattern on. It did not begin either |
| third, without those too | **384 machines,** at 156.25 a second each, which is still 60,000. The run with cool keys is below |
| the run with faults | One machine never lined up, and the faults struck an idle fleet. We began again without it, and that run is below |

So 28 of 412 machines were left out, and half of those after we had seen them misbehave. That favours these runs over the second try's. No run that began was repeated.

## Method
A guided build of `abba6cbd`, with a profile that was trained on `b5de5a20`. Each virtual machine has three cores and one host, with 30 services, six replicas, TLS and real fsync. The seeds are 27001 and 27002.

```sh
scripts/series INDEX MACHINES DIRECTORY --hosts-each 1 --players 384 --rate-each 156.25 --leave-out BAD --warm-up 3 --drain 15 \
    'cool: amalgam --retries 100 --hottest-rate 5 --seconds 120'
```

## Cool keys, for two minutes
The checker passed it, and left 1,148 long waits unjudged. Times are in ms.

| | the second try | now | goal |
| --- | --- | --- | --- |
| p50; p99 | 39; 1,646 | 28; **1,703** | p99 of 300 |
| committed | all | all but **7** of 7,376,927 | |
| depositions; deaths | 44; 33,817 | 9; 3,188 | |
| segments for a transaction | 51 | 35 | |
| CPU withheld: mean; worst machine | 9 to 13%; 49 to 70% | 8%; 52% | |

| ten seconds from | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 of the median second | 128 | 116 | 111 | 91 | 127 | 438 | 182 | 1,357 | 2,319 | 3,110 | 5,591 | 3,244 |
| host 45: CPU withheld, % | 18 | 19 | 20 | 10 | 24 | 41 | 44 | 49 | 42 | 47 | 30 | 41 |
| its loop runs or is in line, % | 64 | 67 | 64 | 68 | 68 | 68 | 74 | 84 | 89 | 87 | 90 | 89 |
| host 329: CPU withheld, % | 32 | 42 | 42 | 29 | 29 | 21 | 19 | 9 | 34 | 56 | 55 | 55 |
| the median loop runs, % | 35 | 36 | 36 | 36 | 36 | 37 | 36 | 38 | 39 | 40 | 43 | 40 |

## Where the time goes
The limit is the bare pattern, in the two attempts before this run. Its p50 was 7.5 and 8.8. Machines without links lost 1.8 and 0.9% of its transactions, so only the second has a p99.

| | the limit | now |
| --- | --- | --- |
| p50 | 8.8 | 27.6 (3.1 times) |
| p99 | 69 | 1,703 (25 times) |
| CPU for a transaction, all machines together | 4.1 | 9.0 (2.2 times) |

| phase | typical | slowest 1% | mean of the median birth machine | 90% | the last |
| --- | --- | --- | --- | --- | --- |
| the owner starts late | 0.2 | 2.7 | 0.2 | 0.4 | 4.0 |
| earlier tries | 0 | 2,994 | 10 | 15 | 2,518 |
| waiting to begin | 0.5 | 2,029 | 19 | 24 | 1,144 |
| waiting for locks | 0.7 | 538 | 21 | 24 | 47 |
| calls | 19 | 173 | 22 | 27 | 175 |
| commit | 6.7 | 48 | 6.4 | 9.2 | 75 |
| in all | 28 | 5,785 | 79 | 93 | 3,963 |

| in percent of one core, of three | the median machine | 90% | host 45 |
| --- | --- | --- | --- |
| computing: the daemon's loop | 37 | 47 | 43 |
| computing: services and owners | 11 | 24 | 26 |
| sending: the tunnel's two processes | 60 | 76 | 71 |
| kernel threads, for the tunnel and the disk | 33 | 36 | 25 |
| withheld by the hypervisor | 16 | 60 | 97 |
| idle | 143 | 162 | 64 |
| the loop is in line for a core | 14 | 24 | 33 |
| an fsync takes, ms | 1.1 | 2.4 | 5.8 |

Of the slowest 1%, 33% touched a slow host in one try, 30% were retried, 19% waited for others' locks, and 19% did none of these.
**The last machines were slower and had more work.** Hosts 45 and 329 are among the quarter with the most. Their owners had a p99 of 43 and 28 s, and they began 74 of the 77 cutoffs.

## While nine machines fail
Four lost power for 3 s at about second 6, four were cut off for 4 s at second 16, and one came back empty at second 27. The load lasted for 38 s.
One more machine never got its links to the four back, and did not hand in its history. **So the checker did not run, and we have no figure for stranded locks or late decisions.** These figures are counted from the other 378 histories.

| | the second try | now |
| --- | --- | --- |
| committed | 96.9%: it jammed | all but 103 of 2,277,276 |
| p50; p99 | 175; never | 26; 2,220 |
| deaths | 101,108 | 875 |
| MB a second from a machine | 1.5, rising to 18 | 1.5 on average |
| p50; p90 of the worst second | | 32; 139 |

p99 includes those who needed a failed host. It was back under 250 ms seven seconds after the power loss, and six after the last fault. All 103 were due after the cut began, so they probably needed the missing links.

## What stands in the way
1. **A busy host that loses 40% of its CPU still cannot keep up,** and one host in 384 is in over 1% of all transactions if it is a busy one. The tunnel and its kernel threads cost two and a half times what our loop does, so only fewer packets would help much. The code alone [has little to give](cpu-on-real-machines.md).
2. **The harm spreads.** In the histories of ten birth machines, the 97% who touched neither of those hosts still had a p99 of 1.1 s. Transactions with only the coolest keys had 495 ms.
   We did not find the path. Locks are one candidate. Another is the cleaning of logs, which moved 26 records for each transaction, and which no run of 10 s reaches. We did not record when it began. [It is an open bug](bugs/one-full-host-slows-a-wide-fleet.md).
3. **We had judged every change in runs of 10 s.** A host that is just past its capacity needs longer to show it, as [30 s on one machine](slow-hosts.md) had hinted.

## For the next try
Starting the machines took 4.5 minutes, and the attempts that did not begin took 9 more. First make the benchmark begin, end and check without a machine that has lost links, and let the survey find those.
