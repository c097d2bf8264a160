# Fields that protocol 10 skips

Some fixes added optional fields that are sent whatever the fleet's version. That is sound only if a peer which skips the field does no worse than 0.2.0 did. Each was checked by reading.

| field | beside 0.2.0 |
| --- | --- |
| `Call.user`, `Call.audit` | The digest of a chain of calls covers named fields only, so both ends still agree. The old host applies its old limits, and confirms only what it did before |
| `Ballot.uncompared` | Only a ballot's own host computes its digest. An old host drops the names, and the check with them |
| `SameEpoch.unstarted` | An old host names nobody, so the census waits as before |
| `Report.heirs` | `amalgam abort` does not follow a checkpoint, and says that it has aborted nothing |
| `Known.may_be_lost`, `Verdict.may_be_lost` | An old daemon calls a lost commit aborted, as before |
| `Accusation.is_polled` | An old root asks the cycle's servers again |
| `Welcome.cluster` | It is absent, so a client knows no cluster's name |
| `Bid.arbiter`, `Trust.known`, `DecreeFrame.slot` | Decrees are stored and passed on as signed bytes |
| `Order.is_conditional` | The command trusts it only of a host that reports version 11 |
| `ConfigCopy`, `Hail`, `ReadWardConfig` | They are skipped, so that host keeps no config and names nobody |

One was not sound: 0.2.0 [takes a retirement with `Retire.spared` for final](bugs/going-back-shuts-out-a-spared-host.md). That field now waits for version 11, as does `DecreeFrame.overrules`, since either changes what a map means.
