---
state: fixed
id: S6
---
# A local user who could write the map's files could become the cluster's authority

S6.
Found by the independent reviews of `7223469`.

## How it showed
A careless copy had left a host's files writable by all. The daemon mended its key and its config, but not the map. Another user added an unsigned authority to it, and the host obeyed that after its next start.

## The cause
The map's two files and the directory were not among those that a start protects, and [no signature was checked](foreign-changes.md). A daemon that ran as root also took files of any owner.

## The fix
A start protects `cluster.toml`, `cluster.changes` and `host.pem` too, and the directory of each protected file unless that is sticky. Root refuses a third user's files as anybody does.

## What it costs
`sudo amalgam daemon` on a directory that belongs to another user is now refused, as the documents had said.

## Tests
`nobody_becomes_the_authority_by_writing_to_the_file`, `the_map_and_its_directory_are_closed_to_other_writers` and, as root, `not_even_root_starts_from_the_files_of_a_third_user`.
In the first reproducer the other user can no longer write the file.

## An independent check
`nobody_becomes_the_authority_by_writing_to_the_file` fails when the file's signatures are not checked, and the reproducer passes. By reading, only a file's own directory is protected, and not those above it.
