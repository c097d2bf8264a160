# What each independent check has found since 0.4.0

[The review of the release](review-of-0.4.0.md) found about sixteen new bugs an hour in each of the SDKs, SQL and the operator's tools. This page counts the later checks, to show whether that falls. It has not yet fallen by much.

## Searches of `ba30739e` for bugs that were not known
Each was meant to last an hour, and stopped sooner.

| part | minutes | losses | wrong answers | holes | hangs | late, or lesser |
| --- | --- | --- | --- | --- | --- | --- |
| the SDKs and connectors | 27 | 1 | 7 | | 1 | |
| the operator's tools | 38 | | 2 | 2 | | 1 |
| the core, by a record | 43 | | | | | 2 |

Eight of the first nine were in the PostgreSQL adapter. All were then fixed, except that a standby on a slow link can still have calls aborted while a service moves to it.

The record of the core had 489,931 commits under 1,291 faults, on 4 to 8 hosts at about 200 transactions a second. It included 210 rollbacks of real processes with their memory. No commit was lost, and no answer was wrong. Its checker caught all seven errors that were planted in a record.
It did not reach the promises about stalled logs, clocks, limits and speed, or other interfaces than Python's.

## Checks of the fixes
Each was made by somebody who had written none of the change, for 15 to 40 minutes. Each also read the changed tests. **Nobody has attacked the fixes that these checks made themselves.**

| the fixes to | found and fixed | left open | tests that had been weakened |
| --- | --- | --- | --- |
| PostgreSQL, and Java's pools by reading only | two kinds of hole, a lost write, several missed locks, and a regression | 2 | none |
| joined calls, flows and Python's frameworks | eight wrong results, and a regression | 6 | none |
| stores, the shell and receipts | two wrong answers, and two lesser bugs | 2 | two, both restored |
| the operator's tools | four holes, and two lesser bugs | 2, one since [its fix was taken back](bugs/first-run-repeats-ids.md) | none |
| scans, the pager and the log | four delays | | none |
| the gate of four replicas | a loss, shown only in a story | 1 | six planted bugs had gone uncaught, and are caught again |

The full test suite found [one more regression](bugs/old-poll-used-up-a-repair.md).

## The reproducers afterwards
99 cases of the review's areas, all but those on limits, ran on a debug build from just before the last three small commits. 96 were gone, and one needs PostgreSQL 17. Two stand: [threads that share a gateway's handle](bugs/gateway-threads-lose-an-update.md), and [a stale host that reaches only removed ones](bugs/stale-host-believes-removed-keys.md).
The nine on limits, and the controls, ran on earlier builds.

## Leads that nobody has traced
- `amalgam sim --seed 108088590080918759` once never came to rest, on a build in mid-change. It passed on three other builds.
- The planted bug `pull-waits-for-room` is no longer caught by its test.
- A gateway's client gets no receipt, and Rust's and Java's errors for an unknown outcome carry only the id.
- Large replies of handlers may jam a gateway that has 128 MiB of calls in flight.
- A search path that hides names of `pg_catalog` can change the adapter's own queries.
- A thief with the keys of all of a stale host's guardians need only answer first.
- A clock that steps back could rank a guardian's stale config first.
