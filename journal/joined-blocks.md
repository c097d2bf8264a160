# Success is the end of a block, and a handshake comes before the work

This replaces the rule that `Join` be the innermost middleware, and the checks behind it ([one](bugs/python-middleware-hides-an-error.md), [two](bugs/inner-middleware-commits-half-an-endpoint.md)).

## The problems
All were reproduced on real processes, with default settings.

1. The middleware took a status below 400 for finished work. Whatever turns an error into such a status committed a debit without its credit: [ASGI middleware](bugs/middleware-swallows-an-error.md), [FastAPI's exception handlers](bugs/exception-handler-redirects-half-the-work.md), and [a tower layer](bugs/layer-inside-join-hides-an-error.md).
2. The caller learned that a callee does not join only from its response. By then [the work was done](bugs/callee-without-middleware-keeps-its-work.md), and after a 500 [it was done again](bugs/callee-without-middleware-repeats-its-work.md).
3. Django [ran its commit hooks](bugs/django-commit-hook-runs-for-an-abort.md) at the `COMMIT` that only ends a call.

## Who says that the work is done
| option | result |
| --- | --- |
| Detect more: refuse inner middleware, inspect frames, wait up to a second for an exception | Three rounds of this left the first problem open. An exception handler is no middleware, and its endpoint's frame never sends a thing |
| Treat 3xx as a failure | It refuses a redirect after a POST, and misses an error page with status 200 |
| Count only the blocks that fail | The first sketch. An endpoint that fails before its block, or a cache inside `Join`, still passes for success |
| **One block, which must end well** | Chosen. A status can now only fail a request |

The block is worth something only if all work is inside it. So work after it, or a second block, vetoes. Otherwise a dependency that returns from its block, in place of yielding, would bring the bug back.
An abort that leaves Python's block dooms the call with its own reason, so an error page does not turn a deadlock into a veto.

In Rust we first meant to hand out a new type, `Joined<Access>`. An old handler with `Option<Extension<Access>>` would then have found no transaction, and committed by itself. So the extension keeps its type, and refuses to work outside `joined`.
In Python an old endpoint gets the block in place of its access, and any attribute of that vetoes. Both messages show the new form.

What is given up: middleware that cuts a body short after the block has succeeded now goes unnoticed. The work is whole then, and any client of that service gets the same body.

## The handshake
We had written that no probe can tell a callee that joins by hand from one that does not. That held only while such a callee need not answer. Now it must, in five lines.

| option | result |
| --- | --- |
| An envelope that only middleware can open | It passes rules for access that rest on the method or the path |
| A well-known URL | It says nothing of the route, behind a proxy that routes by path |
| **`OPTIONS` to the same URL** | Chosen. For gRPC it is a reserved method of the request's own service, for the same reason |
| Remember the answer | Not built. It would save the round trip, and be wrong after a deployment |

It costs one round trip to the callee, which reaches no daemon. It runs while the token is out, so an abort or a deadline ends it as it ends the request.

Its price is CPU in Python's clients. The audit's `tower_under_kills` sends half of its calls by HTTP, and needs 1,000 commits. We ran it with debug builds, on four cores of a machine with a load of 75 to 91.
Beside two other clusters it made 578, and so failed, with every promise kept. Alone it made 1,046, and 1,588 with Python's handshake taken out. Those are single runs, and no release build was measured.

An independent check looked for waste, and found none of ours. With each client, 150 requests and their handshakes shared one connection. Building the handshake took 60 to 85 µs. The rest is the client's price for any request.
These are the caller's CPU times for one request, from two alternating runs with a debug build on a busy machine:

| client | with the handshake | `unchecked` |
| --- | --- | --- |
| httpx | 3.7 to 3.8 ms | 2.6 to 2.9 ms |
| httpx, async, as in the audit | 4.3 to 4.6 ms | 2.6 to 2.7 ms |
| requests | 4.4 to 4.5 ms | 2.9 to 3.0 ms |
| urllib3 | 3.1 to 3.4 ms | 2.4 to 2.6 ms |
| aiohttp | 1.7 to 2.1 ms | 1.4 ms |

That check ran `tower_under_kills` once more, on the same four cores at a load of 96. It made 944 commits, and so missed the floor again.

An answer that says to log in or to try later is passed on as the response, as it was before. Any other vetoes, a 500 too, so that a service which acts on every method is not asked again and again.
Such a service remains: it breaks HTTP's rule that `OPTIONS` is safe. So does a balancer whose servers differ. After a handshake, a 500 without a receipt is still retried, since that is how a callee that joins by hand reports a lost proxy.

requests, aiohttp and urllib3 follow redirects by default, which would take the work to a service that nobody asked. Turning that off silently would show the program a 307 that `raise_for_status` lets pass. So it is turned off, and a redirect vetoes.

## Django
| option | result |
| --- | --- |
| Refuse `on_commit` in a join | Libraries use it, as Celery's `delay_on_commit` does |
| Join in a `with` block of the view | Under `ATOMIC_REQUESTS` the login has been read by then, and SQL after the block commits by itself |
| A second alias and a router | `atomic` and `on_commit` name the default alias, so the hooks would run at once |
| Run the hooks as the response closes | A worker would wait for an owner that may be about to call it again |
| **Middleware that swaps in a joined connection, and a decorator as the block** | Chosen. One alias serves migrations, ordinary requests and joins |

The hooks wait in a thread, which asks the daemon. A transaction that changes nothing has no lasting outcome, so a request with hooks writes an empty logical message. [Asking for PostgreSQL's id was not enough](bugs/django-drops-a-readers-hooks.md).
They are lost with their process, as in Django. Keeping them would mean pickling closures.

A Django program that joins by hand cannot be refused. It sends the proxy the same login and the same statements as any program on psycopg, and need not import our package. Only a guess from the look of its SQL could tell them apart. In a process that has our package, [its hooks are now held](unjoined-writes-in-python.md).

## Reproducers that needed an upgrade step
Their checks are unchanged.

| reproducer | the difference |
| --- | --- |
| Every one with a FastAPI endpoint | The endpoint's work is inside `with joined(..)`. Where a streamed body works, the body has the block |
| A body lost after its head; an upload that is cut | `unchecked`, since the first has a function of its own, and the proxies of both break their first request, which must be the work |
| Django's commit hook | `amalgam.django.join(token)` in place of `atomic` and `SELECT amalgam_join`. It waits for the hooks' thread before it counts |
