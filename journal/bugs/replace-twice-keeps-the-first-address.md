---
state: fixed
---
# A repeated `fleet replace --address` kept the first `metrics` address

Found by an independent reading.

## How it showed
The kept config still named the host's first address, and the second command knew only its second.

## The cause
Only the present address was rewritten.

## The fix
The map keeps all former addresses, and each is rewritten.

## What it costs
Nothing.

## Tests
`a_host_that_is_replaced_twice_before_it_starts_gets_the_last_address`.
