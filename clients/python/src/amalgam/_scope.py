"""Which transaction the running code works for, so that its SQL cannot commit alone by accident.

See journal/unjoined-writes-in-python.md.
"""

import functools
import math
import os
import threading
from collections.abc import Iterator
from concurrent.futures.thread import _WorkItem
from contextlib import contextmanager
from contextvars import Context, ContextVar
from importlib import import_module
from typing import Any, NoReturn

from ._errors import Error, Vetoed
from ._imports import after_import

#: Each library that runs SQL or starts work, and the module whose import begins to watch it.
_WATCHERS = {
    "asyncpg": "amalgam._asyncpg_guard",
    "psycopg": "amalgam._psycopg_guard",
    "gevent.greenlet": "amalgam._gevent_scopes",
    "django.db": "amalgam._django_guard",
    "sqlalchemy": "amalgam._sqlalchemy_guard",
}
_REFUSAL = (
    "a write on a connection that has not joined the current transaction would commit by itself, "
    "and stay after an abort. Use the connection that has joined, on its own thread. "
    "If the write is meant to stand alone, do it in `with amalgam.outside():`"
)
#: How long an owner that has committed waits for the hooks of its own calls.
_HOOKS_PATIENCE_S = 10.0

_current: ContextVar["Scope | None"] = ContextVar("amalgam_scope", default=None)
os.register_at_fork(after_in_child=lambda: _current.set(None))


class Scope:
    """An owner's block, a joined request or a handler, with its threads and tasks."""

    def __init__(
        self,
        socket: str | None = None,
        *,
        is_repeated: bool = False,
        is_handler: bool = False,
        can_undo: bool = False,
    ) -> None:
        self.outer = _innermost_open(_current.get())
        around = None if socket else self.outer
        #: The daemon of the owner, if that is in this process.
        self.socket: str | None = around.socket if around else socket
        #: The threads that hold the commit hooks of that owner's calls.
        self.hooks: list[threading.Thread] = around.hooks if around else []
        #: An abort may run its code again.
        self.is_repeated: bool = is_repeated or bool(self.outer and self.outer.is_repeated)
        self.is_owner, self.is_handler = socket is not None, is_handler
        #: Its server hears of each abort, so it may keep state in a database of its own.
        self.can_undo = can_undo
        self.has_ended = self.has_committed = False
        #: Why an owner's block has not committed, unless that was the program's own exception.
        self.failure: Error | None = None
        #: When an owner's transaction can no longer commit, by the monotonic clock.
        self.deadline = math.inf
        self._has_refused = False

    def refuse_write(self, cause: Exception | None = None) -> NoReturn:
        self._has_refused = True
        raise Vetoed(_REFUSAL) from cause

    def ensure_none_refused(self) -> None:
        """The error may have been caught, or have ended a thread that nobody asks."""
        if self._has_refused:
            raise Vetoed(_REFUSAL)

    def await_hooks(self) -> None:
        """A program counts on hooks that have run by the time its commit returns."""
        for thread in self.hooks:
            thread.join(_HOOKS_PATIENCE_S)


def current() -> Scope | None:
    """What an owner has started is free once that has committed, but never after an abort.

    A server itself ends or awaits what its handlers have started.
    """
    scope = _current.get()
    while scope and (scope.has_committed or (scope.is_handler and scope.has_ended)):
        scope = scope.outer
    return scope


def innermost() -> Scope | None:
    """The last that the running code has entered, even if it has ended."""
    return _current.get()


@contextmanager
def borrowed(scope: Scope | None) -> Iterator[None]:
    """Works in a scope that was entered in another context."""
    own = _current.get()
    if scope is own:
        yield
        return
    _current.set(scope)
    try:
        yield
    finally:
        _current.set(own)


class entered:
    """Every handler enters one, and a class costs far less than a `contextmanager`."""

    def __init__(self, scope: Scope) -> None:
        self._scope = scope

    def __enter__(self) -> Scope:
        _watch()
        _current.set(self._scope)
        return self._scope

    def __exit__(self, *_: object) -> None:
        # Blocks may end out of order, or in another context, so a token could not reset this.
        self._scope.has_ended = True
        _current.set(_innermost_open(_current.get()))


@contextmanager
def outside() -> Iterator[None]:
    """Marks SQL that is meant to commit by itself, although a transaction is current.

    It stays after an abort, and each retry runs it again. Threads and tasks that start in this
    block are outside too.
    """
    token = _current.set(None)
    try:
        yield
    finally:
        _current.reset(token)


def note_repeats() -> None:
    """The block that has just begun is one try of `transact`."""
    if scope := _current.get():
        scope.is_repeated = True


def extend_to(context: Context) -> None:
    """For work of the current scope that runs in a context which was made before it."""
    context.run(_current.set, _current.get())


def _innermost_open(scope: Scope | None) -> Scope | None:
    while scope and scope.has_ended:
        scope = scope.outer
    return scope


@functools.cache
def _watch() -> None:
    """It imports no library that the program does not."""
    after_import([*_WATCHERS], lambda library: import_module(_WATCHERS[library]))
    # Tasks inherit the context by themselves. Threads and the jobs of a pool do not.
    _hand_on(threading.Thread, "start", "_bootstrap_inner")
    _hand_on(_WorkItem, "__init__", "run")


def _hand_on(kind: Any, origin: str, method: str) -> None:
    """Runs `method` in the scope in which `origin` was called on the same object."""
    begin, run = getattr(kind, origin), getattr(kind, method)

    @functools.wraps(begin)
    def remember(self: Any, *args: Any, **kwargs: Any) -> Any:
        self._amalgam_scope = _current.get()
        return begin(self, *args, **kwargs)

    @functools.wraps(run)
    def resume(self: Any, *args: Any) -> Any:
        # Two threads may have run `_watch` at once, so this may be wrapped twice.
        _current.set(vars(self).get("_amalgam_scope"))
        return run(self, *args)

    setattr(kind, origin, remember)
    setattr(kind, method, resume)
