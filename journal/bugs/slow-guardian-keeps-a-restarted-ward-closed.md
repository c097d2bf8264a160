---
state: fixed
---
# Beside a dead guardian and one whose flushes take over about half a second, a restarted host can stay closed for a minute or more

Found by an independent check, on real processes.

## How it showed
Of four hosts one was dead, and another's flushes took 450 to 900 ms. A third's daemon was restarted, and waited "for a majority of its replicas to elect it" for 20 to 67 s. Release 0.2.0 took 23 to 41 s.
With flushes of 400 ms it took 8 s. Nothing is lost. A repair that was [undone](ward-that-made-way-deposes-every-successor.md) had made it worse.

## The cause
A candidate waits 2 s for its votes, and then begins a new term. A vote that takes longer therefore never counts. In the replicas' test, a ward opens after 10 s beside a disk of 1.5 s, and not in 90 s beside one of 2.1 s.
On real processes a vote probably waits for several flushes. That was not traced.

## The fix
That wait now doubles each time that it runs out. To drop it altogether [was a mistake](deaf-candidate-holds-up-a-takeover.md). A start still takes about seven flushes in a row.

## Tests
`a_restarted_ward_opens_although_a_vote_that_it_needs_takes_seconds`.
