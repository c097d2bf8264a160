---
state: fixed
---
# `restore --machines` shifted every host if an edge host was not the last

Found by an independent check, on real processes.

## How it showed
With the same five machines as in `init`, edge host 0 got the last of them. So a guardian ran on the unreliable machine.

## The cause
[An earlier fix](edge-hosts-break-the-manuals-restore.md) always put edge hosts last.

## The fix
It does so only if hosts must share machines. `rescue` uses the same code.

## What it costs
Nothing.

## Tests
`hosts_that_get_a_machine_each_keep_their_order_beside_an_edge_host`.
