"""Names the task or thread that makes a call, so that a store can tell parallel ones apart.

A call carries the numbers of its strand and of those that have started it. A store vetoes a write
by a strand that has read the key, if a call without that strand's number has changed it since.
"""

import asyncio
import secrets
import sys
import threading
import weakref
from collections.abc import Callable
from contextvars import Context, ContextVar, copy_context
from types import FrameType
from typing import Any

#: A strand that is nested deeper passes for its parent.
_INHERITED_MAX = 12
_OWN_MAX = 4


class _Strand:
    """A stretch of one task's or thread's work."""

    __slots__ = ("children", "inherited", "own", "principal", "runner", "thread")

    def __init__(self, runner: object, inherited: tuple[int, ...], own: tuple[int, ...]) -> None:
        self.runner, self.inherited, self.own = runner, inherited, own
        self.thread = threading.get_ident()
        #: For a deputy: the runner for which it works.
        self.principal: object = None
        self.children: list[weakref.ref[asyncio.Task[Any]]] = []

    def has_running_child(self) -> bool:
        while self.children and ((last := self.children[-1]()) is None or last.done()):
            self.children.pop()
        return bool(self.children)


_strand: ContextVar[_Strand | None] = ContextVar("amalgam_strand", default=None)


def begin() -> None:
    """This task or thread is an owner's or a handler's own, which needs no number at first."""
    strand, runner = _strand.get(), _runner()
    if strand is None or strand.runner != runner or len(strand.inherited) > _INHERITED_MAX // 2:
        _strand.set(_Strand(runner, (), ()))


def numbers() -> tuple[int, ...]:
    """Those for a call that is made now."""
    strand = _current()
    if strand.has_running_child():
        # That child runs beside whatever comes now, so it is no part of it.
        strand = _Strand(strand.runner, strand.inherited, (*strand.own, _new())[-_OWN_MAX:])
        _strand.set(strand)
    return strand.inherited + strand.own


def is_thread() -> bool:
    return _current().runner is None


def calling_thread() -> dict[object, Callable[[], bool]]:
    """The job or thread that calls, unless it is an owner's own, and whether that is over."""
    strand = _current()
    runner = strand.principal

    def is_over() -> bool:
        if isinstance(runner, weakref.ref):
            return (job := runner()) is None or job.future.done()
        return all(it.ident != runner for it in threading.enumerate())

    return {runner: is_over} if runner and strand.own else {}


def children() -> list[weakref.ref[asyncio.Task[Any]]]:
    """To be asked before a task is started, which must then be added."""
    if (strand := _strand.get()) is None or strand.runner is None:
        return []
    strand = _current()
    strand.has_running_child()
    return strand.children


def for_deputy() -> Context:
    """The context for a task that works in this thread's name."""
    strand = _current()
    context = copy_context()
    deputy = _Strand(None, strand.inherited, strand.own)
    deputy.principal = strand.runner
    context.run(_strand.set, deputy)
    return context


def _current() -> _Strand:
    strand = _strand.get()
    if strand and strand.runner is None:
        return strand
    runner = _runner()
    if strand is None or strand.runner != runner:
        if strand and strand.thread == threading.get_ident() and not asyncio._get_running_loop():
            strand = None  # A pool's thread has kept it from its last job.
        inherited = strand.inherited + strand.own if strand else ()
        own = (_new(),) if len(inherited) < _INHERITED_MAX else ()
        strand = _Strand(runner, inherited[: _INHERITED_MAX + _OWN_MAX], own)
        _strand.set(strand)
    return strand


def _new() -> int:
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
