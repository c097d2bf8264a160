"""A server's life: a series of connections that share nothing."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NoReturn, TypeVar

from .._errors import (
    Aborted,
    Disconnected,
    Failure,
    Refused,
    Rejected,
    Vetoed,
    abort_to_wire,
    describe,
    leaves,
)
from .._id import TxnId, id_from_wire, id_to_wire
from .._link import Link, Path, answer, pauses, socket_path, within_limit
from .._wire import deadlock_pb2, txn_pb2
from .._wire import local_pb2 as local
from ._call import Call
from ._locks import Locks
from ._log import Log
from ._server import Server, Start, Style, Vote

T = TypeVar("T")
Recover = Callable[[Start], Awaitable[Server]]

_logger = logging.getLogger("amalgam")

#: The name may still be held by this server's last process, whose death the daemon has yet to see.
_REFUSAL_PATIENCE_S = 2.0


async def serve(
    name: str, style: Style, recover: Recover, *, socket: Path | None = None
) -> NoReturn:
    """Serves calls to `name`, through any number of restarts of the daemon.

    `recover` makes the server, which gets no call before that. This raises `Refused` if the name
    is taken, and whatever `recover`, `offer`, `end` or `checkpoint` raises.
    """
    backoff, refused_at = pauses(), None
    while True:
        try:
            link = await Link.open(socket_path(socket))
            try:
                attached = await answer(link.ask(local.Attach(name=name, style=style.value)))
                backoff, refused_at = pauses(), None
                await _run(link, attached, recover)
            finally:
                link.close()
        except Disconnected as error:
            _logger.debug("%s: %s", name, error)
        except Refused:
            refused_at = refused_at or time.monotonic()
            if time.monotonic() - refused_at > _REFUSAL_PATIENCE_S:
                raise
        await asyncio.sleep(next(backoff))


async def _run(link: Link, attached: local.Attached, recover: Recover) -> NoReturn:
    log, locks = Log(link, attached.tail, attached.next), Locks(link)
    in_doubt = frozenset(map(id_from_wire, attached.in_doubt))
    # A checkpoint may be asked for at once, if recovery writes.
    early: list[Any] = []
    link.on_notice = early.append
    session = _Session(link, locks, await recover(Start(link.welcome.host, log, locks, in_doubt)))
    link.on_notice = session.take
    link.send(local.Ready())
    for notice in early:
        session.take(notice)
    try:
        raise await asyncio.shield(link.closed)
    finally:
        session.stop()


class _Session:
    """Runs a server's methods in the order in which the daemon asks for them."""

    def __init__(self, link: Link, locks: Locks, server: Server) -> None:
        self._link, self._locks, self._server = link, locks, server
        self._tasks: set[asyncio.Task[None]] = set()
        #: The handlers and voters of each transaction, with the task of each that has started.
        self._calls: dict[TxnId, dict[Call, asyncio.Future[Any] | None]] = {}

    def take(self, notice: Any) -> None:
        try:
            self._take(notice)
        except Exception as error:
            self._link.close(error)

    def stop(self) -> None:
        for txn in self._calls:
            self._stop_calls(txn)
        for task in self._tasks:
            task.cancel()

    def _take(self, notice: Any) -> None:
        match notice:
            case local.Invoke():
                txn = id_from_wire(notice.txn)
                call = Call(self._link, txn, notice.age, notice.call, notice.late)
                self._calls.setdefault(txn, {})[call] = None
                self._spawn(self._reply(call, notice))
            case local.Prepare():
                call = Call(self._link, id_from_wire(notice.txn), 0, None, True)
                self._calls.setdefault(call.id, {})[call] = None
                self._spawn(self._vote(call))
            case local.End():
                self._end(id_from_wire(notice.txn), notice.committed)
            case local.CheckpointWanted():
                self._spawn(self._server.checkpoint())
            case deadlock_pb2.FromDetector() if notice.HasField("check"):
                self._locks._answer(notice.check)

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._reap)

    def _reap(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            self._link.close(error)

    def _end(self, txn: TxnId, committed: bool) -> None:
        self._stop_calls(txn)
        self._server.end(txn, committed)
        self._locks._release(txn)

    def _stop_calls(self, txn: TxnId) -> None:
        for call, task in self._calls.get(txn, {}).items():
            call._is_over = call._has_ended = True
            if task:
                task.cancel()

    async def _work(self, call: Call, work: Callable[[], Awaitable[T]]) -> T | Aborted | Rejected:
        """Runs a handler or a voter, and waits for the calls that it made."""
        calls = self._calls[call.id]
        outcome: T | Aborted | Rejected = Failure("it ended during the call")
        try:
            if not call._has_ended:
                calls[call] = asyncio.current_task()
                outcome = await work()
        except (Exception, asyncio.CancelledError) as error:
            if not call._has_ended:
                outcome = _blame(error)
        calls[call] = None
        await call._settle()
        del calls[call]
        if not calls:
            del self._calls[call.id]
        return Failure("it ended during the call") if call._has_ended else call._veto or outcome

    async def _reply(self, call: Call, invoke: local.Invoke) -> None:
        async def handle() -> bytes:
            return within_limit(await self._server.handle(call, invoke.payload))

        outcome = await self._work(call, handle)
        if isinstance(outcome, Aborted):
            result, offer = txn_pb2.CallResult(aborted=abort_to_wire(outcome)), None
        elif isinstance(outcome, Rejected):
            result, offer = txn_pb2.CallResult(rejected=describe(outcome)), self._offer(call)
        else:
            result, offer = txn_pb2.CallResult(reply=outcome), self._offer(call)
        self._link.send(local.Reply(call=invoke.call, result=result, offer=offer))

    def _offer(self, call: Call) -> txn_pb2.Vote | None:
        vote = self._server.offer(call.id)
        return None if vote is None else vote.value

    async def _vote(self, call: Call) -> None:
        outcome = await self._work(call, lambda: self._server.vote(call))
        if call._has_ended:
            return
        vote = outcome if isinstance(outcome, Vote) else Vote.ABORT
        # A call that has come meanwhile voids the vote, and the server will be asked again.
        if vote is Vote.READ_ONLY and call.id not in self._calls:
            self._end(call.id, False)
        self._link.send(local.Ballot(txn=id_to_wire(call.id), vote=vote.value))


def _blame(error: BaseException) -> Aborted | Rejected:
    """What the caller hears when a handler raises."""
    causes = leaves(error)
    if all(isinstance(cause, Aborted | Rejected) for cause in causes):
        aborts = (cause for cause in causes if isinstance(cause, Aborted))
        return next(aborts, None) or Rejected(causes[0])
    _logger.error("a handler failed", exc_info=error)
    return Vetoed(repr(error))
