# Bugs, and what found them

| what was wrong | what found it | the fix |
| --- | --- | --- |
| `amalgam down` could return while the process that owned the cluster was still ending | the test of `up` and `down`, on a busy machine | its lock is released only by its exit |
| Any message from a peer counted as proof that it was up. With a link cut one way, the deaf side pinged, so the other never gave up: calls hung, with their locks, until their deadlines. | The simulator: a participant still waited after 5 s | Only an answer counts (`peers.rs`) |
| A pulled log could replace entries that the present leader counted as matched, and its next poll then had the wrong ones applied: a guardian said "aborted" of a commit | review, then `replicas::scripted` | a puller that gives up such entries leaves the term |
