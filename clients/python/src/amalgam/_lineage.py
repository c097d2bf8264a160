"""Which task has started which. asyncio does not keep that, and has no hook to share for it."""

import asyncio
import inspect
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any

from . import _strands

_TURN_S = 1.0
_POLL_S = 0.001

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
    """Lets a task or thread call once the others that have called are over, or after a second."""

    def __init__(self) -> None:
        #: With each, whether it is over.
        self._callers: dict[object, Callable[[], bool]] = {}
        self._queue = asyncio.Lock()
        self._lets_children_go_first = True
        self._owners_number = _strands.new_number()
        #: Those that were alive at some call of a blocking owner.
        self._threads_beside: set[threading.Thread] = set()

    def owners_numbers(self, is_owner: bool, is_its_job: bool) -> tuple[int, ...]:
        """Turns hide the overlap that has shown a race. So whoever may run beside an owner that
        blocks lacks its number."""
        if is_owner:
            self._threads_beside.update(threading.enumerate())
        caller = _strands.principal()
        is_later_thread = isinstance(caller, int) and not any(
            it.ident == caller and it.is_alive() for it in self._threads_beside
        )
        return (self._owners_number,) if is_owner or is_its_job or is_later_thread else ()

    async def await_turn(self, root: _Task | None, task: _Task, blocking_owner: object) -> None:
        await self._await_children()
        tasks = [task, *between(root, task)]
        own = _strands.calling_thread(blocking_owner)
        own |= {it: it.done for it in tasks if it is not root}
        # The children of one that has the turn must not wait behind those who wait for that.
        queue = asyncio.Lock() if own.keys() & self._callers.keys() else self._queue
        if self._has_rival(own):
            async with queue:
                limit = time.monotonic() + _TURN_S
                while self._has_rival(own):
                    if limit < time.monotonic():
                        self._callers.clear()
                    else:
                        await asyncio.sleep(_POLL_S)
        self._callers |= own

    async def _await_children(self) -> None:
        """A child cannot wait for its parent's end, since the parent may be awaiting it."""
        limit = time.monotonic() + _TURN_S
        while self._lets_children_go_first and _strands.has_child_beside():
            await asyncio.sleep(_POLL_S)
            if limit < time.monotonic():
                self._lets_children_go_first = False

    def _has_rival(self, own: dict[object, Callable[[], bool]]) -> bool:
        self._callers = {it: is_over for it, is_over in self._callers.items() if not is_over()}
        return bool(self._callers.keys() - own.keys())


class _Traced:
    def __init__(self, create_task: Any) -> None:
        self._create_task = create_task

    def __call__(self, *args: Any, **kwargs: Any) -> _Task:
        children = _strands.children() if asyncio._get_running_loop() else None
        task: _Task = self._create_task(*args, **kwargs)
        if children:
            children.add(task)
        if parent := asyncio.current_task(task.get_loop()):
            _parents[task] = weakref.ref(parent)
        return task
