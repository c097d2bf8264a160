---
state: fixed
---
# After a function's RESET, a client of the proxy loses that setting of its connection string for the rest of its session, so later writes go to another schema.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** Settings from a client's login last for its session, and RESET goes back to them, as in PostgreSQL.

**Steps:** A client connects with `options='-c search_path=acme,public'`. It calls a function that says `SET search_path = public` and then `RESET search_path`. In a later transaction, `INSERT INTO notes` commits to `public.notes`. PostgreSQL itself writes `acme.notes`. A login's `statement_timeout` and custom settings are lost in the same way.

**Repeats:** 2 of 2 runs at e50dfd9a, on PostgreSQL 15. It passes at f5844a5e.

**Control:** the function is not called. That passes.

**Cause:** the proxy applies a login's settings by `set_config` on a pooled session, so a RESET there gives that session's default. `run_code` in `proxy/read_back.rs` reads that back and keeps it as the client's own value, where it should treat it as the client's RESET. Before, the wrong value ended with the transaction.

**Fix:** A setting that the code also resets, or makes for the transaction, is not read back. It ends with the transaction, as it did before.

**Test:** `what_a_function_sets_for_the_transaction_or_resets_does_not_last`.
