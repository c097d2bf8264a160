"""Names the task or thread that makes a call, so that a store can tell parallel ones apart.

A call carries the numbers of its strand and of those that have started it. A store vetoes a write
by a strand that has read the key, if a call without that strand's number has changed it since.
"""

import asyncio
import functools
import secrets
import sys
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import Context, ContextVar, copy_context
from types import FrameType
from typing import Any

#: The methods that make a call.
CALLS = ("call", "carry", "request")
#: A strand that is nested deeper passes for its parent.
_INHERITED_MAX = 12
_OWN_MAX = 4
_KEPT_MIN = 32


class Children:
    """Tasks, or jobs of a thread pool, that one strand has started."""

    __slots__ = ("_all", "_kept_max")

    def __init__(self) -> None:
        self._all: list[weakref.ref[Any]] = []
        self._kept_max = _KEPT_MIN

    def add(self, child: asyncio.Task[Any] | Future[Any]) -> None:
        if len(self._all) > self._kept_max:
            self._all = [ref for ref in self._all if (it := ref()) and not it.done()]
            self._kept_max = 2 * len(self._all) + _KEPT_MIN
        self._all.append(weakref.ref(child))

    def last_running(self) -> Any:
        while self._all:
            if (last := self._all[-1]()) and not last.done():
                return last
            self._all.pop()
        return None


class _Strand:
    """A stretch of one task's or thread's work."""

    __slots__ = (
        "beside",
        "children",
        "inherited",
        "is_blocking_owner",
        "own",
        "principal",
        "runner",
        "spares",
        "thread",
    )

    def __init__(self, runner: object, inherited: tuple[int, ...], own: tuple[int, ...]) -> None:
        self.runner, self.inherited, self.own = runner, inherited, own
        self.thread = threading.get_ident()
        #: For a deputy: the thread, job or greenlet for which it works.
        self.principal: object = None
        self.is_blocking_owner = False
        #: Those started since it took its last number, and those that ran when it did.
        self.children = Children()
        self.beside: Children | None = None
        #: Own numbers that only tell apart calls which it has fanned out.
        self.spares: tuple[int, ...] = ()

    def renewed(self, is_spare: bool) -> "_Strand":
        """The same with a further number. The first stays, since it alone covers every read."""
        own, number = self.own, new_number()
        if len(own) >= _OWN_MAX:
            dropped = next((it for it in own[1:] if it in self.spares), own[1])
            own = tuple(it for it in own if it != dropped)
        strand = _Strand(self.runner, self.inherited, (*own, number))
        strand.spares = tuple(it for it in self.spares if it in own) + (number,) * is_spare
        strand.beside, strand.is_blocking_owner = self.children, self.is_blocking_owner
        return strand


_strand: ContextVar[_Strand | None] = ContextVar("amalgam_strand", default=None)
#: For each job of a blocking owner: that owner, and its numbers when it submitted the job.
_origins: weakref.WeakKeyDictionary[Future[Any], tuple[object, tuple[int, ...]]]
_origins = weakref.WeakKeyDictionary()


def begin() -> None:
    """This task or thread is an owner's or a handler's own, which needs no number at first."""
    strand, runner = _strand.get(), _runner()
    if strand is None or strand.runner != runner:
        _strand.set(_Strand(runner, (), ()))
        return
    strand.beside = None
    if len(strand.inherited) > _INHERITED_MAX // 2:
        # Its children need room, but it may still be part of another transaction.
        strand.inherited = strand.inherited[:3] + strand.inherited[-2:]


def begin_blocking() -> object:
    """The same for an owner that blocks. Returns what its deputies will have as their principal."""
    _trace_pools()
    begin()
    strand = _current()
    strand.is_blocking_owner = True
    return _principal_of(strand)


def expect_call(root: asyncio.Task[Any] | None) -> None:
    """A call's coroutine is being made. `gather` or `wait_for` may give it to a new task."""
    strand = _current_beside_children()
    if not strand.inherited + strand.own and strand.runner and asyncio.current_task() is not root:
        strand.own = (new_number(),)  # It has begun a transaction of its own, but calls in another.


def numbers() -> tuple[int, ...]:
    """Those for a call that is made now."""
    strand = _current_beside_children()
    if strand.spares and strand.spares[-1] == strand.own[-1]:
        strand.spares = strand.spares[:-1]
    return strand.inherited + strand.own


def principal() -> object:
    """The thread, job or greenlet that calls, or None for a task."""
    return _current().principal


def numbers_at_submission(owner: object) -> tuple[int, ...] | None:
    """If a job calls that this blocking owner has submitted: the numbers that it had then."""
    job = _future_of(runner) if isinstance(runner := principal(), weakref.ref) else None
    origin = _origins.get(job) if job else None
    return origin[1] if origin and origin[0] == owner else None


def calling_thread(owner: object) -> dict[object, Callable[[], bool]]:
    """The principal that calls, unless it is the owner, and whether that is over."""
    strand = _current()
    runner: Any = strand.principal

    def is_over() -> bool:
        if isinstance(runner, weakref.ref):
            return (job := _future_of(runner)) is None or job.done()
        if isinstance(runner, int):
            return all(it.ident != runner for it in threading.enumerate())
        return bool(runner.dead)

    return {runner: is_over} if runner is not None and runner != owner and strand.own else {}


def has_child_beside() -> bool:
    """Whether a child still runs that did when this strand last made a call."""
    return bool((beside := _current().beside) and beside.last_running())


def children() -> Children | None:
    """To be asked before a task is started, which must then be added."""
    if (strand := _strand.get()) is None or strand.runner is None:
        return None
    return _current().children


def for_deputy() -> Context:
    """The context for a task that works in this thread's name."""
    strand = _current_beside_children()
    context = copy_context()
    deputy = _Strand(None, strand.inherited, strand.own)
    deputy.principal, deputy.beside = _principal_of(strand), strand.beside
    context.run(_strand.set, deputy)
    return context


def _current_beside_children() -> _Strand:
    strand = _current()
    if child := strand.children.last_running():
        # That child runs beside whatever comes now, so it is no part of it.
        work = child.get_coro() if isinstance(child, asyncio.Task) else None
        _strand.set(strand := strand.renewed(is_spare=getattr(work, "__name__", "") in CALLS))
    return strand


def _current() -> _Strand:
    strand = _strand.get()
    if strand and strand.runner is None:
        return strand
    runner = _runner()
    if strand is None or strand.runner != runner:
        if strand and strand.thread == threading.get_ident() and not asyncio._get_running_loop():
            strand = None  # A pool's thread has kept it from its last job.
        inherited = strand.inherited + strand.own if strand else ()
        own = (new_number(),) if len(inherited) < _INHERITED_MAX else ()
        strand = _Strand(runner, inherited[: _INHERITED_MAX + _OWN_MAX], own)
        _strand.set(strand)
    return strand


def new_number() -> int:
    return secrets.randbits(64) | 1


def _runner() -> object:
    """The task, the job of a thread pool, or else the thread."""
    if asyncio._get_running_loop() and (task := asyncio.current_task()):
        return weakref.ref(task)
    frame: FrameType | None = sys._getframe()
    while frame:
        if frame.f_code.co_qualname == "_WorkItem.run":
            return weakref.ref(frame.f_locals["self"])
        frame = frame.f_back
    return threading.get_ident()


def _future_of(runner: weakref.ref[Any]) -> Any:
    return getattr(work := runner(), "future", work)


def _principal_of(strand: _Strand) -> object:
    """Greenlets have strands of their own, but share their thread."""
    greenlet = getattr(sys.modules.get("greenlet"), "getcurrent", lambda: None)()
    is_spawned = greenlet is not None and greenlet.parent is not None
    return greenlet if is_spawned and isinstance(strand.runner, int) else strand.runner


@functools.cache
def _trace_pools() -> None:
    """A pool does not keep who has submitted a job, and has no hook for it."""
    submit: Callable[..., Future[Any]] = ThreadPoolExecutor.submit

    @functools.wraps(submit)
    def traced(*args: Any, **kwargs: Any) -> Future[Any]:
        job = submit(*args, **kwargs)
        strand = _strand.get()
        if strand and strand.is_blocking_owner and strand.runner == _runner():
            strand.children.add(job)
            _origins[job] = _principal_of(strand), strand.inherited + strand.own
        return job

    ThreadPoolExecutor.submit = traced  # type: ignore[method-assign]
