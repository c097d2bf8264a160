---
state: fixed
---
# Hosts that answered late could take a sweep far beyond its limit

New.
Found by the independent check of [another fix](full-sweep-turned-bystanders-away.md).

## How it showed
In memory, 32 full hosts answered a sweep one after the other. It took all their four million queues and claims, which is eight times [its limit](knots-have-no-limit.md).

## The cause
Each time that the sweep stopped waiting and shared out rations, it shared the whole room again.

## The fix
The room is shared once, and an even share is kept for each host that is still awaited. A host that is first named after that also gets an even share, which can add half of the limit at most.

## Tests
`stragglers_do_not_take_a_sweep_beyond_its_limit`.

## An independent check
By reading, no ration falls below an even share, and the room is shared only once. Its tests were run again and pass. Nothing else was tried.
