---
state: fixed
---
# The proxy lost some of a client's settings, and kept others too long


## How it showed
- `SELECT set_config($1, $2, $3)` with `false` lasted only for its transaction, so later statements used another `search_path`.
- What `set_config(.., true)` had set outlived a `RESET`. In a joined transaction it also passed to the next client.
- `RESET ALL`, which pools send, undid `SET ROLE`. The client went on with the login role's rights.
- A change to `default_transaction_read_only` took effect within its own block, and after `SET seed` every statement failed.

## The cause
The proxy knew `set_config` only by the bare word `false` at its end, and did not note what it had changed on the connection. PostgreSQL exempts the role from `RESET ALL`, and the proxy did not.

## The fix
A `set_config` whose name and scope are constants or parameters is treated as a `SET` or a `SET LOCAL`. That costs a local one a further query. A computed scope is refused, and so is a computed name for a whole session.
A local one with a computed name lasts until PostgreSQL's transaction ends, like a function's `SET`. `RESET ALL` keeps the role, `BEGIN` fixes whether its block is read-only, and `seed` is refused.

## Tests
`set_config_lasts_for_the_session_however_its_arguments_are_given`, `a_local_set_config_ends_at_a_reset_and_with_its_call` and `reset_all_keeps_the_role`, and two more cases in `proxy/sessions.rs`.
