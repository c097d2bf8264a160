---
state: fixed
---
# `retire` after an interrupted restore left the name dead

Found by an independent check.

## How it showed
Neither a server nor another restore could use it.

## The cause
The mark of the restore stayed.

## The fix
Retiring clears it.

## What it costs
Nothing.

## Tests
`a_half_restored_service_is_not_restored_again_and_can_be_retired`.
