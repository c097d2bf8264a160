# A cycle whose servers take a second or more to answer may stand for over 3 s

New. Open.

## How it showed
If the servers of a cycle take a second or more to answer each `Check`, the cycle may be broken after more than 3 s, or be left to a deadline.

In memory, the worst of ten rings of four stood for 3.2 s with answers after 1 s, for 3.9 s with 1.4 s, and for 6.9 s with 2.6 s. None lost a second member.

## The cause
Until its first answer, a slow server looks like [a paused one](bug-paused-bystander.md), and its waits are hidden. So the cycle waits for that answer, a sweep, and a second answer.

## The fix
[Late answers now count](bug-late-checks-counted-for-nothing.md), which mended it for 0.8 s. Left to try: a sweep that finds no cycle among the prompt servers could look again with the hidden ones, which would save the first answer.
Nothing can help a server that takes 3 s, since only its answer shows that the cycle is real.

## Tests
`a_cycle_is_broken_in_time_although_its_servers_take_over_a_second_to_answer` is expected to fail.
