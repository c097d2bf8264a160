"""Which task has started which task or job. asyncio does not keep that, and has no hook for it."""

import asyncio
import functools
import inspect
import itertools
import sys
import weakref
from concurrent.futures.thread import _WorkItem
from contextvars import ContextVar
from types import FrameType
from typing import Any

from ._imports import after_import
from ._scope import current

_Task = asyncio.Task[Any]
#: Each with the `moment` of its start.
_parents: weakref.WeakKeyDictionary[_Task, tuple[weakref.ref[_Task], int]]
_parents = weakref.WeakKeyDictionary()
#: In a job of anyio's, which has a copy of its starter's context.
_starter: ContextVar[_Task | None] = ContextVar("amalgam_starter", default=None)

#: A number that is greater each time.
moment = itertools.count().__next__


def trace(loop: Any) -> None:
    if not isinstance(inspect.unwrap(loop.create_task), _Traced):
        loop.create_task = _Traced(loop.create_task)
        _trace_jobs()


def parent_of(task: _Task) -> _Task | None:
    return link[0]() if (link := _parents.get(task)) else None


def between(root: _Task | None, task: _Task) -> list[_Task]:
    """The tasks by way of which `root` has started this one. None, if it has not."""
    found: list[_Task] = []
    while parent := parent_of(found[-1] if found else task):
        if parent is root:
            return found
        found.append(parent)
    return []


def behind_job(root: _Task, job: FrameType) -> list[_Task]:
    """The same for the job that is running, given its first frame."""
    task, outer = _starter.get(), job.f_back
    while outer and not task:
        if outer.f_code is _RUN_JOB:
            task = vars(outer.f_locals["self"]).get("_amalgam_starter")
        outer = outer.f_back
    if not task:
        return []
    above = between(root, task)
    return [task, *above] if above or parent_of(task) is root else []


def running_children(parent: _Task, moments: range) -> list[_Task]:
    """Those that this task has started at such a moment."""
    links = ((it, _parents.get(it)) for it in asyncio.all_tasks(parent.get_loop()))
    return [it for it, link in links if link and link[0]() is parent and link[1] in moments]


class _Traced:
    def __init__(self, create_task: Any) -> None:
        self._create_task = create_task

    def __call__(self, *args: Any, **kwargs: Any) -> _Task:
        task: _Task = self._create_task(*args, **kwargs)
        if parent := asyncio.current_task(task.get_loop()):
            _parents[task] = weakref.ref(parent), moment()
        return task


_RUN_JOB = inspect.unwrap(_WorkItem.run).__code__


@functools.cache
def _trace_jobs() -> None:
    item: Any = _WorkItem
    make = item.__init__

    @functools.wraps(make)
    def remember(self: Any, *args: Any, **kwargs: Any) -> None:
        if current() and asyncio._get_running_loop():
            self._amalgam_starter = asyncio.current_task()
        make(self, *args, **kwargs)

    item.__init__ = remember
    after_import(["anyio.to_thread"], lambda name: _trace_anyio(sys.modules[name]))


def _trace_anyio(to_thread: Any) -> None:
    run = to_thread.run_sync

    @functools.wraps(run)
    async def run_noted(*args: Any, **kwargs: Any) -> Any:
        if not (current() and asyncio._get_running_loop()):
            return await run(*args, **kwargs)
        outer = _starter.get()
        _starter.set(asyncio.current_task())
        try:
            return await run(*args, **kwargs)
        finally:
            _starter.set(outer)

    to_thread.run_sync = run_noted
