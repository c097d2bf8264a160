---
state: fixed
---
# Half of the work of a streamed body committed behind other middleware

New.

Found by an independent tester of the clients, on real processes.

## How it showed
A FastAPI endpoint wrote to its store twice from the body of a streamed response, which is outside the transaction. Both writes should be refused, and the owner should abort. With an `@app.middleware("http")` inside `Join`,
the first write went through, the owner got a whole 200, and that write committed alone.

## The cause
Such middleware runs the application in another task, which goes on before `Join` has seen its head. When the second write was refused, the middleware ended the body cleanly before it passed the error on.

## The fix
`Join` sends no more of a response once any of its call's work has been refused as too late. The caller then has a broken response, and aborts. `Join` cannot see the head any sooner.
A client that returns at the head must still raise if the body is lost, as [the guide](../../docs/python.md) says.

A second tester showed that half still committed if the body raised by itself, or if its `Content-Length` or a status of 204 had made the response whole before the second write.
That [is still open](python-middleware-hides-an-error.md): a second fix, 886af8f7, made a worse bug and was undone.

## What it costs
A handler whose stray task is refused before the response is complete now fails its transaction, even if it catches the error.

## Tests
`test_half_of_a_streamed_bodys_work_does_not_commit_behind_other_middleware` and `test_a_response_does_not_wait_for_the_end_of_a_background_task`.

## An independent check
On real processes, the first reproducer aborted 20 times in 20. But as of 2f387425 the first write still commits alone, with a whole response, if the body raises an error of its own before the second write.
So it does if the response is complete before that write, by its `Content-Length` or as a 204. Each showed at least 19 times in 20, as before the fix, and never without the other middleware.

Another tester has checked the second fix on real processes. All five cases aborted 20 times in 20. **But as of 886af8f7 an owner could get a 200 whose body was cut short or empty, and commit.**
That takes a background task that raises, or is refused, within the wait, and an `@app.middleware("http")` outside `Join`. `Join` drops the bytes that it holds, and that middleware ends the body cleanly.
The client notices only if a `Content-Length` reaches it. A file behind `GZipMiddleware` lost its last piece, and a plain response that the middleware rebuilt lost everything, 5 times in 5 each. The write was whole. Before that commit, so was the body.
