"""A `Server` on one connection."""

import asyncio
import inspect
import logging
from collections.abc import Awaitable
from typing import Any

from .._built_in import unescape
from .._callbacks import awaited, finished
from .._errors import Aborted, Rejected
from .._id import TxnId, id_from_wire, id_to_wire
from .._link import Link
from .._wire import deadlock_pb2, txn_pb2
from .._wire import local_pb2 as local
from ._call import Call
from ._handlers import Handlers, Work, result_of
from ._locks import Locks
from ._offspring import Offspring, watch
from ._server import Server, Style, Vote

_logger = logging.getLogger("amalgam")

#: How long the end of a transaction waits for a handler that does not heed its cancellation,
#: if that can do no harm any more.
_UNWINDING_S = 0.5


class Session(Handlers):
    """Runs a server's methods in the order in which the daemon asks for them."""

    def __init__(self, link: Link, locks: Locks, server: Server, style: Style) -> None:
        super().__init__(link, locks._waits)
        self._locks, self.server = locks, server
        self._is_stateless = style is Style.STATELESS
        self._is_immediate = style is Style.IMMEDIATE
        self._is_guarded = style is Style.TWO_PHASE and not server.keeps_flows_apart
        self._offspring: dict[TxnId, Offspring] = {}
        #: The calls that are voters. The daemon asks again only after a ballot.
        self._voters: dict[TxnId, Call] = {}

    def note_write(self, txn: TxnId) -> None:
        """A record counts as a change by each of its transaction's handlers that is running."""
        for call in self._calls.get(txn, ()):
            call._has_changed = True

    async def finish(self) -> None:
        stopping = [it.stop for it in self._offspring.values()]
        await super().finish()
        await asyncio.gather(*(stop() for stop in stopping))

    def _stop_calls(self, txn: TxnId, *, once: bool = False) -> list[asyncio.Future[Any]]:
        if offspring := self._offspring.get(txn):
            offspring.note_shields()
        return super()._stop_calls(txn, once=once)

    def _watch(self, call: Call) -> None:
        if not self._is_stateless:
            package = type(self.server).__module__.partition(".")[0]
            watch(call, self._offspring.setdefault(call.id, Offspring(package)))

    def _can_undo(self) -> bool:
        return not self._is_stateless

    def _guard(self, call: Call, number: int, work: Work) -> Awaitable[bytes | str]:
        if self._is_guarded:
            return self._locks._guard(call, number, lambda: work(call))
        return work(call)

    def _take(self, notice: Any) -> None:
        match notice:
            case local.Invoke():
                call = self._call_of(notice)
                self._locks._begin_call(call, notice, self._is_guarded)
                if voter := self._voters.get(call.id):
                    voter._is_overtaken = True
                if notice.HasField("tag"):
                    self._admit(call, notice)
                else:
                    handle, request = self.server.handle, unescape(notice.payload)
                    self._start(
                        call, notice.call, lambda it: awaited("handle", handle(it, request))
                    )
            case local.Prepare():
                call = Call(self._link, id_from_wire(notice.txn), 0, None, True)
                self._calls.setdefault(call.id, {})[call] = None
                self._voters[call.id] = call
                self._spawn(self._vote(call, notice.keep_locks))
            case local.Interrupt():
                self._stop_calls(id_from_wire(notice.txn))
            case local.End():
                txn = id_from_wire(notice.txn)
                stopped = self._stop_calls(txn, once=True)
                offspring = self._offspring.get(txn)
                if (
                    offspring
                    and _has_aborted(notice, offspring)
                    and (stopped or offspring.running())
                ):
                    stopped = [self._spawn(self._stop_with_handlers(offspring, stopped))]
                if stopped and not notice.committed:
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

    def _end(self, txn: TxnId, committed: bool) -> None:
        self._stop_calls(txn)
        if offspring := self._offspring.pop(txn, None):
            offspring.is_open = False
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

    async def _checkpoint(self) -> None:
        await self._await_endings()
        await awaited("checkpoint", self.server.checkpoint())

    async def _stop_with_handlers(
        self, offspring: Offspring, handlers: list[asyncio.Future[Any]]
    ) -> None:
        """The handlers go first, since they cancel and await tasks of their own."""
        if handlers:
            await asyncio.wait(handlers)
        await offspring.stop()

    async def _end_after(self, stopped: list[asyncio.Future[Any]], txn: TxnId) -> None:
        """A cancellation takes some turns to reach a handler's own tasks, which go on meanwhile.

        So the locks stay, and the server undoes nothing, until the handlers have unwound. Only a
        stateless server need not wait for one that does not stop.
        """
        _, running = await asyncio.wait(stopped, timeout=_UNWINDING_S)
        if running and not self._is_stateless:
            _logger.warning(
                "%s has aborted, and keeps its locks until its handlers and their threads stop", txn
            )
            await asyncio.wait(running)
        self._end(txn, False)

    def _send_reply(self, call: Call, number: int, outcome: bytes | Aborted | Rejected) -> None:
        self._locks._end_call(call, number)
        offer = None if isinstance(outcome, Aborted) else self._offer(call)
        if offspring := self._offspring.get(call.id):
            offspring.hears_no_commit = self._is_immediate or offer == Vote.READ_ONLY.value
        result = result_of(call, outcome, self._is_stateless or offer == Vote.READ_ONLY.value)
        reply = local.Reply(call=number, result=result, offer=offer)
        if offer == Vote.RECOVERABLE.value and self._locks_are_logged(call):
            reply.locks_are_logged = True
        if call._has_waited:
            reply.has_waited = True
        self._link.send(reply)

    def _may_reject(self, call: Call) -> bool:
        return self._is_stateless or finished("may_reject", self.server.may_reject(call.id))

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


def _has_aborted(end: local.End, offspring: Offspring) -> bool:
    return not end.committed and (end.HasField("reason") or not offspring.hears_no_commit)
