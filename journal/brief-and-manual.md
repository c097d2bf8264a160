# Where the manual grants less than the brief, or contradicted itself

An independent reading of `f5844a5e` found 35 conditions that the brief does not grant (N), and 31 contradictions (Z).
This is the state of each. It comes from reading the manual, the code and the bugs' files. No case was played again for it.

## The conditions
**Kept** means that the product now keeps the brief. **Cannot** means that no design could, or none without breaking another promise. **Open** means a [known issue](../docs/known-issues.md). **By design** means that another design could keep it, and we chose this one.
Each "cannot" that has a bug's file is also a known issue.

| | the condition | state |
| --- | --- | --- |
| N1 | Three bad disks lose a commit | [Cannot](bugs/three-bad-disks-across-reboots.md) for restored images. Open for restored files |
| N2 | A clone or rollback counts as two bad disks | Kept if [the hypervisor shows a generation](bugs/hypervisor-generation-was-ignored.md). Otherwise [cannot](bugs/cloned-machine-beside-a-bad-disk.md). [Open](bugs/set-back-with-an-odd-number-of-replicas.md) with three replicas or one |
| N3 | Only one old disk after a move | Kept if a host in reach knows of the move. Otherwise [as N1](bugs/old-disks-undo-a-move.md) |
| N4 | Backups of a smaller fleet serve old state | [As N1](bugs/epoch-revived-without-a-census.md). A single replica has nobody to catch up from |
| N5 | Copies of different times | [Kept](bugs/copies-of-different-times-serve-halves.md): nobody reads half a transaction. A loss that no host in reach has seen [cannot](bugs/old-copies-without-a-witness.md) be noticed |
| N6 | An added host or a new member has too few copies | Kept for [the first](bugs/added-host-has-one-copy.md). [The second](bugs/newcomer-without-its-copy.md) is open: it stalls, and gives no wrong answer |
| N7 | Safety rests on the operator's word | A false word [cannot](bugs/false-word-loses-commits.md) always be noticed, and the last resort cannot bring back what no disk holds. Kept: a lost commit is [called unknown](bugs/lost-commit-is-called-aborted.md) |
| N8 | Databases' disks are not protected | By design: the log has no redo for them. A loss is noticed in PostgreSQL and MariaDB, but for [a refilled table](bugs/postgres-refilled-table-goes-unnoticed.md), [also in Java](bugs/java-refilled-table-goes-unnoticed.md). In an unknown resource it [cannot](bugs/java-enlisted-resource-is-not-watched.md) be |
| N9 | Several stolen keys fool a stale host | [Cannot](bugs/stale-host-believes-removed-keys.md), though a forged roster no longer stops it |
| N10 | A commit whose owner heard `unknown` | [Cannot](#unknown-outcomes) |
| N11 | A reader's commit is later called aborted | [Kept](bugs/reverted-reader-hears-two-answers.md) through rollbacks and a host's death. [Open](bugs/power-loss-erases-a-readers-commit.md) after a power loss in the next second |
| N12 | A rollback repeats work, or an id | Work: [cannot](#repeated-work). Ids: [open](bugs/rollback-repeats-an-id.md) |
| N13 | Handlers may see a mix | Kept on old copies and [after a failover](bugs/former-host-shows-a-handler-old-values.md), where the state may be old but is whole, and never commits. [Open](bugs/handler-on-a-stale-machine-sees-a-mix.md) after a rollback |
| N14 | An owner without its lock misses a commit; an outdated veto | The first is [open](bugs/lost-lock-hides-an-earlier-commit.md). A veto [rests on no mix](bugs/veto-rests-on-a-mix.md), and no answer can stay true once its locks are gone |
| N15 | Locks vanish before their server says so | Kept in [PostgreSQL](bugs/postgres-ended-session-shows-a-mix.md) and [Java's pools](bugs/java-aborted-transaction-sees-a-mix.md). For a connection that a program enlists, [cannot](#what-amalgam-is-not-shown) |
| N16 | Unlocked reads see a mix | Kept for [the catalog](bugs/postgres-catalog-is-not-locked.md) and [large objects](bugs/postgres-large-objects-are-not-locked.md). [Open](bugs/postgres-unlocked-read-sees-half-a-commit.md) for reads that a user leaves unlocked, and for sessions that bypass Amalgam |
| N17 | One-phase servers get no promise | [Cannot](#what-amalgam-is-not-shown). They do [hear the true outcome](bugs/one-phase-server-hears-aborted-for-a-commit.md) |
| N18 | Clients must count answers, or send digests | Kept for [`carry`](bugs/plain-carry-misses-a-rollback.md) and [the proxy](bugs/postgres-digest-is-optional.md). The gateway [cannot](bugs/gateway-client-outlives-a-rollback.md) do without the count: after a rollback only its client knows what was answered |
| N19 | A majority in reach may still stall | Open, with [six replicas](bugs/reboot-beside-two-dead-hosts.md), with [four](bugs/power-loss-with-a-host-down.md), and [beside half a fleet](bugs/whole-group-waits-for-the-fleet.md). A rebooted disk looks like a restored one, and data comes first |
| N20 | Five replicas need four | [Cannot](bugs/three-of-five-replicas-wait.md) |
| N21 | When the 5 s begin | [Cannot](#times) begin earlier |
| N22 | The times assume quick hosts | [Cannot](#times). A server that outruns the disks is [open](bugs/decision-waits-behind-a-servers-records.md) |
| N23 | Late decisions under load | Open, [after a power loss](bugs/late-locks-after-a-blackout-of-six.md) and beside a hung disk |
| N24 | A store is prepared from its first reply | [Open](bugs/locks-outlast-their-birth-group.md), and the price of [one force](one-force.md) |
| N25 | One dead group closes all stores | [Open](bugs/one-dead-group-closes-all-stores.md), and the same price |
| N26 | Cycles need servers that answer in time | [Cannot](#times) |
| N27 | Something else may end a cycle | A deadline or fault that comes first must keep its own label, as the brief demands. `overload` in very large knots is [open](bugs/knots-on-starved-hosts.md) |
| N28 | Late cycles | Open: [a burst](bugs/cycles-in-a-rush.md), [a narrow network](bugs/herd-jams-a-narrow-network.md), [a slow host](bugs/slow-hosts-delay-their-cycles.md), [starved hosts](bugs/knots-on-starved-hosts.md), [hostile servers](bugs/liars-of-many-users-can-shield-a-cycle.md) |
| N29 | Databases hide waits | Kept for [outside sessions](bugs/postgres-cycle-through-an-outsider.md) and [Java on PostgreSQL](bugs/java-waits-in-postgres-are-not-seen.md). Open for [some sharers](bugs/postgres-sharer-of-an-unknown-row.md) and [enlisted connections](bugs/java-waits-outside-the-pools-are-not-seen.md). [Some of MariaDB's cycles](bugs/java-waits-that-mariadb-hides.md) end as `conflict` |
| N30 | Waits that nobody reports | [Cannot](bugs/unreported-wait-hides-a-cycle.md) |
| N31 | A victim's cycle may have broken since | Kept: the brief asks that a real cycle *contained* it. More [cannot](#a-cycle-that-has-just-broken) be had |
| N32 | Aborts without a cycle | Kept in that none is called a deadlock. The aborts are open, at hot keys and [on silent hosts](bugs/full-network-makes-a-host-count-as-down.md) |
| N33 | 400 hosts miss their aim | Open. [The jam](bugs/wide-fleet-jams-on-slow-machines.md) is fixed in the simulator, but they have not run again, and faults at that size are untried |
| N34 | A host knows more than its neighbours in the tree | [By design](#beyond-the-tree) |
| N35 | One host gathers waits | By design, and only as a fallback. [A sweep](sweeps.md) broke knots of 20,000 waits within 0.5 s of simulated time. For late ones, see N28 |

### Unknown outcomes
The decision must be safe before the owner is told, so a crash can come between the two. The owner then holds the same bits as after a crash just before the decision.
To undo the commit would be as wrong: the others cannot tell a lost answer from one that arrived just before the crash. So the owner is told nothing false, and asks again. `outcome_retention_s` bounds for how long, since storage is finite.

### Repeated work
An owner is rolled back to before it took an order, and takes it again. To every other host that looks just like a second order with the same contents, which must commit. Only a key that the application chooses tells them apart.

### What Amalgam is not shown
A one-phase server casts no vote, so it cannot stop a commit whose work it has lost. The brief lets servers choose that style.
Likewise, the daemon sees no data and takes no locks. A server that shows unlocked data sends the same messages as one that locks.
The results of an enlisted connection go from its driver straight to the program, so Amalgam can only refuse the commit.

### Times
Before an owner asks to commit, the only possible decision is an abort. To count from the beginning would thus forbid all work of over 5 s.
A decision needs a round trip and a force, and a victim needs its servers' word that the waits still stand. If those take longer than the limit, the only way to be in time is to guess. The manual's figures are this design's, and another might bear slower hosts.

### A cycle that has just broken
A member's host can crash just after its last message to the victim's host. That host then holds the same bits as if the cycle still stood, in which case it must abort the victim. More rounds only move that instant. [Confirmation](deadlock-victims.md) rules out every cycle that broke before it.

### Beyond the tree
Calls form the brief's tree. But a participant must learn the outcome when its superior is dead, so it has to know the birth host's replicas. The other shortcuts are choices: guardians' direct answers and fences belong to [the commit in one force](one-force.md), and Prepare skips levels so that [deep chains](bugs/deep-chains-outlast-the-vote.md) vote in time.

## The contradictions
| | what was wrong | settled by |
| --- | --- | --- |
| Z1 | Which stores may have standbys | the page and the error |
| Z2, Z3 | The examples of `restore` and `rescue` failed with six replicas | [the code](bugs/manuals-restore-fails-with-six-replicas.md) |
| Z4 | A clock's jump repeated a request | [the code](bugs/clock-jump-repeats-an-order.md) |
| Z5 | Python called a committed checkpoint aborted | [the code](bugs/aborted-checkpoint-has-committed.md). Rust still says `Unknown`, and each page says its own |
| Z6 | Checkpoints under Python's `transact` | the code, which refuses them |
| Z7 | One prefix could not be sent | [the code](bugs/some-requests-cannot-be-sent.md) |
| Z8 | Limits had no range | [the code](bugs/limit-of-zero-stops-the-host.md). An error gives the range |
| Z9 | One user could fill a small host | [the code](bugs/one-user-fills-a-small-host.md) |
| Z10, Z11, Z12 | Three fixed limits; the order at a lock; when an added host opens | the pages, which now match the constants and `has_heard_enough` |
| Z13 | Owners may see a mix in Java and PostgreSQL | as N15 and N16 |
| Z14 | Old disks after a move | as N3 |
| Z15 | A loss with only one restored disk | [the code](bugs/reused-founder-hides-lost-disks-of-six.md) |
| Z16, Z19, Z20, Z29 | Lost disks; `failure` in a move; a full daemon's waiters; a write without room | the guarantees, which [now promise less in words](changed-tests.md#sentences-of-the-guarantees-that-were-corrected) |
| Z17 | Which groups a clone can harm | The guarantees give one bound for four and six. The known issue names the only groups in which a loss was shown |
| Z18 | `transact` after a rollback | the guarantees. See [repeated work](#repeated-work) |
| Z21 | 2.3 s or 100 ms | The first is for servers, and the second for daemons. The page says so |
| Z22 | When a replacement opens | `hosts.md`, which now refers to the guarantees |
| Z23, Z24 | Streamed bodies; a lost `transact` or `checkpoint` | the pages |
| Z25 | Which servers use plain two-phase commit | `commit.md` |
| Z26, Z27 | Figures for four replicas | the table of differences in `promises.md`. The changelog's entry for 0.2.0 still gives those for four |
| Z28 | Ten minutes or twenty | all four pages |
| Z30, Z31 | Two known issues were missing, and one was unclear | the README |
