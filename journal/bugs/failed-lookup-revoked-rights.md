---
state: fixed
---
# A user directory that failed took its users' rights away

Found by reading, and then played in a test.

## How it showed
A reload then closed their services, and a start shut them out until the next reload.

## The cause
An error of the lookup counted as "no such user".

## The fix
Such a reload is refused, and changes nothing. A daemon starts all the same, since it guards other hosts' logs, and reloads every 2 s until the lookups succeed. The unit starts after `nss-user-lookup.target`.

## Tests
`a_user_directory_that_fails_does_not_make_a_user_unknown` feeds in the error. No test has a real directory fail.
