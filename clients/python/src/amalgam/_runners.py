"""What is running: a task, a thread, a job of a pool, or a greenlet."""

import asyncio
import dis
import inspect
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from types import CodeType, FrameType
from typing import Any

#: A task, or the first frame of a thread, job or greenlet. Code stands for the program itself.
Runner = asyncio.Task[Any] | CodeType | FrameType

#: What these packages call is a job of its own, although it may share its thread with others.
_POOLS = frozenset(
    ["anyio", "asgiref", "concurrent", "gevent", "multiprocessing", "threading", "trio", "twisted"]
)
#: The second only passes on the response of another task, which answers for itself.
_RESPONDERS = ("Response.__call__", "_StreamingResponse.__call__")
_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


def runner() -> Runner | None:
    """None in a callback of an event loop."""
    if loop := asyncio._get_running_loop():
        return asyncio.current_task(loop)
    frame = sys._getframe()
    while (outer := frame.f_back) and _package_of(outer) not in _POOLS:
        frame = outer
    # The program itself runs only once, and its frame would keep all its globals alive at exit.
    is_program = outer is None and frame.f_code.co_name in ("<module>", "_run_module_as_main")
    return frame.f_code if is_program else frame


def name_of(work: Runner) -> str:
    """It must be the one that is running."""
    if isinstance(work, asyncio.Task):
        return f"`{getattr(work.get_coro(), '__qualname__', '?')}` in {work.get_name()}"
    code = work.f_code if isinstance(work, FrameType) else work
    return f"`{code.co_qualname}` in {threading.current_thread().name}"


def is_own_thread(work: Runner) -> bool:
    """Whether it is a `threading.Thread` of the program's, and no job of a pool."""
    outer = work.f_back if isinstance(work, FrameType) else None
    return outer is not None and _package_of(outer) == "threading"


def is_running(work: Runner) -> bool:
    if isinstance(work, asyncio.Task):
        return not work.done()
    if isinstance(work, CodeType):
        return True
    if work.f_code.co_flags & _RESUMABLE:
        return False
    # Nothing else tells whether a frame of any thread or greenlet has returned.
    try:
        work.clear()
    except RuntimeError:
        return True
    return False


def is_responding(work: Runner) -> bool:
    """Whether it is a task of Starlette's that only has a complete response left to send.

    Behind `call_next` it cannot end before its middleware has, which may own the transaction.
    """
    step = work.get_coro() if isinstance(work, asyncio.Task) else None
    while frame := getattr(step, "cr_frame", None):
        if _package_of(frame) == "starlette" and frame.f_code.co_qualname in _RESPONDERS:
            return True
        step = getattr(step, "cr_await", None)
    return False


def watch_failure(work: Runner) -> Callable[[], bool] | None:
    """For a thread or a job that is running: says later if it has raised what nobody has seen."""
    if not isinstance(work, FrameType) or work.f_code.co_flags & _RESUMABLE:
        return None

    def has_raised() -> bool:
        return not dis.opname[work.f_code.co_code[work.f_lasti]].startswith("RETURN_")

    if is_own_thread(work):
        return has_raised
    outer = work.f_back
    while outer and _package_of(outer) == "concurrent":
        future: Any = getattr(outer.f_locals.get("self"), "future", None)
        if type(future) in (Future, _Job):
            future.__class__ = _Job
            return lambda: has_raised() and not future.is_error_seen
        outer = outer.f_back
    return None


class _Job(Future[Any]):
    """Notes a look at its error, even by a `result` that was waiting before it became a `_Job`."""

    is_error_seen = False

    def __getattribute__(self, name: str) -> Any:
        found = super().__getattribute__(name)
        if name == "_exception" and found is not None:
            self.is_error_seen = True
        return found


class Path:
    """The places from which one runner has made its calls."""

    def __init__(self) -> None:
        #: What each instruction of each frame has called.
        self._callees: dict[tuple[FrameType, int], FrameType] = {}

    def has_looped(self, work: Runner) -> bool:
        """Notes where it is. True if it has come back to a place, which begins a new path."""
        first = (
            getattr(work.get_coro(), "cr_frame", None) if isinstance(work, asyncio.Task) else work
        )
        stack, frame = {}, sys._getframe()
        while frame is not first and (outer := frame.f_back):
            stack[outer, outer.f_lasti] = frame
            frame = outer
        has_looped = any(self._callees.get(place, it) is not it for place, it in stack.items())
        if has_looped:
            self._callees.clear()
        self._callees |= stack
        return has_looped


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]
