"""Which flow creates a call or an operation: a task, a thread, a job of a pool, or a greenlet.

No flow may change what another flow of its transaction has read or written. The Rust SDK labels
the calls, and servers apply that rule.
"""

import asyncio
import re
import sys
import threading
import weakref
from types import CodeType, FrameType
from typing import Any

from ._errors import Aborted, Vetoed
from ._lineage import has_running_child
from ._native import Sender

#: What these packages call is a job of its own, although it may share its thread with others.
_POOLS = frozenset(
    ["anyio", "asgiref", "concurrent", "gevent", "multiprocessing", "threading", "trio", "twisted"]
)
_CLASH = re.compile(r"flows (\d+) and (\d+) of (?:the owner|a handler at depth (\d+)) both use")


class Flows:
    """The flows of one owner or handler."""

    __slots__ = ("_depth", "_is_alone", "_jobs", "_names", "_tasks", "root", "sender")

    def __init__(self, handler: tuple[int, int] | None, is_successor: bool = False) -> None:
        """A handler gives the number of its call, and how many handlers have led to that."""
        self.sender = Sender(handler, is_successor)
        #: What runs the owner or the handler itself. That is flow 0.
        self.root: object = None
        self._depth = handler[1] + 1 if handler else 0
        self._is_alone = True
        self._tasks: weakref.WeakKeyDictionary[asyncio.Task[Any], int] | None = None
        #: The latest job of each thread or greenlet, and its flow.
        self._jobs: dict[object, tuple[CodeType | FrameType, int]] = {}
        self._names: dict[int, str] = {}

    def current(self) -> int:
        """The number of the flow that is running. Any thread may ask."""
        work = runner()
        if work is self.root and work is not None:
            if self._is_alone and has_running_child():
                self._is_alone = False
                self.sender.label_first_flow()
            return 0
        if isinstance(work, CodeType | FrameType):
            greenlet = getattr(sys.modules.get("greenlet"), "getcurrent", lambda: None)()
            worker = threading.get_ident(), id(greenlet)
            if worker not in self._jobs or self._jobs[worker][0] is not work:
                code = work.f_code if isinstance(work, FrameType) else work
                name = f"`{code.co_qualname}` in {threading.current_thread().name}"
                self._jobs[worker] = work, self._add(name)
            return self._jobs[worker][1]
        if work is None:
            return self._add("a callback")
        if self._tasks is None:
            self._tasks = weakref.WeakKeyDictionary()
        if work not in self._tasks:
            function = getattr(work.get_coro(), "__qualname__", "?")
            self._tasks[work] = self._add(f"`{function}` in {work.get_name()}")
        return self._tasks[work]

    def explain(self, abort: Aborted) -> Aborted:
        """Adds the names of its flows to a veto that gives their numbers."""
        clash = _CLASH.search(str(abort)) if isinstance(abort, Vetoed) else None
        if not clash or int(clash[3] or 0) != self._depth or ". Flow " in str(abort):
            return abort
        own = "the handler itself" if self._depth else "the owner itself"
        one, other = (self._names.get(int(it)) if int(it) else own for it in clash.group(1, 2))
        if not (one and other):
            return abort
        return Vetoed(f"{abort}. Flow {clash[1]} is {one}, and flow {clash[2]} is {other}")

    def close(self) -> None:
        """Lets go of the frames, which hold their variables."""
        self.root = None
        self._jobs.clear()

    def _add(self, name: str) -> int:
        number = self.sender.add_flow()
        self._names[number] = name
        return number


def runner() -> asyncio.Task[Any] | CodeType | FrameType | None:
    """The task, or the first frame of the thread, job or greenlet. None in a loop's callback."""
    if asyncio._get_running_loop():
        return asyncio.current_task()
    frame = sys._getframe()
    while (outer := frame.f_back) and _package_of(outer) not in _POOLS:
        frame = outer
    # The program itself runs only once, and its frame would keep all its globals alive at exit.
    is_program = outer is None and frame.f_code.co_name in ("<module>", "_run_module_as_main")
    return frame.f_code if is_program else frame


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]
