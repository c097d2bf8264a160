"""Which task has started which. asyncio does not keep that, and has no hook to share for it."""

import asyncio
import functools
import inspect
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

_Task = asyncio.Task[Any]
_parents: weakref.WeakKeyDictionary[_Task, weakref.ref[_Task]] = weakref.WeakKeyDictionary()
#: The tasks that each task has started, and the jobs that each thread has submitted.
_children: weakref.WeakKeyDictionary[object, weakref.WeakSet[_Task | Future[Any]]]
_children = weakref.WeakKeyDictionary()


def trace(loop: Any) -> None:
    if not isinstance(inspect.unwrap(loop.create_task), _Traced):
        loop.create_task = _Traced(loop.create_task)


@functools.cache
def trace_pools() -> None:
    """A pool does not keep who has submitted a job either."""
    submit: Callable[..., Future[Any]] = ThreadPoolExecutor.submit

    @functools.wraps(submit)
    def traced(*args: Any, **kwargs: Any) -> Future[Any]:
        job = submit(*args, **kwargs)
        _add_child(threading.current_thread(), job)
        return job

    ThreadPoolExecutor.submit = traced  # type: ignore[method-assign]


def has_running_child() -> bool:
    """Whether a task or job that this task or thread has started has yet to end."""
    parent = asyncio.current_task() if asyncio._get_running_loop() else threading.current_thread()
    if parent is None or parent not in _children:
        return False
    if any(not it.done() for it in _children[parent]):
        return True
    del _children[parent]
    return False


def _add_child(parent: object, child: _Task | Future[Any]) -> None:
    if parent not in _children:
        _children[parent] = weakref.WeakSet()
    _children[parent].add(child)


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
            _add_child(parent, task)
        return task
