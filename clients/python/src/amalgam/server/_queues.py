"""Follows the items that handlers put into a queue, until a worker has finished with them.

The worker may write under the locks of the item's transaction, or only log a line. Nothing tells
the two apart, but it is right for both if an abort waits.
"""

import asyncio
import queue
import sys
import threading
import traceback
from collections import deque
from collections.abc import Callable
from typing import Any

from .._lineage import parent_of

_Worker = asyncio.Task[Any] | threading.Thread
_TAKERS = (asyncio.Queue.get.__code__, asyncio.wait_for.__code__)


class Item:
    def __init__(self, workers: "Workers", is_awaited: bool) -> None:
        self._workers, self._is_awaited = workers, is_awaited
        self.worker: _Worker | None = None
        self.is_finished = False

    def is_done(self) -> bool:
        """A queue that has no worker only keeps its items, as any other state of the server."""
        if self.worker is None:
            return self.is_finished or not (self._is_awaited or self._workers.has_any)
        return self.is_finished or self._workers.is_idle(self.worker)


class Workers:
    """Watches who takes from one queue, of asyncio or of the module `queue`."""

    def __init__(self, watched: Any, is_handler: Callable[[], bool]) -> None:
        self.has_any = False
        self._queue, self._is_handler = watched, is_handler
        #: By the identity of what was put.
        self._queued: dict[int, deque[Item]] = {}
        self._in_hand: dict[_Worker, Item] = {}
        self._take, self._task_done = watched._get, watched.task_done
        watched._get, watched.task_done = self._note_taking, self._note_task_done

    @classmethod
    def of(cls, watched: Any, is_handler: Callable[[], bool]) -> "Workers":
        known = getattr(watched._get, "__self__", None)
        return known if isinstance(known, Workers) else cls(watched, is_handler)

    def put(self, value: object, put: Callable[[], None]) -> Item:
        """A thread may take the value before `put` has returned."""
        is_async = isinstance(self._queue, asyncio.Queue)
        getters = self._queue._getters if is_async else self._queue.not_empty._waiters
        alike = self._queued.setdefault(id(value), deque())
        alike.append(item := Item(self, is_awaited=bool(getters)))
        try:
            put()
        except BaseException:
            alike.remove(item)
            raise
        return item

    def is_idle(self, worker: _Worker) -> bool:
        """Whether it has ended, or waits for its next item."""
        if isinstance(worker, asyncio.Task):
            getters = getattr(self._queue, "_getters", ())
            woken = (
                getattr(wake, "__self__", None) for it in getters for wake, _ in it._callbacks or ()
            )
            waiting = (_employer_of(it) for it in woken if isinstance(it, asyncio.Task))
            return worker.done() or worker in waiting
        if top := sys._current_frames().get(worker.ident or 0):
            codes = [frame.f_code for frame, _ in traceback.walk_stack(top)]
            return queue.Queue.get.__code__ in codes and not self._queue.queue and _waits(top)
        return True

    def _note_taking(self) -> object:
        value, worker = self._take(), self._finish()
        is_worker = not self._is_handler()
        self.has_any |= is_worker
        if alike := self._queued.get(id(value)):
            item = alike.popleft()
            if not alike:
                self._queued.pop(id(value), None)
            item.worker, item.is_finished = worker, not is_worker
            if is_worker:
                self._in_hand[worker] = item
        return value

    def _note_task_done(self) -> None:
        self._finish()
        self._task_done()

    def _finish(self) -> _Worker:
        """Whoever is running has finished with its last item."""
        task = asyncio.current_task() if asyncio._get_running_loop() else None
        worker = _employer_of(task) if task else threading.current_thread()
        if item := self._in_hand.pop(worker, None):
            item.is_finished = True
        return worker


def _employer_of(task: asyncio.Task[Any]) -> asyncio.Task[Any]:
    """A task that only takes an item, as that of `wait_for`, passes it to the one that began it."""
    while getattr(task.get_coro(), "cr_code", None) in _TAKERS and (parent := parent_of(task)):
        task = parent
    return task


def _waits(frame: Any) -> bool:
    """It is not on its way out of `get` with an item."""
    return frame.f_code is threading.Condition.wait.__code__
