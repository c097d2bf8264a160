# Stamps, so that no handler sees a mix

**Modelled, and not in the daemon.** [The bug](bugs/handler-on-a-stale-machine-sees-a-mix.md) is open. [A patch](stamps-unfinished.patch) against `3a2010f8` has the first half of the code.

## The problem
A machine that is rolled back runs handlers and makes calls before any guardian has heard from it. Nothing of that commits, but a handler can meet one of its old values and a newer one.
A proof before every call [was too dear](bugs/handler-on-a-stale-machine-sees-a-mix.md#what-was-tried). So a host should ask for one only when values meet that could be of different times.

## The idea
A snapshot gives one host two histories, and its guardians store the entries of only one, the winner.

| word | meaning |
| --- | --- |
| value | A number that a host chooses for each entry, inside its checksum. It rises, and follows the clock only so that waits are rare |
| cover | The highest value of an entry that the host knows to be proved. The loser's never passes the last value from before the snapshot |
| stamp | Of a record: one more than the last value. So all that the winner logs is stamped above the loser's cover |
| release | A commit, an abort or a Prepare. Its stamp is the highest of its root's, its ballots' and its `needs` |
| `seen` | The highest stamp of a release that a server has got |
| `needs` | In a call, return or release: the highest `seen` behind its values |
| `valid` | In a call: the lowest cover on the part of its path that is not confirmed |

A value that is newer than the snapshot therefore comes with a number above the loser's cover. It enters a host only once `needs <= cover`, and meets a call only while `seen <= valid`, or else after a proof that the loser cannot get.

## The model
`dev/models/src/stamps` plays random transactions with nested and parallel calls, Prepare, aborts, early locks, shared locks, restarts, wrong clocks, repeated messages and one rollback. Its judge knows no stamps, and looks for a serial order that has a place for each handler's view.

**With all 26 rules, a million runs with 1,969,792 commits had no mix.** In 100,000 runs without a rollback every transaction ended. Each rule that is left out gives a mix: 22 in written stories, and four by chance.
The rules are the variants of `Rule`. The design came from an independent study, which had only reasoned about some of them. The model changed three things:

- **An audit of calls is not enough.** With only that, and a refusal of calls that the receiver has forgotten, 8 of 50,000 runs had a mix. A handler can get one history's reply, and write beside a handler that the other has called. So replies are audited too, and a call that comes back to a host on its path must still be awaited there when it is handed over.
- **A restart needs no news.** Each host logs a *ceiling* well above the stamps that its servers have seen, and a restart begins there.
- **A confirmation need only show that the winner made the call,** and not that it still waits for it.

Sparing an owner's calls to its own host the check of `valid` gave 17 mixes in 200,000 runs. The cause was not traced.
The model leaves out news, tokens, late calls, chains, failover, and restarts of hosts with work under way. It says nothing of cost.

## What the patch has
Paths are under `crates/core/src/txn`. All of it is off with the word on rollbacks, and below protocol 13.

| rules | where |
| --- | --- |
| values and the cover | `Cover` in `stamps.rs`. Only pledges have values |
| stamps and `needs` | `peer.Stamps`, in Call, Return, Prepare, Commit and Abort. A branch keeps one maximum of each, in `branch/stamps.rs` |
| calls and replies wait for their `needs` | `Deliveries::pass` and `Branch::answer` |
| `valid`, and the exemption of blank calls | a `Doubt` for each call. A confirmation is the retraction that volatile votes already use |
| a commit waits | `must_hold_commit`. The branch stays `Committed`, and tells its subordinates at once |

`a_handler_is_stopped_in_time_when_its_caller_is_rolled_back` passes with it. With the excuse `may_see_a_mix` taken out of the simulator, the first 400 seeds of `--revert --defaults` pass, and without the patch seed 10995116277797 has a mix.
That is little evidence: in 100 s of those seeds, the old code had only that one.

**The patch is not safe to use.** It breaks early locks, as step 1 says.

## What is left, in order
1. **Held commits must keep their order at a store with early locks.** Seed 72057594037927962 loses a commit with the patch, and passes without it. Most likely `Branch::progress` says `Committed` while the store has not been told, so that a taker's end passes it. The pass itself needs the stamp too: call `stamp_record` and `note_release` when `early.deliver` lets a call pass its locks on, and make that call wait as a commit does.
2. **Outcomes that come another way have no stamp.** Put it and `needs` in `Decided` and each `Part`, from which `Verdict` and the answers to fences get them, and in `Deciding`. `obey` and `commit_watched` then call `hear_stamps`. An abort that is learnt by asking has no record to take one from. Model whether the news of its death is enough, or let it count as the asker's ceiling.
3. **The ceiling.** Add a record, and keep it in the ledger, its image, a cut and a standby's import. Raise it by 10 s with the forces that happen anyway. `note_release` waits for it, and a daemon's start or an import sets `seen` to it. A server's own restart loses nothing, since the daemon keeps `seen`.
4. **A host's own past.** Beside each `HostTerm` in `rests_on`, send the digest of that host's latest ballot, and of its call that is still on the path. `accept_call` and `handle_return` stop at one that they do not know.
5. **Audits.** `deliver` and `answer` compare the calls that a server has had with those that the incoming ballots cover, and otherwise use `Audit` as `confirm` does. Calls from one caller are covered if the digest of its chain matches, which spares most parallel calls.
6. **An owner's calls to its own host** get a `Doubt` too, which a pledge confirms.
7. **Servers that share locks share `seen`.** Stores share none. Give all other servers of a host one counter.
8. **Chains.** An heir inherits `Known`, and a call for it waits behind a held commit. The patch holds no commit that has an heir. Model that, and late calls, which it lets pass.
9. **A commit that waits for a cover waits for its host's group.** `the_birth_host_keeps_redo_that_its_own_host_cannot_force` fails with the patch, since its store hears no end. Decide whether that wait may stand, and give a held commit a time limit after which its host restarts the store.
10. **Cost,** below.
11. **Tests.** Take the excuses out of `dev/sim/src/truth/views.rs` and `dev/audit/verdicts.py`. Plant a bug for each rule, and port the model's 14 stories to `tests/stories`, since the simulator seldom finds these. Roll a fleet of 0.4.0.

## What the patch costs
`amalgam sim-load --hosts 12 --rate 1500 --seconds 3`, one seed, on the simulator's clock:

| | p50 | p99 | packets for each commit |
| --- | --- | --- | --- |
| without | 8.5 ms | 22.3 ms | 41.6 |
| with | 9.7 ms | 29.3 ms | 46.3 |

That is 14% of p50, where the aim is 5%. For each commit there were 0.64 looks at a cover that fell short, 0.26 held commits and 0.15 confirmations.
The patch lacks the two things that should keep covers fresh. A host's cover rises only with its own pledges, and should also with its decisions, its forces, and its ballots once a call or an outcome names them, as in the model. And its values should jump to those that it hears of.
