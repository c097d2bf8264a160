"""Finds operations that nobody awaited, so that a transaction does not commit without them."""

import functools
import inspect
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar, cast

from ._errors import Vetoed

F = TypeVar("F", bound=Callable[..., Coroutine[Any, Any, Any]])

_KEPT_MIN = 32


class Operations:
    """The coroutines that were made for one owner or handler, and may not have finished."""

    __slots__ = ("_kept_max", "_must_finish")

    def __init__(self) -> None:
        self._must_finish: dict[Any, bool] = {}
        self._kept_max = _KEPT_MIN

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


def must_start(method: F) -> F:
    """Marks a method that is part of its transaction once it has started, as a call is."""
    return _tracked(method, must_finish=False)


def must_finish(method: F) -> F:
    """Marks a method that has no effect until it has finished, as a write may wait for a lock."""
    return _tracked(method, must_finish=True)


def _tracked(method: F, must_finish: bool) -> F:
    @functools.wraps(method)
    def track(self: Any, /, *args: Any, **kwargs: Any) -> Coroutine[Any, Any, Any]:
        operation = method(self, *args, **kwargs)
        self._operations.add(operation, must_finish)
        return operation

    return cast(F, track)
