---
state: fixed
---
# A setting that a function makes for one transaction lasts for the proxy's whole session if that function also has a RESET of it, so the next transaction sees another tenant's rows.

Found by an independent check.

**Kind:** wrong answer.

**Promise:** A local setting ends with its transaction, as in PostgreSQL.

**Steps:** A function `act_for(tenant)` says `RESET app.tenant` for null, and otherwise `set_config('app.tenant', tenant, true)`. A client calls it with 'acme' and commits. Its next transaction, which in a pool is another request's, reads a table under row security and gets acme's row. PostgreSQL itself gives none. `DO $$BEGIN RESET search_path; SET LOCAL search_path = x; END$$` lasts too.

**Repeats:** 3 of 3 runs at e50dfd9a, on PostgreSQL 15. It passes at f5844a5e.

**Control:** the function has no RESET. That passes.

**Cause:** `run_code` in `proxy/read_back.rs` takes each name that `lasting_in` finds in the source, whether or not that statement ran, reads its current value, which may be a local one, and keeps it for the session. A fix could leave out a name that the same sources may also set locally, and never keep a value other than the default on account of a RESET.

**Fix:** A setting that the code also resets, or makes for the transaction, is not read back. It ends with the transaction, as it did before.

**Test:** `what_a_function_sets_for_the_transaction_or_resets_does_not_last`.
