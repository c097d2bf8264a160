# Through the PostgreSQL adapter, a setting of your own that only another client has made reads as empty, not as null

Found by an independent check. Open.

## The cause
Once a session has heard a name such as `app.tenant`, nothing makes PostgreSQL forget it, not even `DISCARD ALL`. Its value is gone. But `current_setting` gives `''` where a new session gives null or an error. Any pool of sessions does the same.

## Why it is open
Only a new session is free of the name. Each transaction that makes such a setting would cost a new backend, with all its checks and plans, and row security makes one in every transaction. That was not built. Write `nullif(current_setting(.., true), '')`.

## Tests
`a_setting_that_only_another_client_has_made_is_null` is expected to fail.
