---
state: fixed
---
# `reload` stopped at the first host that was down

Found by an independent check.

## How it showed
The later ones kept their old configs.

## The cause
It returned at the first error.

## The fix
It tries all, and then exits with 1.

## What it costs
Nothing.

## Tests
`reload_goes_on_past_a_host_that_is_down_and_refuses_a_limit_of_zero`.
