# A wide fleet on slow machines jams

Found on 100 virtual machines. Nothing was lost. It has no test. Open.

[The runs](../one-force-on-vms.md#a-hundred-machines) show three faults:

1. **A jam outlives its cause.** A cold start, or one machine whose hosts are deposed, makes calls to keys that are only lukewarm wait for seconds. The detectors then send up to 23 messages for each transaction.
2. **A starved machine's owners wait for seconds to begin.** Two such machines of a hundred decide p99.
3. **A starved machine's hosts stayed closed for 50 s**, while all other hosts sent them retries. Retries now leave a closed host alone for a while. It did not recur in three later runs, on other machines, which proves little.

## In the simulator
Admission also takes a network that is only slow and uneven for a full one. Nothing limits this run, and yet only 12,230 of 21,749 commit within a second of its end. At `89db7f92` 15,842 did, so gathering has probably made it worse.

```sh
amalgam sim-load --no-overheads --hosts 12 --services 10 --rate 3600 --seconds 6 --round-trip-ms 16 --tail-ms 60 --hottest-rate 2 --drain 1
```

With round trips of 2 to 6 ms, both builds commit everything, with about the same latency. We have not reproduced the long waits at lukewarm keys.
