"""Finds operations that nobody awaited, so that a transaction does not commit without them."""

import asyncio
import functools
import inspect
from collections.abc import Callable, Coroutine, Iterator
from contextlib import suppress
from typing import Any, TypeVar, cast

from ._errors import Vetoed
from ._lineage import between

F = TypeVar("F", bound=Callable[..., Coroutine[Any, Any, Any]])

_KEPT_MIN = 32
#: The methods that make a call.
_CALLS = ("call", "carry", "request")
#: In Python 3.14 a cancelled `shield` leaves this on its task. It takes the error, only to log it.
_LOG_ON_EXCEPTION: Any = getattr(asyncio.tasks, "_log_on_exception", None)


class Operations:
    """The coroutines that were made for one owner or handler, and may not have finished."""

    __slots__ = ("_futures", "_futures_max", "_kept_max", "_must_finish", "root")

    def __init__(self) -> None:
        self._must_finish: dict[Any, bool] = {}
        self._kept_max = self._futures_max = _KEPT_MIN
        #: The tasks that have run operations, and the futures to which those pass their errors.
        self._futures: set[asyncio.Future[Any]] = set()
        #: The owner's or the handler's own task. Whatever awaits that is no part of the work.
        self.root: asyncio.Task[Any] | None = None

    def watch(self, task: asyncio.Task[Any] | None) -> None:
        if task is not None and task is not self.root and task not in self._futures:
            for future in [task, *between(self.root, task)]:
                self._follow(future)

    def _follow(self, future: asyncio.Future[Any]) -> None:
        if future is self.root or future in self._futures:
            return
        if len(self._futures) > self._futures_max:
            self._futures = {it for it in self._futures if not it.done() or _has_unseen_error(it)}
            self._futures_max = 2 * len(self._futures) + _KEPT_MIN
        self._futures.add(future)
        if _LOG_ON_EXCEPTION:
            _keep_error_unseen(future)
        for follower in _followers(future):
            if _LOG_ON_EXCEPTION and not isinstance(follower, asyncio.Task):
                follower.add_done_callback(functools.partial(_keep_error_unseen, future))
            self._follow(follower)

    def add(self, operation: Coroutine[Any, Any, Any], must_finish: bool) -> None:
        """Any thread may call this."""
        self._must_finish[operation] = must_finish
        if len(self._must_finish) > self._kept_max:
            for kept in self._must_finish.copy():
                if kept.cr_frame is None:
                    self._must_finish.pop(kept, None)
            self._kept_max = 2 * len(self._must_finish) + _KEPT_MIN

    def veto(self) -> Vetoed | None:
        """The error for an operation that would be lost if the work ended now."""
        for operation, must_finish in self._must_finish.copy().items():
            if operation.cr_frame is not None and (
                must_finish or inspect.getcoroutinestate(operation) == inspect.CORO_CREATED
            ):
                return Vetoed(f"`{operation.__name__}` was not awaited: put `await` before it")
        return None

    def veto_of_failed_task(self) -> Vetoed | None:
        """The error for a task whose exception nobody has taken. This takes it."""
        for future in filter(_has_unseen_error, self._futures):
            return Vetoed(f"a task was not awaited, and has failed: {future.exception()!r}")
        return None


def _has_unseen_error(future: asyncio.Future[Any]) -> bool:
    """This is the flag behind asyncio's "exception was never retrieved". It has no public form."""
    return future._log_traceback


def _keep_error_unseen(future: asyncio.Future[Any], _: object = None) -> None:
    future.remove_done_callback(_LOG_ON_EXCEPTION)


def _followers(future: asyncio.Future[Any]) -> Iterator[asyncio.Future[Any]]:
    """The task that awaits a future, or what `gather` or `shield` has returned for it."""
    for callback, _ in future._callbacks or ():
        held = [getattr(callback, "__self__", None)]
        for cell in getattr(callback, "__closure__", None) or ():
            with suppress(ValueError):  # It is empty.
                held.append(cell.cell_contents)
        yield from (it for it in held if isinstance(it, asyncio.Future))


def must_start(method: F) -> F:
    """Marks a method that may be left unfinished, as a read may."""
    return _tracked(method, must_finish=False)


def must_finish(method: F) -> F:
    """Marks a method without whose result the work is not complete, as a call or a write."""
    return _tracked(method, must_finish=True)


def _tracked(method: F, must_finish: bool) -> F:
    is_call = method.__name__ in _CALLS

    @functools.wraps(method)
    def track(self: Any, /, *args: Any, **kwargs: Any) -> Coroutine[Any, Any, Any]:
        # It belongs to the flow that creates it, although `gather` runs it in a task of its own.
        operation = method(self._for_call() if is_call else self._in_flow(), *args, **kwargs)
        if must_finish and not is_call:
            self._flows.note_work(is_change=True)
        self._operations.add(operation, must_finish)
        return operation

    return cast(F, track)
