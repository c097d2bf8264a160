"""Finds middleware that lies between `Join` and the endpoint.

Such middleware can end a body cleanly after the endpoint has failed halfway, as Starlette's
`@app.middleware("http")` does. `Join` would take that for a success. ASGI does not show what is
inside an application, so these checks know Starlette and FastAPI, and import neither.
"""

import dis
import gc
import inspect
from types import FrameType
from typing import Any

_ADVICE = "`Join` must be the innermost middleware, so add it before any other"


def misplacement(join: type, outer: object, inner: object) -> str | None:
    """Says what is wrong, for a `Join` that was added to `outer`, or wrapped around `inner`."""
    around, within = _middleware_of(outer), _middleware_of(inner)
    if join in around:
        within = around[around.index(join) :] + within
    others = [getattr(it, "__name__", repr(it)) for it in within if it is not join]
    return f"{_ADVICE}. Inside it: {', '.join(others)}" if others else None


def misplacement_of_sender() -> str | None:
    """The same for the middleware of a mount or a route, which shows only as it sends."""
    frame = inspect.currentframe()
    while frame:
        if frame.f_globals.get("__name__") == "starlette.middleware.base":
            return f"{_ADVICE}. Inside it: a BaseHTTPMiddleware of a mounted application or route"
        frame = frame.f_back
    return None


class Senders:
    """The functions that are running as a response begins, up to the event loop."""

    def __init__(self) -> None:
        self._frames: list[FrameType] = []
        frame = inspect.currentframe()
        while frame and (frame := frame.f_back) and frame.f_code.co_name != "run_app":
            if frame.f_code.co_flags & inspect.CO_COROUTINE:
                self._frames.append(frame)

    def failed(self) -> str | None:
        """The name of one that has ended with an exception, even if that was swallowed."""
        for frame in self._frames:
            # The collector tracks a frame only once its function has ended.
            last = dis.opname[frame.f_code.co_code[frame.f_lasti]]
            if gc.is_tracked(frame) and not last.startswith("RETURN_"):
                return frame.f_code.co_qualname
        return None


def is_known(*apps: object) -> bool:
    """Whether these checks can see into the application."""
    return any(hasattr(app, "user_middleware") for app in apps)


def _middleware_of(app: object) -> list[Any]:
    """Outermost first."""
    return [it.cls for it in getattr(app, "user_middleware", ())]
