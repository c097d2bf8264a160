---
state: fixed
---
# The operator's word opened an added host of three replicas, and one bad disk then stalled it for good

New.
Found by the simulator.

## How it showed
In seed 5005314 a host was added while one guardian was down, and `fleet vouch` reached it. It opened with the other guardian, whose disk was then lost. With all hosts back, only the last resort could have mended the group.

## The cause
A guardian that has not heard the founder counts as a lost disk. The word let the founder pass with a bare majority, which with an odd number of replicas leaves no disk to spare.

## The fix
The word does not lower the number of answers that an added host needs, and its status offers the word only where that would help.

## What it costs
With three replicas an added host waits for both guardians, as it did before there was a word.

## Tests
`no_word_opens_an_added_host_of_three_replicas_before_both_guardians_have_heard_it`. The seed passes.

## An independent check
The test fails without the fix. By reading, the rule changes nothing for an even number of replicas, nor for a new cluster whose founders have met.
