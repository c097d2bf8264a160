# What a host lets out, and could contradict after it is set back

> **Replaced** by [the commit with one force](one-force.md), which proves returns from memory in place of forcing a pledge before each message.

A machine that is reverted with its memory lives two histories. [Pledges](bugs/set-back-forgets-what-was-not-logged.md) were first added one message at a time, and each check found another that needed one.
So this goes through every message and notice, with the defaults. Three questions decide each: may the second history do otherwise, does anybody outside the machine rely on the first, and may the second *omit* what the first has sent?
Whoever adds a message should add its row.

| what leaves | why it is safe |
| --- | --- |
| `Call`, `Return`, `Prepare`, `Voted`, `Vouched`, `Brief`, `Briefed` | pledged |
| the word that a call is over, also in a refusal, and that an abort is final | pledged, or else never given, and an era begins |
| a call that is not sent after all | it [is sent](bugs/set-back-host-drops-a-call-that-had-left.md), unless an era has begun |
| any other `Abort`, `Objection`, `Dishonoured`, and answers to `Probe` | they only abort a branch that has not voted. One that has asks the birth group |
| `Commit`, `Heard`, `Finish`, `Verdicts`, `Known`, `Finished` | they follow a forced decision or a pledged abort. "Undecided" binds nobody |
| `Dismiss`, and `End` for a reader | they follow a pledged `Prepare`, after which no lock is taken |
| `Stored`, and the replicas' votes and acknowledgements | two quorums share another replica, [except with three](bugs/set-back-with-an-odd-number-of-replicas.md) |
| `NoDoubts` | a host that hears "forgotten" [pledges its abort](bugs/set-back-host-takes-a-forgotten-commit-for-an-abort.md) |
| `Vouch`, `Inquire`, `MayForget`, `Redeem`, `Blocking`, pings, digests and reports | questions or hints |
| `Fence`, `Fenced`, `Logged` | they bear only on implicit votes, which take the setting |
| the detector's answers | a wait that comes back with its server is a wait again. They bear on no data |
| `Invoke` | it waits for a poll, which finds out a host that has forgotten any entry |
| `End` that aborts | pledged for [every server that may have prepared elsewhere](bugs/set-back-host-undoes-an-unread-offer.md) |
| `Prepare` for a server of the birth host | not pledged, so the server may prepare in both histories. One that does so elsewhere must not commit one name twice. In PostgreSQL the row of each commit has its gid as a primary key |
| `Begun`, `Returned`, `Attached`, `Scanned`, `Forced` | their process goes back with the host, but see the next row. An owner may do its work again, and hears of an id what the history that was logged has made of it |
| `Issued`, and a request with a token | a token is good only in a history that has issued it, and [its request is complete before it](bugs/set-back-handler-sends-what-it-read-unpledged.md) |

This is by reading. It found [the dropped call](bugs/set-back-host-drops-a-call-that-had-left.md), [the voided vote](bugs/set-back-host-undoes-a-voided-vote.md), [the brief](bugs/set-back-host-forgets-a-brief.md) and the last row.

## What the simulator does not see
The fixed ones are in `dev/sim/planted.toml`, and a story catches each. The simulator's reverts break all links and end the machine's processes, and none of its servers keeps data on another machine.
So it checks the logs and the commits, but not what is shown or undone across a revert: with each of six such bugs planted, 450 seeds with `--defaults` were clean. That would take
processes which can be copied with their machine, and judges that know two transactions of one id. [It has both now](reverts-in-the-simulator.md).
