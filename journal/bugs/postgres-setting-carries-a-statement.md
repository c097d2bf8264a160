---
state: fixed
---
# A client's `SET` could run a second statement on the proxy's own connection

Found by an independent check.

## How it showed
With `standard_conforming_strings = off` for the role, a reader hid an `UPDATE` behind a string with a backslash. It committed outside any transaction of Amalgam.

## The cause
The proxy cut the text as if the setting were on, and pasted the clause into a script. Several of the adapter's own regular expressions also meant something else under that setting, and a client's `SET standard_conforming_strings = on` was dropped.

## The fix
PostgreSQL itself must first parse the clause as one statement, and the script runs read-only. Scripts are split as the session reads them, and the names in code are those of both readings. The adapter's own patterns are in dollar quotes. The client's `on` is kept like any setting.

To force the setting on would have changed, without a word, what an old application's strings and functions mean.

## What it costs
One round trip for each `SET`.

## Tests
`no_setting_carries_a_second_statement`.
