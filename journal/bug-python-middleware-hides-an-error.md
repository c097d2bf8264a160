# Half of a streamed body's work commits if other middleware hides its error

New. Open.

Found by the fixer of [a wider bug](bug-python-stream-behind-middleware.md), by reading, and shown on real processes.

## How it shows
A FastAPI endpoint writes to its store from the body of a streamed response, which the guide puts outside the transaction, and then raises. An `@app.middleware("http")` is inside `Join`.
Further middleware inside `Join` swallows the error, or keeps it for over 0.1 s. The owner gets a whole 200, and the write commits.

## The cause
The first middleware lets the body begin before `Join` has seen the head, and ends the body cleanly when it fails. `Join` then sees just what it would of an endpoint that wrote and succeeded.

## What was tried
The end of a response now waits for the application to return, which catches an error that is passed on promptly. That wait cannot be endless: a background task that needs the transaction's locks would wait for the commit, and the commit for it.
No wait shows an error that is swallowed. With `Join` innermost the body cannot begin early, but ASGI gives it no way to see what is inside it.

## Tests
`test_nor_if_other_middleware_hides_that_error` is expected to fail.
