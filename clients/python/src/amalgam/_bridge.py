"""Lets blocking code wait for work on an event loop, and runs such a loop in the background."""

import _thread
import asyncio
import selectors
import sys
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from importlib import import_module
from typing import Any, NamedTuple, TypeVar, cast

from ._errors import Disconnected, Refused
from ._runtime import ensure_own, this_process

T = TypeVar("T")

#: How often a waiter looks whether the loop is still there.
_CHECK_INTERVAL_S = 1.0


class Bridge(NamedTuple):
    """An event loop, and the process in which it runs."""

    loop: asyncio.AbstractEventLoop
    process: object

    def wait(
        self,
        work: Coroutine[Any, Any, T],
        beside: Callable[[asyncio.Task[T]], Coroutine[Any, Any, Any]] | None = None,
    ) -> T:
        """Runs `work` on the loop, and cancels it if the wait is interrupted.

        `beside` runs there too, and is given the task of `work`.
        """
        tasks: list[asyncio.Task[T]] = []
        wake, await_waking = _new_signal()

        def start() -> None:
            tasks.append(self.loop.create_task(work))
            tasks[0].add_done_callback(lambda _: wake())
            if beside:
                tasks.append(self.loop.create_task(beside(tasks[0])))

        try:
            self._ensure_running()
        except Exception:
            work.close()
            raise
        try:
            self.loop.call_soon_threadsafe(start)
            while not await_waking(timeout=_CHECK_INTERVAL_S):
                self._ensure_running()
        except BaseException:
            self.post(lambda: [task.cancel() for task in tasks])
            raise
        if tasks[0].cancelled():
            raise Disconnected("the event loop that had to do the work is shutting down")
        return tasks[0].result()

    def post(self, step: Callable[[], object]) -> None:
        """Has the loop take a step, unless this process can no longer reach it."""
        if self.process is this_process():
            with suppress(RuntimeError):  # It has closed.
                self.loop.call_soon_threadsafe(step)

    def _ensure_running(self) -> None:
        if sys.is_finalizing():
            raise Refused("the interpreter is exiting, and has stopped its threads: use `atexit`")
        ensure_own(self.process)
        if self.loop.is_closed():
            raise Disconnected("the event loop that had to do the work has closed")
        if asyncio._get_running_loop() is self.loop:
            raise RuntimeError("this would block the event loop that has to do the work: await it")


#: A parent's loop stays here. If it were collected, that would change what the parent's watches.
_backgrounds: dict[object, Bridge] = {}


def background() -> Bridge:
    """This process's loop for blocking code. It starts when it is first needed."""
    process = this_process()
    if (patcher := sys.modules.get("eventlet.patcher")) and patcher.is_monkey_patched("thread"):
        raise RuntimeError(
            "amalgam needs a real thread, and eventlet has patched those: use gevent"
        )
    if process not in _backgrounds:
        # Not the application's kind of loop, which may not bear a fork or a second thread.
        made = Bridge(asyncio.SelectorEventLoop(_new_selector()), process)
        if _backgrounds.setdefault(process, made) is not made:
            made.loop.close()  # Another thread was faster.
        elif not sys.is_finalizing():
            try:
                _start_thread(made.loop.run_forever)
            except RuntimeError:
                _backgrounds.pop(process).loop.close()
                raise
    return _backgrounds[process]


def _gevent() -> Any:
    """The package, if it has patched the standard library."""
    monkey = sys.modules.get("gevent.monkey")
    return sys.modules["gevent"] if monkey and monkey.is_anything_patched() else None


def _new_selector() -> selectors.BaseSelector:
    if gevent := _gevent():
        # Its own selector would run a second hub, and two hubs corrupt each other's events.
        poll = staticmethod(gevent.monkey.get_original("select", "poll"))
        unpatched = type("Selector", (selectors.PollSelector,), {"_selector_cls": poll})
        return cast(selectors.BaseSelector, unpatched())
    return selectors.DefaultSelector()


def _start_thread(run: Callable[[], None]) -> None:
    """A real one, or the loop would count as running in all the application's greenlets too.

    `threading` does not know it, so it survives a later patch, and no exit waits for it.
    """
    start = _thread.start_new_thread
    if gevent := _gevent():
        start = gevent.monkey.get_original("_thread", "start_new_thread")
    start(run, ())


def _new_signal() -> tuple[Callable[[], None], Callable[..., bool]]:
    """A function for any thread to call, and one that waits for that with a `timeout`."""
    if gevent := _gevent():
        event = import_module("gevent.event").Event()
        return partial(gevent.get_hub().loop.run_callback_threadsafe, event.set), event.wait
    lock = threading.Lock()
    lock.acquire()
    return lock.release, lock.acquire
