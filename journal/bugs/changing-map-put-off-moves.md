---
state: fixed
---
# A map that kept changing kept a removed host in its group

New.

Found by an independent tester of the operator's tools, as a suspicion, and confirmed by its fixer in a story.

## How it showed
`fleet remove --dead` seemed not to finish beside a `rotate` that ran without a pause. In the story the map changes twice a second, and after 20 seconds the removed ward still had its seat.

## The cause
A group without a leader elects one when a guardian next looks at it, one or two seconds after the map says that a member must leave. Every change of the map began that wait anew.

## The fix
A change of the map can only bring the next look forward.

## What it costs
Nothing.

## Tests
`a_group_of_a_removed_ward_finds_an_executor_while_the_map_keeps_changing`.

## An independent check
On real processes, once with each build, while a second operator changed the map several times a second. `remove --dead` took 1.5 seconds, and a dead guardian lost its seat after 7, with a grace of 6.
The build before did neither, in 15 and 20 seconds. Nothing was found.
