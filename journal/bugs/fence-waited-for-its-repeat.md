---
state: fixed
---
# A store stayed closed for up to 400 ms after guardians had taken over to answer its fence

Found by the simulator, with seed 2199953371076.

## How it showed
Two birth hosts were cut off, and their groups were reopened. Their guardians led them from 16.68 s on. A call at 16.74 s to a store among well hosts still failed, since that "waits for commits that its host may lack". Nothing was lost.

## The cause
A guardian that did not lead used a fence only to doubt its leader, and dropped it. Once it had taken over, it had to be asked again.

## The fix
It keeps such a fence for a second, and handles it as soon as it leads. It still confirms its lead first.

## Tests
`a_guardian_that_takes_over_for_a_fence_answers_it_without_being_asked_again`.
