---
state: fixed
---
# `status` exited with 0 although all disks were full

Found by an independent check.

## How it showed
No transaction could begin.

## The cause
Its verdict looked at neither the disks nor the groups.

## The fix
A full disk, or a log without a majority, is bad news.

## What it costs
Nothing.

## Tests
`status_fails_beside_a_full_disk`.
