"""Finds the tasks and threads that handlers start, so that none outlives its transaction's abort.

Otherwise it could overwrite what others commit, once the server has undone the transaction and
freed its locks. Python has no hook for this, so the functions that start such work are wrapped.
What a handler's own code starts is its transaction's, unless it starts that in an empty
`contextvars.Context`. What a library starts for itself, such as a pool's worker, passes untouched.
"""

import asyncio
import functools
import logging
import queue
import sys
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from importlib import import_module
from types import FrameType
from typing import Any

from .._errors import Vetoed
from .._lineage import parent_of
from .._scope import Scope
from ._call import Call
from ._queues import Item, Workers

_POLL_S = 0.005
#: These start work for whoever has called them.
_AGENTS = {"anyio", "asyncio", "threading", "uvloop"}
_KEPT_MIN = 32
#: How long an abort waits for a task behind a shield, or for an item in a queue.
_PATIENCE_S = 10.0
_ADVICE = "start work that is no part of the transaction in an empty `contextvars.Context`"


class _Timer:
    """A callback that an event loop may have yet to run. Not every loop's handle is asyncio's."""

    def __init__(self, handle: asyncio.TimerHandle) -> None:
        self._handle, self._is_cancelled = handle, False

    def cancel(self) -> None:
        self._is_cancelled = True
        self._handle.cancel()

    def done(self) -> bool:
        return self._is_cancelled or self._handle.cancelled()

    def __repr__(self) -> str:
        return repr(self._handle)


_CANCELLABLE = (asyncio.Task, _Timer, threading.Timer)

_logger = logging.getLogger("amalgam")
_shielded: weakref.WeakSet[Any] = weakref.WeakSet()


class Offspring:
    """What the handlers of one transaction have started."""

    def __init__(self, package: str) -> None:
        #: The server's own, which is no library even if it is installed as one.
        self.package = package
        self.is_open = True
        #: The server will not be told of a commit, but only that the transaction is over.
        self.hears_no_commit = False
        self._running: dict[Any, Callable[[], bool]] = {}
        self._kept_max = _KEPT_MIN

    def add(self, work: Any, is_done: Callable[[], bool]) -> None:
        """Any thread may call this."""
        self._running[work] = is_done
        if len(self._running) > self._kept_max:
            self._kept_max = 2 * len(self.running()) + _KEPT_MIN

    def running(self) -> list[Any]:
        for work, is_done in self._running.copy().items():
            if is_done():
                self._running.pop(work, None)
        return list(self._running)

    def note_shields(self) -> None:
        """For a `shield` that was imported by its name. It shows until its awaiter has unwound."""
        for work in self.running():
            callbacks = (isinstance(work, asyncio.Task) and work._callbacks) or ()
            if any(getattr(it, "__qualname__", "").startswith("shield.") for it, _ in callbacks):
                _shielded.add(work)

    async def stop(self) -> None:
        """Cancels timers and tasks, and waits for all."""
        cancelled: set[Any] = set()
        limit = time.monotonic() + _PATIENCE_S
        while running := self.running():
            is_late = limit < time.monotonic()
            for work in set(running) - cancelled:
                if isinstance(work, _CANCELLABLE) and (is_late or not _is_shielded(work)):
                    _logger.warning("an abort cancels %r: %s", work, _ADVICE)
                    cancelled.add(work)
                    work.cancel()
            if is_late and all(isinstance(it, Item) for it in running):
                return _logger.error("an abort waits no longer for its items in a queue")
            await asyncio.sleep(_POLL_S)

    def owns(self, frame: FrameType | None, agent: str = "") -> bool:
        """Whether this code is the application's, or works for code that is."""
        while frame and (_is_agent(frame) or _package_of(frame) == agent):
            frame = frame.f_back
        if frame is None:
            return False
        package, path = _package_of(frame), frame.f_code.co_filename
        is_installed = "site-packages" in path or "dist-packages" in path
        is_library = is_installed or package in sys.stdlib_module_names or package == "amalgam"
        return package == self.package or not is_library


#: The handler that the running code works for.
handler: ContextVar[tuple[Call, Offspring] | None] = ContextVar("amalgam_handler", default=None)


def watch(call: Call, offspring: Offspring) -> None:
    """Applies to this task and its children. The reply also waits for their executor jobs."""
    call._threads, offspring.hears_no_commit = set(), False
    handler.set((call, offspring))
    _wrap(call._link.loop, "run_in_executor", _note_job)
    _wrap(call._link.loop, "create_task", _note_task)
    _wrap(call._link.loop, "call_at", _note_timer)
    _wrap(call._link.loop, "call_later", _note_timer)
    _wrap(asyncio, "shield", _note_shield)
    _wrap(ThreadPoolExecutor, "submit", _note_submission)
    _wrap_around(threading.Thread, "start", _start_thread)
    _wrap_around(asyncio.Queue, "put_nowait", _put)
    _wrap_around(queue.Queue, "put", _put)
    if "anyio" in sys.modules:
        _wrap_anyio()


@functools.cache
def _wrap_anyio() -> None:
    """Its threads run `def` endpoints, and go on if the task that awaits them is cancelled."""
    backend = import_module("anyio._backends._asyncio").AsyncIOBackend
    run = backend.run_sync_in_worker_thread

    async def watched(work: Any, *args: Any, **kwargs: Any) -> Any:
        if not (found := handler.get()) or not found[1].is_open or _is_background(*found):
            return await run(work, *args, **kwargs)
        working, is_awaited = threading.Lock(), True

        def guarded(*arguments: Any) -> Any:
            with working:
                return work(*arguments) if is_awaited else None

        found[1].add(guarded, lambda: not is_awaited and not working.locked())
        try:
            return await run(guarded, *args, **kwargs)
        finally:
            is_awaited = False

    backend.run_sync_in_worker_thread = staticmethod(watched)


def _wrap(owner: Any, name: str, note: Callable[[Call, Offspring, Any, Any], Any]) -> None:
    """`note` is given what the function has started for a handler."""
    _wrap_around(owner, name, lambda call, it, args, start: note(call, it, args, start()))


def _wrap_around(
    owner: Any, name: str, around: Callable[[Call, Offspring, Any, Callable[[], Any]], Any]
) -> None:
    start = getattr(owner, name)
    if hasattr(start, "_amalgam_watches"):
        return

    @functools.wraps(start)
    def watched(*args: Any, **kwargs: Any) -> Any:
        context = kwargs.get("context") if name.startswith(("create_", "call_")) else None
        found = handler.get() if context is None else context.get(handler)
        if found and found[1].is_open:
            return around(found[0], found[1], args, functools.partial(start, *args, **kwargs))
        return start(*args, **kwargs)

    vars(watched)["_amalgam_watches"] = True
    setattr(owner, name, watched)


def _note_job(call: Call, offspring: Offspring, _: Any, job: asyncio.Future[Any]) -> Any:
    if call._threads is not None:
        call._threads.add(job)
        job.add_done_callback(call._threads.discard)
    elif _is_background(call, offspring):
        return job
    offspring.add(job, job.done)
    return asyncio.shield(job)


def _note_task(_: Call, offspring: Offspring, __: Any, task: asyncio.Task[Any]) -> Any:
    code = getattr(task.get_coro(), "cr_frame", None)
    if offspring.owns(sys._getframe()) or offspring.owns(code):
        offspring.add(task, task.done)
    return task


def _note_timer(call: Call, offspring: Offspring, args: Any, handle: Any) -> Any:
    """One that only calls asyncio is left alone, and so is one that asyncio sets for itself."""
    starter = sys._getframe(3)
    module = str(getattr(args[1], "__module__", "")) if args[1:] else ""
    is_posted = starter.f_globals.get("__name__") == "asyncio.events"
    is_own = is_posted or (not _is_agent(starter) and offspring.owns(starter))
    if is_own and "asyncio" not in module and not _is_background(call, offspring):
        offspring.add(timer := _Timer(handle), timer.done)
    return handle


def _note_submission(call: Call, offspring: Offspring, _: Any, job: Any) -> Any:
    if not _is_background(call, offspring) and offspring.owns(sys._getframe(), "concurrent"):
        offspring.add(job, job.done)
    return job


def _start_thread(call: Call, offspring: Offspring, args: Any, start: Callable[[], None]) -> None:
    """An abort must wait for a thread, since nothing can stop one. A daemon may never end."""
    target = getattr(thread := args[0], "_target", None) or thread.run
    is_agents = str(getattr(target, "__module__", "")).startswith(("anyio.", "asyncio.unix_events"))
    if is_agents or not offspring.owns(sys._getframe()):
        return start()
    if thread.daemon and not isinstance(thread, threading.Timer):
        if _is_background(call, offspring):
            return start()
        why = f"a handler starts a daemon thread, which may outlive an abort: {_ADVICE}"
        raise call._doom(Vetoed(f"{why}, or else pass `daemon=False`"))
    start()
    offspring.add(thread, lambda: not thread.is_alive())


def _put(call: Call, offspring: Offspring, args: Any, put: Callable[[], None]) -> None:
    if (
        len(args) < 2
        or _is_background(call, offspring)
        or not offspring.owns(sys._getframe(), "queue")
    ):
        return put()
    item = Workers.of(args[0], lambda: handler.get() is not None).put(args[1], put)
    offspring.add(item, item.is_done)


def _note_shield(_: Call, __: Offspring, args: Any, shield: Any) -> Any:
    _shielded.update(it for it in args if asyncio.isfuture(it) or asyncio.iscoroutine(it))
    return shield


def _is_background(call: Call, offspring: Offspring) -> bool:
    """Whether this task is none of the handler's, as when a framework goes on after a response."""
    if call._threads is not None or not asyncio._get_running_loop():
        return False
    return asyncio.current_task() not in offspring._running


def _is_shielded(work: Any) -> bool:
    """A shield also covers the tasks that are started behind it."""
    while isinstance(work, asyncio.Task) and work not in _shielded:
        if work.get_coro() in _shielded:
            return True
        work = parent_of(work)
    return work in _shielded


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _is_agent(frame: FrameType) -> bool:
    """The search must not go on past the event loop, to the code that runs that."""
    module = frame.f_globals.get("__name__")
    is_loop = module in ("asyncio.events", "asyncio.runners")
    is_wrapper = module in (__name__, parent_of.__module__, Scope.__module__)
    return is_wrapper or (_package_of(frame) in _AGENTS and not is_loop)
