"""Which task has started which. asyncio does not keep that, and has no hook to share for it."""

import asyncio
import inspect
import weakref
from typing import Any

from . import _strands

_TURN_S = 1.0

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


class OneByOne:
    """Lets a task call once the others that have called are over, or have had a second."""

    def __init__(self) -> None:
        self._callers: set[_Task] = set()
        self._queue = asyncio.Lock()

    async def await_turn(self, root: _Task | None, task: _Task) -> None:
        own = {task, *between(root, task)}
        if self._rivals(own):
            async with self._queue:
                if rivals := self._rivals(own):
                    await asyncio.wait(rivals, timeout=_TURN_S)
                    self._callers -= rivals
        self._callers |= {it for it in own if it is not root}

    def _rivals(self, own: set[_Task]) -> set[_Task]:
        self._callers = {it for it in self._callers if not it.done()}
        return self._callers - own


class _Traced:
    def __init__(self, create_task: Any) -> None:
        self._create_task = create_task

    def __call__(self, *args: Any, **kwargs: Any) -> _Task:
        children = _strands.children() if asyncio._get_running_loop() else []
        task: _Task = self._create_task(*args, **kwargs)
        children.append(weakref.ref(task))
        if parent := asyncio.current_task(task.get_loop()):
            _parents[task] = weakref.ref(parent)
        return task
