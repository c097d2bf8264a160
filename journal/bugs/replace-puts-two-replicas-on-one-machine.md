---
state: fixed
---
# `fleet replace` put two replicas of a log on one machine

Found by an independent check.

## How it showed
That machine's death stalled its copyset.

## The cause
Only the exact address was checked, and the host kept its failure domain.

## The fix
`replace` and `readdress` refuse a machine that has a host of another domain, unless the two shared a machine before.

## What it costs
A dead host cannot be revived beside another.

## Tests
`a_host_is_not_replaced_on_the_machine_of_another_failure_domain`.
