"""The threads of anyio, in which Starlette and FastAPI run `def` endpoints."""

import asyncio
import sys
from typing import Any

_POLL_S = 0.005


async def spare_worker(wait: asyncio.Future[Any]) -> None:
    """Allows one more thread while this one waits in its transaction.

    Otherwise the waiters for a lock could take all threads, and leave none for its holder.
    """
    if to_thread := sys.modules.get("anyio.to_thread"):
        limiter = to_thread.current_default_thread_limiter()
        limiter.total_tokens += 1
        try:
            await asyncio.wait([wait])
        finally:
            limiter.total_tokens -= 1


async def await_worker(task: asyncio.Task[Any]) -> None:
    """Returns once the task waits for no such thread, which a cancellation would leave running."""
    while _is_in_worker(task):
        await asyncio.wait([task], timeout=_POLL_S)


def _is_in_worker(task: asyncio.Task[Any]) -> bool:
    step: Any = task.get_coro()
    while step and getattr(step, "__name__", "") != "run_sync_in_worker_thread":
        step = getattr(step, "cr_await", None)
    return step is not None
