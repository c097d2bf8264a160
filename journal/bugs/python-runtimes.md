---
state: fixed
---
# The Python package hung, or gave a false reason, under gevent, after a fork and on a second event loop

New.

## How it showed
- Under gevent, every call of `Host` said that it "would block the event loop".
- A child that used its parent's transaction waited for ever. So did a `Host` after a fork in C, as in uWSGI, and one used in `__del__` at exit.
- An `AsyncHost` failed in a second `asyncio.run`, and `Join` never reopened its door on a second loop.
- A used `Host` could not be pickled. Under trio the error did not name asyncio as the need, and a store's second worker blamed its daemon.

## The cause
Each object assumed that the thread, loop and process that made it were still there.

## The fix
A link knows its loop and its process, and a transaction checks both before each step. Hosts keep a connection for each loop. A blocking wait looks once a second whether its loop still exists.

For gevent, three designs were weighed:

| design | result |
| --- | --- |
| the loop in a greenlet, without the check | not built: asyncio's running loop belongs to the real thread, so the application would see it too, and Django then refuses its database |
| the loop in a real thread, with gevent's selector | failed. That runs a second hub, and a worker's loop died with a corrupt event (`'>' not supported between 'cell' and 'int'`) |
| the loop in a real thread, with the unpatched `poll`; waiters wake through their own hub | chosen. 300 greenlets made 8,451 commits on Python 3.11 and 9,784 on 3.14 across a kill of the daemon, and every count was right |

eventlet is refused by name. It would need its own versions of all three steps, and its makers advise against new use.
trio is refused too: servers are asyncio protocols, and an owner needs only a thread.

## Tests
`test_runtimes.py`.
