"""Which task has started which. asyncio does not keep that, and has no hook to share for it."""

import asyncio
import inspect
import weakref
from typing import Any

_Task = asyncio.Task[Any]
_parents: weakref.WeakKeyDictionary[_Task, weakref.ref[_Task]] = weakref.WeakKeyDictionary()


def trace(loop: Any) -> None:
    if not isinstance(inspect.unwrap(loop.create_task), _Traced):
        loop.create_task = _Traced(loop.create_task)


def parent_of(task: _Task) -> _Task | None:
    return link() if (link := _parents.get(task)) else None


def between(root: _Task | None, task: _Task) -> list[_Task]:
    """The tasks by way of which `root` has started this one. None, if it has not."""
    found: list[_Task] = []
    while (link := _parents.get(found[-1] if found else task)) and (parent := link()):
        if parent is root:
            return found
        found.append(parent)
    return []


class _Traced:
    def __init__(self, create_task: Any) -> None:
        self._create_task = create_task

    def __call__(self, *args: Any, **kwargs: Any) -> _Task:
        task: _Task = self._create_task(*args, **kwargs)
        if parent := asyncio.current_task(task.get_loop()):
            _parents[task] = weakref.ref(parent)
        return task
