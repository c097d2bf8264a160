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

from .._lineage import moment, parent_of, running_children

_Worker = asyncio.Task[Any] | threading.Thread
_TAKERS = (asyncio.Queue.get.__code__, asyncio.wait_for.__code__)
#: A task that runs one of these works on no item.
_IDLERS = (asyncio.Queue.get.__code__, asyncio.Event.wait.__code__)
#: For a worker that now and then leaves out `task_done`.
_IN_HAND_MAX = 1 << 16


class Item:
    def __init__(self, workers: "Workers", is_awaited: bool) -> None:
        self._workers, self._is_awaited = workers, is_awaited
        self.worker: _Worker | None = None
        self._taken_at = 0
        self._finished_at: int | None = None

    def hand_to(self, worker: _Worker) -> None:
        self.worker, self._taken_at = worker, moment()

    def finish(self) -> None:
        self._finished_at = moment()

    def is_done(self) -> bool:
        """A queue that has no worker only keeps its items, as any other state of the server."""
        is_finished = self._finished_at is not None
        if self.worker is None:
            return is_finished or not (self._is_awaited or self._workers.has_any)
        if not (is_finished or self._workers.is_idle(self.worker)):
            return False
        if not isinstance(self.worker, asyncio.Task):
            return True
        # The worker may have left the item to a task of its own.
        tasks = running_children(self.worker, range(self._taken_at, self._finished_at or moment()))
        return all(getattr(it.get_coro(), "cr_code", None) in _IDLERS for it in tasks)


class Workers:
    """Watches who takes from one queue, of asyncio or of the module `queue`."""

    def __init__(self, watched: Any, is_handler: Callable[[], bool]) -> None:
        self.has_any = False
        self._queue, self._is_handler = watched, is_handler
        #: By the identity of what was put.
        self._queued: dict[int, deque[Item]] = {}
        #: What each has taken, and not finished. `None` stands for what no handler has put.
        self._in_hand: dict[_Worker, deque[Item | None]] = {}
        #: A worker has called `task_done`. From then on only that ends an item, since a worker may
        #: take several before it works on the first.
        self._is_counted = False
        self._lock = threading.Lock()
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
        """Whether it has ended, or waits for its next item with none in hand."""
        if self._is_counted:
            return worker.done() if isinstance(worker, asyncio.Task) else not worker.is_alive()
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
        value, worker, item = self._take(), _running(), None
        if not self._is_counted:
            self._finish_oldest(worker)
        if alike := self._queued.get(id(value)):
            item = alike.popleft()
            if not alike:
                self._queued.pop(id(value), None)
        if not self._is_handler():
            self.has_any = True
            with self._lock:
                self._in_hand.setdefault(worker, deque(maxlen=_IN_HAND_MAX)).append(item)
            if item:
                item.hand_to(worker)
        elif item:
            item.finish()
        return value

    def _note_task_done(self) -> None:
        if self._finish_oldest(_running()):
            self._is_counted = True
        elif self._is_counted:
            self._finish_all_if_last()
        self._task_done()

    def _finish_oldest(self, worker: _Worker) -> bool:
        with self._lock:
            if not (items := self._in_hand.get(worker)):
                return False
            if item := items.popleft():
                item.finish()
            if not items:
                del self._in_hand[worker]
            return True

    def _finish_all_if_last(self) -> None:
        """For a `task_done` by one who has taken nothing, so that its item is not known."""
        is_async = isinstance(self._queue, asyncio.Queue)
        unfinished = self._queue._unfinished_tasks if is_async else self._queue.unfinished_tasks
        if unfinished - self._queue.qsize() <= 1:
            for worker in list(self._in_hand):
                while self._finish_oldest(worker):
                    pass


def _running() -> _Worker:
    task = asyncio.current_task() if asyncio._get_running_loop() else None
    return _employer_of(task) if task else threading.current_thread()


def _employer_of(task: asyncio.Task[Any]) -> asyncio.Task[Any]:
    """A task that only takes an item, as that of `wait_for`, passes it to the one that began it."""
    while getattr(task.get_coro(), "cr_code", None) in _TAKERS and (parent := parent_of(task)):
        task = parent
    return task


def _waits(frame: Any) -> bool:
    """It is not on its way out of `get` with an item."""
    return frame.f_code is threading.Condition.wait.__code__
