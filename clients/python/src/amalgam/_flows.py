"""Which flow creates a call or an operation: a task, a thread, a job of a pool, or a greenlet.

No flow may change what another flow of its transaction has read or written. The Rust SDK labels
the calls, and servers apply that rule. Nor may a flow be left half done, which is checked here.
"""

import asyncio
import re
from collections.abc import Callable
from dataclasses import dataclass
from types import CodeType

from ._errors import Aborted, Vetoed
from ._lineage import behind_job, between
from ._native import Sender
from ._runners import (
    Path,
    Runner,
    is_own_thread,
    is_responding,
    is_running,
    name_of,
    runner,
    watch_failure,
)

_CLASH = re.compile(r"flows (\d+) and (\d+) of (?:the owner|a handler at depth (\d+)) both use")
#: The words of a store's veto of a worker's calls, and what to add to them.
_WORKERS_VETO = "between another's read and its write"
_WORKERS_ADVICE = (
    ". A task or job that calls in a loop may be a worker for several others: read the key again "
    "before each write, or call through `shared()`"
)
#: How long a thread has to return. It may have said that it is done just before that.
_THREAD_GRACE_S = 1.0
_POLL_S = 0.002


@dataclass
class Helper:
    """A runner that works in the transaction, beside its owner or handler."""

    name: str
    flow: int | None = None
    path: Path | None = None
    #: It has made a call or a write, so the transaction must not end before it.
    has_worked: bool = False
    has_changed: bool = False
    #: For a thread or a job that has ended: whether it has raised what nobody has seen.
    has_failed: Callable[[], bool] | None = None
    #: The tasks by way of which it was started. Its work is a step of theirs.
    ancestors: tuple["Helper", ...] = ()

    def note_change(self) -> None:
        for it in (self, *self.ancestors):
            it.has_changed = True


class Flows:
    """The flows of one owner, handler or voter."""

    __slots__ = ("_depth", "_has_worker", "_helpers", "_names", "root", "sender")

    def __init__(
        self, callers: int | None = None, voter: int | None = None, is_successor: bool = False
    ) -> None:
        """A handler gives how many handlers have led to it, and a voter what names its server."""
        self.sender = Sender(callers, voter, is_successor)
        #: What runs the owner or the handler itself. That is flow 0.
        self.root: object = None
        self._depth = 0 if callers is None else callers + 1
        self._helpers: dict[Runner, Helper] = {}
        self._names: dict[int, str] = {}
        self._has_worker = False

    def current(self) -> int:
        """The number of the flow that is running. Any thread may ask."""
        if (work := runner()) is None:
            return self._add("a callback")
        if work is self.root:
            return 0
        helper = self._helper(work)
        if helper.flow is None:
            helper.flow, helper.path = self._add(helper.name), Path()
        # Each round of a loop may be a job that somebody else has put into a queue.
        if helper.path and helper.path.has_looped(work):
            if is_own_thread(work):
                helper.flow = self._add(f"a later round of the loop of {helper.name}")
            else:
                self.sender.suspect_worker(helper.flow)
                helper.path, self._has_worker = None, True
        return helper.flow

    def note_work(self, is_change: bool) -> Helper | None:
        """What is running asks for a call or a write. None stands for the owner or handler."""
        if (work := runner()) is None or work is self.root:
            return None
        helper = self._helper(work)
        for it in (helper, *helper.ancestors):
            it.has_worked = True
        if is_change:
            helper.note_change()
        return helper

    def is_alone(self) -> bool:
        """Whether the owner or handler has no helper to answer for."""
        return not self._helpers

    def excuse(self) -> None:
        """What is running says that its work is complete."""
        if self._helpers and (work := runner()):
            self._excuse(work)

    async def await_threads(self) -> None:
        for _ in range(int(_THREAD_GRACE_S / _POLL_S) if self._helpers else 0):
            if all(isinstance(it, asyncio.Task) for it in self._unfinished()):
                return
            await asyncio.sleep(_POLL_S)

    def veto_of_running(self) -> Vetoed | None:
        """The error for a helper that may be between two of its steps."""
        for work in self._unfinished():
            return Vetoed(
                f"{self._helpers[work].name} has worked in the transaction, and is still running: "
                "wait for each task and thread to end, also after another has failed"
            )
        return None

    def veto_of_stopped(self) -> Vetoed | None:
        """Once all calls have returned: the error for a helper that broke off after a change."""
        for work, helper in self._helpers.copy().items():
            if helper.has_changed and isinstance(work, asyncio.Task) and work.cancelled():
                return Vetoed(
                    f"{helper.name} was cancelled after it had changed something, so its work may "
                    "be half done: let it return"
                )
            if is_running(work):
                continue
            if helper.has_changed and helper.has_failed and helper.has_failed():
                return Vetoed(
                    f"{helper.name} has failed after it had changed something, so its work may be "
                    "half done: catch its error, or take that from its future"
                )
            del self._helpers[work]
        return None

    def explain(self, abort: Aborted) -> Aborted:
        """Adds the names of its flows to a veto that gives their numbers."""
        text = str(abort) if isinstance(abort, Vetoed) else ""
        if self._has_worker and _WORKERS_VETO in text and _WORKERS_ADVICE not in text:
            return Vetoed(text + _WORKERS_ADVICE)
        clash = _CLASH.search(text)
        if not clash or int(clash[3] or 0) != self._depth or ". Flow " in text:
            return abort
        own = "the handler itself" if self._depth else "the owner itself"
        one, other = (self._names.get(int(it)) if int(it) else own for it in clash.group(1, 2))
        if not (one and other):
            return abort
        return Vetoed(f"{abort}. Flow {clash[1]} is {one}, and flow {clash[2]} is {other}")

    def close(self) -> None:
        """Lets go of the frames, which hold their variables."""
        self.root = None
        self._helpers.clear()

    def _helper(self, work: Runner) -> Helper:
        if helper := self._helpers.get(work):
            return helper
        helper = Helper(name_of(work), has_failed=watch_failure(work))
        helper.ancestors = tuple(map(self._helper, self._ancestors_of(work)))
        return self._helpers.setdefault(work, helper)

    def _ancestors_of(self, work: Runner) -> list[asyncio.Task[object]]:
        """A job must be the one that is running."""
        if not isinstance(self.root, asyncio.Task) or isinstance(work, CodeType):
            return []
        if isinstance(work, asyncio.Task):
            return between(self.root, work)
        return behind_job(self.root, work)

    def _excuse(self, work: Runner) -> None:
        for helper in filter(None, map(self._helpers.get, [work, *self._ancestors_of(work)])):
            helper.has_worked = helper.has_changed = False

    def _unfinished(self) -> list[Runner]:
        for work in filter(is_responding, self._helpers.copy()):
            self._excuse(work)
        helpers = self._helpers.copy().items()
        return [work for work, helper in helpers if helper.has_worked and is_running(work)]

    def _add(self, name: str) -> int:
        number = self.sender.add_flow()
        self._names[number] = name
        return number
