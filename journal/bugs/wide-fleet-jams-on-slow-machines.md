# A wide fleet on slow machines jams

Found on 100 virtual machines. Nothing was lost. It has no test. Open.

[The runs](../one-force-on-vms.md#a-hundred-machines) show three faults:

1. **A jam outlives its cause.** A cold start, or one machine whose hosts are deposed, makes calls to keys that are only lukewarm wait for seconds. The detectors then send up to 23 messages for each transaction.
2. **A starved machine's owners wait for seconds to begin.** Two such machines of a hundred decide p99.
3. **A starved machine's hosts stayed closed for 50 s**, while all other hosts sent them retries. Retries now leave a closed host alone for a while. It did not recur in three later runs, on other machines, which proves little.
