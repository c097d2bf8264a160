# Four hundred hosts, the second try

## The questions
[The first try](four-hundred-hosts.md) jammed whenever news of deaths swamped the hosts, and always with the standard mix. The cures that followed show nothing on one machine, since 64 hosts are too few for either jam.

1. Does the fleet now outlast its slow machines, for two minutes, and does everything commit?
2. Does the standard mix hold, and if not, what is the hottest rate that does?
3. Do the faults, the waits and 1,000 hosts meet their goals once the fleet does not jam?

## The rules, fixed beforehand
The first try chose each run after seeing the last, and left out more machines as it went. This time:

- **One survey chooses the machines.** For 8 s all of them compute, force a block and exchange packets at once. The worst 16 of 416 by `harms` in `dev/series/survey.py` are left out for good. Only the nine that are to fail play in the runs with faults whatever their figures.
- **Owners try up to 101 times,** which is some 45 s, and until 10 to 20 s after the load. Before, they had 17 tries and 1 to 6 s.
- **A run has jammed, and is ended,** once it is 4.8 s of load further behind than 12 s earlier (`--jam 0.6`). Runs with faults go on to their end.
- **No run is repeated to replace a bad one.** Every run is reported.
