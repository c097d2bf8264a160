"""The handlers that a server runs on one connection."""

import asyncio
import inspect
import logging
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from .._callbacks import awaited, finished
from .._errors import (
    Aborted,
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
from .._wire import deadlock_pb2, txn_pb2
from .._wire import local_pb2 as local
from ._call import Call
from ._locks import Locks
from ._server import Server, Style, Vote

T = TypeVar("T")
#: A handler that has been given its request.
Work = Callable[[Call], Awaitable[bytes | str]]

_logger = logging.getLogger("amalgam")

#: How long the end of a transaction waits for a handler that does not heed its cancellation,
#: if that can do no harm any more.
_UNWINDING_S = 0.5


class Session:
    """Runs a server's methods in the order in which the daemon asks for them."""

    def __init__(self, link: Link, locks: Locks, server: Server, style: Style) -> None:
        self._link, self._locks, self.server = link, locks, server
        self._sees_changes = server._notes_changes or style is Style.STATELESS
        link.on_notice = self.take
        self._tasks: set[asyncio.Task[None]] = set()
        #: The handlers and voters of each transaction, with the task of each that has started.
        self._calls: dict[TxnId, dict[Call, asyncio.Future[Any] | None]] = {}
        #: Those of them that are voters. The daemon asks again only after a ballot.
        self._voters: dict[TxnId, Call] = {}
        #: The work that waits for its token to be checked, and then its task, by tag.
        self._visitors: dict[int, Work | asyncio.Task[None]] = {}
        #: The tasks that await an `async def end`, or their turn to call it, oldest first.
        self._endings: dict[asyncio.Task[None], None] = {}

    async def enter(self, token: str, work: Work) -> None:
        """Runs `work` as the handler of a token's call. Raises only if that does not begin."""
        redeem = local.Redeem(token=token)
        asked = self._link.ask(redeem)
        self._visitors[redeem.tag] = work
        try:
            notice = await answer(asked)
        finally:
            visitor = self._visitors.pop(redeem.tag)
        if not isinstance(visitor, asyncio.Task):
            raise abort_from_wire(notice.abort)
        await asyncio.wait([visitor])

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

    def _cancel(self, tasks: set[asyncio.Task[None]]) -> None:
        for txn in self._calls:
            self._stop_calls(txn)
        for task in tasks:
            task.cancel()

    def _take(self, notice: Any) -> None:
        match notice:
            case local.Invoke():
                txn = id_from_wire(notice.txn)
                call = Call(self._link, txn, notice.age, notice.call, notice.late, notice.marks)
                if voter := self._voters.get(txn):
                    voter._is_overtaken = True
                self._calls.setdefault(txn, {})[call] = None
                task = self._spawn(self._reply(call, notice.call, self._work_for(notice)))
                if notice.tag in self._visitors:
                    self._visitors[notice.tag] = task
            case local.Prepare():
                call = Call(self._link, id_from_wire(notice.txn), 0, None, True)
                self._calls.setdefault(call.id, {})[call] = None
                self._voters[call.id] = call
                self._spawn(self._vote(call, notice.keep_locks))
            case local.Interrupt():
                self._stop_calls(id_from_wire(notice.txn))
            case local.End():
                txn = id_from_wire(notice.txn)
                if (stopped := self._stop_calls(txn, once=True)) and not notice.committed:
                    self._spawn(self._end_after(stopped, txn))
                else:
                    self._end(txn, notice.committed)
            case local.Bequeath():
                self._locks._bequeath(id_from_wire(notice.txn), id_from_wire(notice.heir))
                self._end(id_from_wire(notice.txn), notice.committed)
            case local.CheckpointWanted():
                self._spawn(self._checkpoint())
            case deadlock_pb2.FromDetector() if notice.HasField("check"):
                self._locks._answer(notice.check)

    def _work_for(self, invoke: local.Invoke) -> Work:
        if not invoke.HasField("tag"):
            return lambda call: awaited("handle", self.server.handle(call, invoke.payload))
        work = self._visitors.get(invoke.tag)
        return work if callable(work) else _cut_short

    def _spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._reap)
        return task

    def _reap(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        self._endings.pop(task, None)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            self._link.close(error)

    def _end(self, txn: TxnId, committed: bool) -> None:
        self._stop_calls(txn)
        if self._endings:
            rest = self._end_in_turn(next(reversed(self._endings)), txn, committed)
        elif inspect.isawaitable(ending := self.server.end(txn, committed)):
            rest = self._release_after(ending, txn)
        else:
            finished("end", ending)
            return self._locks._release(txn)
        self._endings[self._spawn(rest)] = None

    async def _end_in_turn(self, previous: asyncio.Task[None], txn: TxnId, committed: bool) -> None:
        await previous
        await self._release_after(self.server.end(txn, committed), txn)

    async def _release_after(self, ending: object, txn: TxnId) -> None:
        finished("end", await ending if inspect.isawaitable(ending) else ending)
        self._locks._release(txn)

    async def _await_endings(self) -> None:
        """Whoever comes after an outcome must see it applied, with or without a lock."""
        if self._endings:
            await asyncio.wait([next(reversed(self._endings))])

    async def _checkpoint(self) -> None:
        await self._await_endings()
        await awaited("checkpoint", self.server.checkpoint())

    async def _end_after(self, stopped: list[asyncio.Future[Any]], txn: TxnId) -> None:
        """A cancellation takes some turns to reach a handler's own tasks, which go on meanwhile.

        So the locks stay, and the server undoes nothing, until the handlers have unwound. Only a
        store can keep a handler from its state, and so need not wait for one that does not stop.
        """
        _, running = await asyncio.wait(stopped, timeout=_UNWINDING_S)
        if running and not self._sees_changes:
            _logger.warning("%s has aborted, and keeps its locks until its handlers stop", txn)
            await asyncio.wait(running)
        self._end(txn, False)

    def _stop_calls(self, txn: TxnId, *, once: bool = False) -> list[asyncio.Future[Any]]:
        """Cancels the transaction's handlers and voters, and returns the tasks that still run.

        With `once`, a task that is already unwinding is left to finish its cleanup.
        """
        stopped = []
        for call, task in self._calls.get(txn, {}).items():
            is_unwinding = once and call._has_ended
            call._is_over = call._has_ended = True
            self._locks._withdraw(call)
            if task and (is_unwinding or task.cancel()):
                stopped.append(task)
        return stopped

    async def _work(self, call: Call, work: Callable[[], Awaitable[T]]) -> T | Aborted | Rejected:
        """Runs a handler or a voter, and waits for the calls that it made."""
        calls = self._calls[call.id]
        outcome: T | Aborted | Rejected = Failure("it ended during the call")
        try:
            if not call._has_ended:
                calls[call] = asyncio.current_task()
                await self._await_endings()
                outcome = await work()
                call._veto_unawaited()
        except (Exception, asyncio.CancelledError) as error:
            if not call._has_ended:
                outcome = _blame(error)
        calls[call] = None
        self._locks._withdraw(call)
        await call._settle()
        if isinstance(outcome, Rejected) and call._has_changed:
            # A rejection lets the transaction go on, and half a call must never commit.
            outcome = Vetoed(describe(outcome))
        del calls[call]
        if not calls:
            del self._calls[call.id]
        return Failure("it ended during the call") if call._has_ended else call._abort or outcome

    async def _reply(self, call: Call, number: int, work: Work) -> None:
        async def handle() -> bytes:
            return within_limit(await work(call))

        outcome = await self._work(call, handle)
        if isinstance(outcome, Aborted):
            result, offer = txn_pb2.CallResult(aborted=abort_to_wire(outcome)), None
        elif isinstance(outcome, Rejected):
            result, offer = txn_pb2.CallResult(rejected=describe(outcome)), self._offer(call)
        else:
            result, offer = txn_pb2.CallResult(reply=outcome), self._offer(call)
        if (self._sees_changes or offer == Vote.READ_ONLY.value) and not call._has_changed:
            result.changed_nothing = True
        if call._digest and not isinstance(outcome, Aborted):
            # A bearer's rejection is in its response. The daemon needs only the digest of that.
            result.reply = call._digest
            if isinstance(outcome, Rejected):
                result.changed_nothing = True
        reply = local.Reply(call=number, result=result, offer=offer)
        if self.server._live_bytes is not None:
            reply.live_bytes = self.server._live_bytes
        if offer == Vote.RECOVERABLE.value and self._locks_are_logged(call):
            reply.locks_are_logged = True
        if call._has_waited:
            reply.has_waited = True
        self._link.send(reply)

    def _offer(self, call: Call) -> txn_pb2.Vote | None:
        vote = finished("offer", self.server.offer(call.id))
        return None if vote is None else vote.value

    def _locks_are_logged(self, call: Call) -> bool:
        return finished("locks_are_logged", self.server.locks_are_logged(call.id))

    async def _vote(self, call: Call, keep_locks: bool) -> None:
        outcome = await self._work(call, lambda: awaited("vote", self.server.vote(call)))
        self._voters.pop(call.id, None)
        if call._has_ended:
            return
        vote = outcome if isinstance(outcome, Vote) else Vote.ABORT
        # A call that has come meanwhile voids the vote, and the server will be asked again.
        if vote is Vote.READ_ONLY and not keep_locks and not call._is_overtaken:
            self._end(call.id, False)
        self._link.send(local.Ballot(txn=id_to_wire(call.id), vote=vote.value))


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
