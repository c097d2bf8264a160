---
state: fixed
---
# Half of a streamed body's work commits behind middleware that is inside `Join`

[Joined blocks](../joined-blocks.md) have replaced the checks for inner middleware that are described here.

New.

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

It later turned out that an innermost `Join` was not safe either. With an `@app.middleware("http")` *outside* it, a debit in the endpoint and a credit in the body,
the credit was refused, the outer middleware ended the body cleanly, and the debit committed alone. `amalgam-tower` had the same hole for a client that did not read the body.

## The fix
The call ends with the last byte of the response, and `Join` holds all of it until then, up to a limit. And `Join` must be innermost, or the application does not start.
Of seven arrangements, holding alone failed four and innermost alone two. Together they fail none. `JoinLayer` holds its responses too.

A mounted application's middleware does not show at start-up, and refusing every mount that has some would stop applications whose mounts never see a token.
So `Join` looks for `BaseHTTPMiddleware` on the stack of whoever sends it the head, and vetoes that request.

Ending the call only when the application returns was considered. It would put background tasks inside the transaction, but every response would wait for them, and a swallowed error would still not show.

## Tests
`test_streams.py`, and `a_streamed_response_commits_all_of_its_work_or_none` in Rust.
