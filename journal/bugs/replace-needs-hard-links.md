---
state: fixed
---
# `fleet replace` failed if the operator's files could not be linked

Found by an independent check.

## How it showed
It had voided the certificate by then.

## The cause
A host's directory got hard links to two files.

## The fix
It gets copies.

## What it costs
Two more small writes for each host.

## Tests
`a_new_machine_binds_no_address_of_the_old_one_and_shares_no_file_with_the_operator`.
