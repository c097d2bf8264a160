---
state: fixed
---
# `amalgam abort` could not stop a job that made checkpoints

Found by an independent check.

## How it showed
By the time that the operator had typed the job's id, that had committed, and its heir had the locks.

## The cause
The command knew only the id.

## The fix
The running transaction of a chain keeps the numbers of the earlier ones. Its birth host names it to whoever asks about one of those, and the command aborts it and says so.

## Tests
`a_birth_host_names_the_running_heir_of_any_checkpoint` and `abort_follows_a_job_through_its_checkpoints`.
