---
state: fixed
---
# `amalgam init` overwrote an `authority.key` that lay in its directory without a cluster file

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
It was found by going through every command that writes or deletes. A cluster whose only key is gone can never be changed again.

## The cause
Only `cluster.toml` was taken for a sign of another cluster.

## The fix
It refuses that too.

## Tests
`init_overwrites_no_key_of_an_authority`.

## An independent check
The test fails without the refusal. A lone key and a lone `cluster.changes` were left as they were. A lone `authority.pem`, which every host has, is replaced, and so is a link to a key that is not there; no key is lost by either.
