# The PostgreSQL proxy drops a function's setting for the session if that code could also make it locally, so the next transaction runs under the former value.

Found by an independent check. Open.

**Kind:** wrong answer.

**Steps:** A block has `SET LOCAL app.a` in one branch and `SET app.a` in another, and runs the second. After the commit, the session has its former value.

**Cause:** PostgreSQL shows a setting's value, but not how long it lasts. So `lasting_in` in `proxy/set_config.rs` leaves out each name that the code may also set locally, and all names if one is computed. By reading, a lasting setting is also missed if it repeats the value that the transaction has made locally, and one that equals the default is taken for a `RESET` if the code has one.

**Test:** `a_setting_lasts_although_its_code_could_also_make_it_locally` is expected to fail.
