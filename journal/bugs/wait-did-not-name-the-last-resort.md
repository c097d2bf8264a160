---
state: fixed
---
# An empty disk beside an old one did not name the last resort

New.

Found by reading.

## How it showed
A replica that could be rebuilt only from a disk that may be old told the operator what to do if no disk was restored. It said nothing of what to do if one was.

## The cause
Only the other wait for an operator had that sentence.

## The fix
Both name `amalgam fleet refound`.

## What it costs
Nothing.

## Tests
`an_empty_disk_beside_an_old_one_names_the_last_resort`.
