---
state: fixed
id: H17
---
# After a fork, the death of a Python owner or server went unnoticed

H17.
Found by the independent reviews of `7223469`.

## How it showed
An owner that had started a `multiprocessing` worker was killed, and its locks stayed until its deadline. A store with a process pool kept its name after its death, so no successor could start.

## The cause
The child inherited the socket, and the daemon saw no end of it.

## The fix
A hook in the child puts `/dev/null` in the place of every socket to a daemon, and forgets the parent's event loop. Rust's sockets close on `exec`, and safe Rust has no other fork.

## Tests
`test_a_dead_owner_frees_its_locks_although_it_had_forked` and `test_a_dead_server_frees_its_name_although_it_had_a_pool`, after the first reproducers.

## An independent check
The owner's test fails with the fix taken out, and both first reproducers pass.
