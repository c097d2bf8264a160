---
state: fixed
---
# `restore --service` made a copy of a listed service that every client could call

Found by an independent check, on real processes.

## How it showed
By the manual's steps, the new name had no list.

## The cause
Lists go by name, and the command read none.

## The fix
It refuses until the host that gets the copy has loaded a list for the new name. It cannot write that host's config itself.

## What it costs
One more step for such a service.

## Tests
`a_copy_of_a_service_with_a_list_is_restored_only_under_a_name_with_one`.
