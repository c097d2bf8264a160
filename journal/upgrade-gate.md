# Converting a log only when the fleet can follow

## The problem
Installing a package restarts nothing, but machines reboot. One daemon that started on the new binary converted its log at once. Its peers spoke the old protocol, and
the old binary refused the new log. The host was down until the whole fleet had been upgraded, whether or not anybody had meant to do that.

## Options
| option | verdict |
| --- | --- |
| speak the old protocol too, and roll | The commit protocol changes in this release. Both would have to be kept, and tested in every mixture |
| convert only on a command | Safe, but every upgrade takes one more step, and so does a cluster on one machine |
| run the core on a disk that drops writes | It would make promises that it does not keep |
| **run only the links, until all hosts answer** | Chosen. It is a loop of its own before recovery, and the core knows nothing of it |

## Details that took thought
- **A converted peer proves nothing.** A host with an empty disk has a new log at once. Only a peer that has *opened* shows that the fleet has moved on.
- **An answer counts for 2 s.** A host that was tried on the new binary and taken back must not count for ever.
- **A waiting daemon refuses the operator's orders,** all but the excuse. It cannot store a decree, so it must not count towards the majority that a removal needs. The refusal names the missing hosts, so `fleet show` does too.
- **It reads the whole log first,** so that a log which the new build would refuse holds up the upgrade of all. Damage does not, since a start mends that.

## Versions from now on
The TLS protocol name had the version in it, so no build could offer a range without its predecessor knowing of it. The name is now fixed, and the greeting has the lowest and highest version that a daemon understands,
and the one that it sends. [Rolling upgrades](rolling-upgrades.md) build on that.

## Measured
Eight hosts on one busy machine were killed on an old build, and started on the new one, with their services running on. A transaction across two of them committed again
after 0.4 s from format 4, and 1.0 s from format 7. That is one run of each, with logs of 50 transfers.

## Logs that real builds wrote
No test had a log that an earlier build had written. We built one commit of each format, killed four of its daemons after five commits, and kept the logs for `old_formats.rs`. Formats 2 to 7 opened.
Format 1 did not, and had not since groups could change their members: its promises listed the members in a field that was dropped then. That field is read again.
Nor did that build's certificates, whose serial numbers have 20 bytes. They now count as number 0. Real daemons then upgraded a cluster from each of the seven formats.

## Under load, with each setting
`scripts/test-upgrades` runs eight daemons of a3d0c0d2 under load, and kills them with a transaction in doubt. It starts seven on the new build, checks that no file has changed, goes back, and then upgrades all with another transaction in doubt.
That passed with seven configurations, which cover every setting of the old build.

The first version of the test paused two guardians of the birth host, to hold up the decision. With the default settings no host was then in doubt, since the old build forced a record before it sent Prepare. The test now pauses a participant there.
