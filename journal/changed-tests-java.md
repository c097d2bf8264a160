# Changed tests: Java's pools

| test | change | why |
| --- | --- | --- |
| `PostgresPoolTest`: `levelCanBeChosenUntilTheFirstQuery`, `firstStatementChoosesTheLevelAfterSetters`, `transactionMayAskToBeDeferrable`, `levelCanBeChosenAfterStatementsThatTakeNoSnapshot`, `snapshotCanBeImportedOnlyAtWeakerLevel` | They choose their levels in a pool at `READ UNCOMMITTED`. Their assertions are the same, and the parts about the default level keep a default pool | They lowered a default pool's level, which [is now refused](bugs/java-transaction-lowers-its-level.md) |
| `PostgresPoolTest.tableThatTheProxyMayWriteIndirectlyIsVetoed` | Three more ways must be vetoed | [The one list of dynamic SQL](bugs/java-text-hides-a-commit.md) |
| `JtaTest`, the test of a statement that is kept after its transaction | The setting that must not reach the next user is a network timeout, and no longer a weaker level | That level is now refused |
| `UnseenWaitTest`, all three | They demand `deadlock`, and are no longer expected to fail. The victim has 20 s in place of 8, since it no longer has to run out | [They asserted a bug](bugs/java-pool-misses-rare-waits.md) |
| `CrashTest.ownerFindsOutTheOutcomeIfItsDaemonDiesInTheCommit` | It expects the SDK's new words, with the transaction's id | The SDK's message has changed, and its reason has not |

An independent check has compared each with its former text. None needs restoring. `JtaTest` no longer shows that a level does not reach the next user, but `PoolTest.settingsMadeBySqlDoNotReachTheNextTransaction` still does, for one that is set by SQL. `UnseenWaitTest` asserted a bug, and its longer deadline cannot turn a timeout into the deadlock that it now demands.
