"""The threads of anyio, in which Starlette and FastAPI run `def` endpoints."""

import asyncio
import sys
from typing import Any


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
