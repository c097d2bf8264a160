"""The handlers that a server runs on one connection."""

import abc
import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import Any, TypeVar

from .._credential import credential_of
from .._errors import (
    Aborted,
    Error,
    Failure,
    Rejected,
    Vetoed,
    abort_from_wire,
    abort_to_wire,
    describe,
    leaves,
)
from .._id import TxnId, id_from_wire, id_to_wire
from .._link import Link, answer, within_limit
from .._native import expects_digest, rejection_for
from .._scope import Scope, entered
from .._wire import local_pb2 as local
from .._wire import txn_pb2
from ._call import Call
from ._turns import Turns
from ._waits import Waits

T = TypeVar("T")
#: A handler that has been given its request.
Work = Callable[[Call], Awaitable[bytes | str]]

_logger = logging.getLogger("amalgam")


@dataclass
class _Visitor:
    """Work that has come with a token."""

    work: Work
    token: str
    task: asyncio.Task[None] | None = None
    #: Why no response may leave: another run may count, from before a rollback of this machine.
    doubt: Aborted | None = None
    rejection: Rejected | None = None


class Handlers(abc.ABC):
    """Runs each handler in a task of its own, and stops it when its transaction ends."""

    def __init__(self, link: Link, waits: Waits) -> None:
        self._link, self._waits = link, waits
        self._turns = Turns(link)
        link.on_notice = self.take
        self._tasks: set[asyncio.Task[None]] = set()
        #: The handlers and voters of each transaction, with the task of each that has started.
        self._calls: dict[TxnId, dict[Call, asyncio.Future[Any] | None]] = {}
        #: The work that waits for its token to be checked, by tag.
        self._visitors: dict[int, _Visitor] = {}
        #: The tasks that await an `async def end`, or their turn to call it, oldest first.
        self._endings: dict[asyncio.Task[None], None] = {}

    async def enter(self, token: str, work: Work) -> Rejected | None:
        """Runs `work` as the handler of a token's call, and returns its rejection, if any.

        Raises if no receipt may be sent.
        """
        redeem = local.Redeem(token=token)
        asked = self._link.ask(redeem)
        self._visitors[redeem.tag] = _Visitor(work, token)
        try:
            notice = await answer(asked)
        finally:
            visitor = self._visitors.pop(redeem.tag)
        if visitor.task is None:
            raise abort_from_wire(notice.abort)
        await asyncio.wait([visitor.task])
        if visitor.doubt or visitor.task.cancelled():
            raise visitor.doubt or Failure("a request was cut short")
        return visitor.rejection

    def take(self, notice: Any) -> None:
        try:
            self._take(notice)
        except Exception as error:
            self._link.close(error)

    async def finish(self) -> None:
        """The connection is lost. The server still applies the outcomes that it has been sent."""
        self._cancel(self._tasks.difference(self._endings))
        await self._await_endings()

    def close(self) -> None:
        self._cancel(self._tasks)

    def has_voted_volatile(self) -> bool:
        return self._link.has_voted_volatile

    def _cancel(self, tasks: set[asyncio.Task[None]]) -> None:
        for txn in self._calls:
            self._stop_calls(txn)
        for task in tasks:
            task.cancel()

    @abc.abstractmethod
    def _take(self, notice: Any) -> None: ...

    @abc.abstractmethod
    def _send_reply(self, call: Call, number: int, outcome: bytes | Aborted | Rejected) -> None: ...

    def _watch(self, call: Call) -> None:  # noqa: B027
        """Its work is about to start in this task. What outlives it cannot reach a store."""

    def _guard(self, call: Call, number: int, work: Work) -> Awaitable[bytes | str]:
        return work(call)

    def _can_undo(self) -> bool:
        """Whether the application's own code hears of each abort."""
        return False

    def _may_reject(self, call: Call) -> bool:
        return True

    def _start(
        self, call: Call, number: int, work: Work, visitor: _Visitor | None = None
    ) -> asyncio.Task[None]:
        self._calls.setdefault(call.id, {})[call] = None
        return self._spawn(self._reply(call, number, work, visitor))

    def _admit(self, call: Call, invoke: local.Invoke) -> None:
        """Starts the work whose token has been checked."""
        if visitor := self._visitors.get(invoke.tag):
            visitor.task = self._start(call, invoke.call, visitor.work, visitor)
        else:
            self._start(call, invoke.call, _cut_short)

    def _call_of(self, invoke: local.Invoke) -> Call:
        txn = id_from_wire(invoke.txn)
        terms = invoke.late, invoke.marks, invoke.timeout_ms, len(invoke.callers)
        call = Call(self._link, txn, invoke.age, invoke.call, *terms)
        call.traceparent = invoke.traceparent or None
        call._credential = credential_of(invoke)
        return call

    def _spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._link.loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._reap)
        return task

    def _reap(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        self._endings.pop(task, None)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            self._link.close(error)

    async def _await_endings(self) -> None:
        """Whoever comes after an outcome must see it applied, with or without a lock."""
        if self._endings:
            await asyncio.wait([next(reversed(self._endings))])

    def _stop_calls(self, txn: TxnId, *, once: bool = False) -> list[asyncio.Future[Any]]:
        """Cancels the transaction's handlers and voters, and returns the tasks that still run.

        With `once`, a task that is already unwinding is left to finish its cleanup.
        """
        stopped = []
        for call, task in self._calls.get(txn, {}).items():
            is_unwinding = once and call._has_ended
            call._is_over = call._has_ended = True
            self._waits.withdraw(call)
            if task and (is_unwinding or task.cancel()):
                stopped.append(task)
        return stopped

    async def _work(self, call: Call, work: Callable[[], Awaitable[T]]) -> T | Aborted | Rejected:
        """Runs a handler or a voter, and waits for the calls that it made."""
        calls = self._calls[call.id]
        outcome: T | Aborted | Rejected = Failure("it ended during the call")
        try:
            if not call._has_ended:
                calls[call] = call._operations.root = call._flows.root = asyncio.current_task()
                if call._within is not None:
                    await self._turns.start(call)
                if self._endings:
                    await self._await_endings()
                self._watch(call)
                scope = Scope(is_repeated=True, is_handler=True, can_undo=self._can_undo())
                with entered(scope):
                    outcome = await work()
                scope.ensure_none_refused()
                await call._veto_unawaited()
        except (Exception, asyncio.CancelledError) as error:
            if not call._has_ended:
                outcome = _blame(error)
        calls[call] = None
        self._waits.withdraw(call)
        abort = call._abort or outcome
        if isinstance(abort, Aborted) and call._outstanding and not call._has_ended:
            # The reply must wait for those calls, and they may wait for a lock.
            self._link.send(local.Quit(txn=id_to_wire(call.id), abort=abort_to_wire(abort)))
        await call._settle()
        while call._threads:
            await asyncio.wait(call._threads)
        call._threads = None
        if not isinstance(outcome, Aborted | Rejected):
            call._veto_unheard()
        call._flows.close()
        if isinstance(outcome, Rejected) and (call._has_changed or not self._may_reject(call)):
            # A rejection lets the transaction go on, and half a call must never commit.
            outcome = Vetoed(describe(outcome))
        del calls[call]
        if not calls:
            del self._calls[call.id]
        return Failure("it ended during the call") if call._has_ended else call._abort or outcome

    async def _reply(self, call: Call, number: int, work: Work, visitor: _Visitor | None) -> None:
        async def handle() -> bytes:
            return within_limit(await self._guard(call, number, work))

        outcome = await self._work(call, handle)
        if visitor and not (call._digest and expects_digest(visitor.token)):
            visitor.doubt = await self._confirm_run(call, outcome)
            outcome = visitor.doubt or outcome
        if visitor and isinstance(outcome, Rejected):
            visitor.rejection = outcome
            call._digest = rejection_for(visitor.token, call._digest or b"")
        self._send_reply(call, number, outcome)
        if visitor and isinstance(outcome, Aborted):
            await self._wait_until_heard(call)

    async def _confirm_run(self, call: Call, outcome: object) -> Aborted | None:
        """Once this has succeeded, it cannot for a second run, after a rollback of the machine."""
        if isinstance(outcome, Failure):
            return outcome
        asked = self._link.ask(local.Confirm(txn=id_to_wire(call.id), within=call._within))
        try:
            result = (await answer(asked)).result
        except Error as error:
            return Failure(str(error))
        return abort_from_wire(result.aborted) if result.HasField("aborted") else None

    async def _wait_until_heard(self, call: Call) -> None:
        """A response without a receipt would otherwise make the daemon assume a failure.

        It takes requests in order, and answers this one by itself.
        """
        self._waits.flush()
        asked = self._link.ask(local.AskFirstHost(host=0, service=""))
        await asyncio.wait([asked], timeout=call._timeout_ms / 1000)


def result_of(
    call: Call, outcome: bytes | Aborted | Rejected, sees_changes: bool
) -> txn_pb2.CallResult:
    """`sees_changes` says that the server changes nothing without a note on the call."""
    if isinstance(outcome, bytes):
        result = txn_pb2.CallResult(reply=call._digest or outcome)
    elif isinstance(outcome, Aborted):
        result = txn_pb2.CallResult(aborted=abort_to_wire(outcome))
    elif call._digest:
        # A bearer's reason is in its response. Its digest says that it is a rejection.
        result = txn_pb2.CallResult(reply=call._digest, changed_nothing=True)
    else:
        result = txn_pb2.CallResult(rejected=describe(outcome))
    if sees_changes and not call._has_changed:
        result.changed_nothing = True
    return result


async def _cut_short(_: Call) -> bytes:
    raise Failure("a request was cut short")


def _blame(error: BaseException) -> Aborted | Rejected:
    """What the caller hears when a handler raises."""
    causes = leaves(error)
    if all(isinstance(cause, Aborted | Rejected) for cause in causes):
        aborts = (cause for cause in causes if isinstance(cause, Aborted))
        return next(aborts, None) or Rejected(causes[0])
    _logger.error("a handler failed", exc_info=error)
    return Vetoed(repr(error))
