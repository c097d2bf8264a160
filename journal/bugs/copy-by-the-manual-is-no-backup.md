---
state: fixed
---
# A backup that was copied as the manual said was refused

Found by an independent check.

## How it showed
It lacked `backup.toml`.

## The cause
The manual left that file out.

## The fix
It names it.

## What it costs
Nothing.

## Tests
None, since only the manual changed.
