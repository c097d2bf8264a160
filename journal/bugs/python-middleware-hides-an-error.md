# Half of a streamed body's work commits behind middleware that is inside `Join`

New. Open.

Found by an independent tester who attacked [an earlier fix](python-stream-behind-middleware.md), on real processes.

## How it showed
A FastAPI endpoint writes to its store from the body of a streamed response, which the guide puts outside the transaction. An `@app.middleware("http")` is inside `Join`.
If the body then raises, or the response is whole before its next write, the owner gets a success, and the first write commits alone.

## The cause
That middleware lets the body begin before `Join` has seen the head, and ends the body cleanly when it fails. `Join` then sees just what it would of an endpoint that wrote and succeeded.

## What was tried
In 886af8f7 the end of a success was held for up to 0.1 s, until the application had returned, and dropped if that raised. That caught all but an error that was swallowed or late.
But a background task that raised then cost a finished response its last bytes, and middleware outside `Join` passed that on as a whole 200. So plain use gave a wrong answer, which is worse, and the change was undone.
Left to try: sending the held bytes before the error. On a patched copy that mended a task that raises, and by reading not one that is refused.

No wait shows an error that is swallowed. With `Join` innermost the body cannot begin early, but ASGI gives it no way to see what is inside it.

## Tests
`test_nor_if_that_body_raises_or_its_response_seems_whole` and `test_nor_if_other_middleware_hides_that_error` are expected to fail.
