"""Finds the threads that a handler starts, so that its transaction does not end before they do.

Cancelling `asyncio.to_thread` leaves its thread running. If the server then undid the transaction
and freed its locks, that thread could overwrite what others commit.
"""

import asyncio
from contextvars import ContextVar
from typing import Any

from ._call import Call

_handler: ContextVar[Call | None] = ContextVar("amalgam_handler", default=None)


def watch_threads(call: Call) -> None:
    """From now on, what this task and its children give to an executor is in `call._threads`."""
    call._threads = set()
    _handler.set(call)
    loop: Any = call._link.loop
    # asyncio has no hook for this. Work that no handler has started passes untouched.
    if not isinstance(loop.run_in_executor, _Watched):
        loop.run_in_executor = _Watched(loop.run_in_executor)


class _Watched:
    def __init__(self, run_in_executor: Any) -> None:
        self._run_in_executor = run_in_executor

    def __call__(self, *args: Any, **kwargs: Any) -> asyncio.Future[Any]:
        job: asyncio.Future[Any] = self._run_in_executor(*args, **kwargs)
        if (call := _handler.get()) is None or call._threads is None:
            return job
        call._threads.add(job)
        job.add_done_callback(call._threads.discard)
        return asyncio.shield(job)
