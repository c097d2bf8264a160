# A jam that lasts for 15 s teaches the slow start that polls of seconds are usual

New. Open.

## How it showed
If a small fleet's network stays full for 15 s of a slow start, its hosts take polls of seconds for their round trip and let in their whole load again. In the simulator, six hosts then committed next to nothing for another 20 s.

## The cause
A queue that lasts so long [counts as the round trip](bug-slow-start-after-a-longer-round-trip.md). But the work that is left from before a jam can keep it up for longer.

## The fix
Tried: no poll of over a second becomes usual in that way. The test below then passes. It was run under load only together with [another change](bug-one-handler-holds-up-its-host.md), with which a test failed, and is left to try alone.

## Tests
`polls_that_take_seconds_never_become_usual` is expected to fail.
