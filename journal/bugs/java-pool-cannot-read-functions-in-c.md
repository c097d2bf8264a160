# A Java transaction can see half of a commit if the proxy writes its table through a function in C that borrows another's rights

Known from reading the code, and reproduced by its test. Open.

**How it shows.** The proxy's role has no right on the table, but calls a `SECURITY DEFINER` function, which leads to a function in C that writes it. The pool does not [veto that table](java-pool-misses-the-proxys-indirect-write.md), and the proxy takes no turn.

**Cause.** The catalog does not say what a function in C does. One that writes a table has the same entry as `uuid_generate_v4` or `gen_salt`.

**What was fixed.** A volatile function in C that is itself `SECURITY DEFINER` now counts as a writer of all that its owner may write. The same search had also missed a plain trigger that fires with a definer's rights. It now reads the bodies of all trigger functions, which adds to its cost where there are many. `tableThatTheProxyMayWriteIndirectlyIsVetoed` has both. Dynamic SQL in such a plain trigger is as opaque as C.

**What was rejected.** To count every volatile function in C that a definer reaches. One login function that calls `gen_salt` would have all tables vetoed. To have the proxy take the pools' turn would make all its commits wait for any Java transaction.

**Test,** which is expected to fail: `expectedToFailTableThatCompiledCodeWritesForTheProxyIsVetoed`.
