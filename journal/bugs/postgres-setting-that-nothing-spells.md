---
state: fixed
---
# Through the PostgreSQL proxy, a session setting that dynamic SQL made ended with its transaction if no statement, code or small table spelled its name

Found while settings of unknown scope were being fixed.

## The cause
PostgreSQL lists its own settings, but none of the user's, such as `app.tenant`. The proxy can only ask for one by its name. It tried those that the statement, its parameters, stored code or a small table spelled.

## The fix
[The operator declares the names](../postgres-declared-settings.md), and the proxy reads them all back after dynamic SQL. [One that nobody declares](postgres-hidden-setting-is-not-declared.md) is a bound.

## Tests
`a_declared_setting_lasts_although_nothing_spells_its_name` and `a_joined_commit_is_refused_if_hidden_sql_may_have_made_a_setting_last`.
