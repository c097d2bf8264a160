---
state: fixed
---
# `fleet drain` succeeded although the host had refused the change

Found by an independent check.

## How it showed
Transactions still began there. `remove --dead` took such a host for dead.

## The cause
A refusal passed for silence.

## The fix
A refusal has its own type. `drain` and `resume` wait for it to end, and `remove --dead`, `replace` and `--machines-off` count the host as running.

## What it costs
Nothing.

## Tests
`a_host_that_cannot_store_a_change_obeys_it_and_is_not_taken_for_dead`.
