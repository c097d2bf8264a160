---
state: fixed
---
# `fleet remove` left a group of five with too few replicas to go on

New.
Found by the independent check of [another fix](set-back-with-five-replicas.md).

## How it showed
With five replicas and one dead guardian, the command shut their ward out. The three that were left could neither decide its transactions nor give its seat away, and the command ran into its timeout.

## The cause
It asked for a majority of the others, although [such a group now takes four](set-back-with-five-replicas.md).

## The fix
It asks for as many as the group takes, and otherwise refuses before it has changed anything.

## Tests
`nor_while_a_group_of_five_would_be_left_with_three`.

## An independent check
On real processes. With five replicas and a dead guardian, the command refused to remove the ward, alive or dead, and the living ward went on committing. Once that guardian was back, the removal ended well. So did one beside a guardian that had just been wiped.
