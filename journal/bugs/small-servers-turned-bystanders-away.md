---
state: fixed
---
# One user with many small servers could have the callers of another's larger server aborted

New.
Found by the independent check of [another fix](full-sweep-turned-bystanders-away.md).

## How it showed
In memory, a user had ten servers with 8,000 claims each on each of six hosts. A transaction that had called none of them, and waited at an honest server with 20,000, was aborted as `overload`.

## The cause
A host with a ration took from [its fullest server](full-sweep-turned-bystanders-away.md), and a user can start any number of servers.

## The fix
It now takes from the user that has the most, and there from the fullest server. A user with less than an even share of the ration loses nothing.

## Tests
`nor_do_many_small_servers_of_one_user`.

## An independent check
By reading, a host takes only from its fullest user, and with one user it behaves as before. Its tests were run again and pass. Nothing else was tried.
