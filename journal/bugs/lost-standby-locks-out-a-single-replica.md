---
state: fixed
---
# With one replica, a lost standby closed the service for ever

Found by an independent check.

## How it showed
After the serving host's next restart, its claim waited for a log that was gone. No command could change the list.

## The cause
Nothing checked the number of replicas, and a removal waited for the service to open first.

## The fix
`--standby` is refused below three replicas. `service move` still puts a second host on the list. So `fleet remove --dead --accept-data-loss` goes ahead without the service, and claims ask no dissolved group.

## What it costs
If the lost host had the newest copy, the service opens with an older one, as the flag allows.

## Tests
`a_service_with_one_replica_outlives_the_loss_of_another_host_on_its_list`.
