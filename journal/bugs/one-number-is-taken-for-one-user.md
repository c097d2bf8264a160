---
state: fixed
---
# Unlike users with one number on two machines shared idempotency keys and entries of lists

Found by an independent check, on real processes.

## How it showed
One got the other's saved result.

## The cause
A user whose host showed no name was compared by its number alone.

## The fix
The daemon names such a user to a store by its number and its host, so stores of earlier releases tell them apart too. A user that `[access]` gives by number shows its name if it has one. A number on a list admits no remote user whose name differs from the local one.

## What it costs
A nameless user that repeats a key from another host is rejected. Results that 0.4.0 saved are compared as before, until they expire.

## Tests
`users_without_names_on_two_hosts_are_two_users_to_a_store` and `a_number_on_a_list_does_not_admit_another_user_who_has_it_on_another_host`.
