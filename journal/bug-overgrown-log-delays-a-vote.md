# A log that is mostly garbage is read whole before its host votes

H21. Open.

## How it showed
After a loop of crashes a host's log can be over three quarters garbage. Its next start then reads all of it before it joins any majority, so beside a dead host a decision may take more than 5 s.

## The cause
Nothing is cleaned during a readback. So that such a log does not grow for ever, a start reads it at once.

## The fix
No fix has been tried. The cleaner could free the segments that the readback has passed, if that went from the oldest on.

## Tests
`what_a_guardian_reads_before_it_votes_does_not_grow_with_its_garbage` is expected to fail.
