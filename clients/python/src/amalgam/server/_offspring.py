"""Finds the tasks and threads that handlers start, so that none outlives its transaction's abort.

Otherwise it could overwrite what others commit, once the server has undone the transaction and
freed its locks. Python has no hook for this, so the functions that start such work are wrapped.
What no handler starts passes untouched, and so does what a library starts for itself, such as a
pool's worker, which other transactions share. So does a loop that has no end.
"""

import asyncio
import ctypes
import dis
import functools
import logging
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from importlib import import_module
from types import CodeType, FrameType
from typing import Any

from .._lineage import parent_of
from ._call import Call

_POLL_S = 0.005
#: These start work for whoever has called them.
_AGENTS = {"anyio", "asyncio", "threading", "uvloop"}
_KEPT_MIN = 32
#: How long an abort waits for a daemon thread, or for a task behind a shield.
_DAEMON_WAIT_S = 10.0


class _Timer:
    """A callback that an event loop has yet to run. Not every loop's handle is asyncio's."""

    def __init__(self, handle: asyncio.TimerHandle) -> None:
        self.cancel = handle.cancel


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

    async def stop(self) -> list[threading.Thread]:
        """Cancels timers and tasks, and waits for all. Returns the daemon threads that go on."""
        cancelled: set[Any] = set()
        limit = time.monotonic() + _DAEMON_WAIT_S
        while running := self.running():
            is_late = limit < time.monotonic()
            for work in set(running) - cancelled:
                if isinstance(work, _CANCELLABLE) and (is_late or not _is_shielded(work)):
                    _logger.info("an abort cancels %r, which its handler has started", work)
                    cancelled.add(work)
                    work.cancel()
            if is_late and all(getattr(it, "daemon", False) for it in running):
                _logger.warning("an abort waits no longer for %r", running)
                for thread in running:
                    _end_unless_it_loops(thread)
                return running
            await asyncio.sleep(_POLL_S)
        return []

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
    _wrap(threading.Thread, "start", _note_thread)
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
    start = getattr(owner, name)
    if hasattr(start, "_amalgam_watches"):
        return

    @functools.wraps(start)
    def watched(*args: Any, **kwargs: Any) -> Any:
        started = start(*args, **kwargs)
        context = kwargs.get("context") if name.startswith(("create_", "call_")) else None
        found = handler.get() if context is None else context.get(handler)
        return note(found[0], found[1], args, started) if found and found[1].is_open else started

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
    if code and _is_endless(code.f_code):
        return task
    if offspring.owns(sys._getframe()) or offspring.owns(code):
        offspring.add(task, task.done)
    return task


def _note_timer(call: Call, offspring: Offspring, args: Any, handle: Any) -> Any:
    """Others may depend on a timer, as on one that gives a permit back. So a near one is awaited.

    A far one is cancelled, unless it only calls asyncio, or sets itself again.
    """
    starter, loop = sys._getframe(2), call._link.loop
    module = str(getattr(args[1], "__module__", "")) if args[1:] else ""
    is_asyncios = "asyncio" in module
    is_posted = starter.f_globals.get("__name__") == "asyncio.events"
    is_own = is_posted or (not _is_agent(starter) and offspring.owns(starter))
    if is_asyncios or not is_own or _is_background(call, offspring):
        return handle
    code = getattr(args[1], "__code__", None) if args[1:] else None
    repeats = code and {"call_at", "call_later"} & set(code.co_names)
    # For a time that has come, uvloop returns the handle of `call_soon`.
    when = handle.when() if hasattr(handle, "when") else loop.time()
    is_near = when < loop.time() + _DAEMON_WAIT_S
    if repeats and (not is_near or starter.f_code is code):
        return handle
    timer, has_run = _Timer(handle), asyncio.Event()
    offspring.add(timer, lambda: handle.cancelled() or has_run.is_set())
    if is_near:
        _shielded.add(timer)
        loop.call_at(when + _POLL_S, has_run.set)
    return handle


def _note_submission(call: Call, offspring: Offspring, _: Any, job: Any) -> Any:
    if not _is_background(call, offspring) and offspring.owns(sys._getframe(), "concurrent"):
        offspring.add(job, job.done)
    return job


def _note_thread(_: Call, offspring: Offspring, args: Any, __: Any) -> None:
    target = getattr(thread := args[0], "_target", None) or thread.run
    is_agents = str(getattr(target, "__module__", "")).startswith(("anyio.", "asyncio.unix_events"))
    is_endless = hasattr(target, "__code__") and _is_endless(target.__code__)
    if offspring.owns(sys._getframe()) and not is_agents and not is_endless:
        offspring.add(thread, lambda: not thread.is_alive())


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


def _end_unless_it_loops(thread: threading.Thread) -> None:
    """It gets `SystemExit` before its next line. One that loops may serve the whole process."""
    top = sys._current_frames().get(thread.ident or 0)
    frames = [it for it, _ in traceback.walk_stack(top)] if top else []
    codes = [it.f_code for it in frames if _package_of(it) != "threading"]
    names = {it.opname for code in codes for it in dis.get_instructions(code)}
    if top and not any("JUMP_BACKWARD" in it and "NO_INTERRUPT" not in it for it in names):
        ident = ctypes.c_ulong(thread.ident or 0)
        ctypes.pythonapi.PyThreadState_SetAsyncExc(ident, ctypes.py_object(SystemExit))


@functools.lru_cache(1024)
def _is_endless(code: CodeType) -> bool:
    names = {it.opname for it in dis.get_instructions(code)}
    return "JUMP_BACKWARD" in names and not names & {"RETURN_VALUE", "RETURN_CONST"}


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _is_agent(frame: FrameType) -> bool:
    """The search must not go on past the event loop, to the code that runs that."""
    module = frame.f_globals.get("__name__")
    is_loop = module in ("asyncio.events", "asyncio.runners")
    is_wrapper = module in (__name__, parent_of.__module__)
    return is_wrapper or (_package_of(frame) in _AGENTS and not is_loop)
