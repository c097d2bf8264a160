---
state: fixed
---
# `fleet remove` did not warn of the data of servers that were down

Found by an independent check.

## How it showed
Its warning named only the servers that took calls, and none for a dead host.

## The cause
It asked only the host itself, for its running servers.

## The fix
Each replica of the log names the servers that may have data.

## What it costs
Nothing.

## Tests
`a_removal_warns_of_the_data_of_servers_that_are_down`.
