---
state: fixed
---
# A replacement kept the dead machine's IP address in its config

Found by an independent check.

## How it showed
Its name led to the new machine by then, and the daemon could not bind.

## The cause
The old address was known only by looking the name up.

## The fix
Unless the host stays at the same IP address, any specific address that is not the new machine's becomes that. If the new name does not resolve, it becomes the wildcard.

## What it costs
A named host that listened on a second interface must have that set again.

## Tests
`a_new_machine_binds_no_address_of_the_old_one_and_shares_no_file_with_the_operator`.
