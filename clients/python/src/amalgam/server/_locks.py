"""Shared and exclusive locks, held until their transaction ends, and shown to the detector."""

from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from .._errors import Aborted, Overload, Rejected, Unrecoverable, Vetoed
from .._id import TxnId
from .._link import Link
from .._native import Hurdle, LockTable
from .._wire import deadlock_pb2 as deadlock
from .._wire import local_pb2 as local
from ._call import Call
from ._waits import Waits

T = TypeVar("T")


class Locks:
    """One server's locks, for the life of one connection. The table is the Rust SDK's.

    Blockers are served first, and then the oldest. Only a blocker passes the head of a queue.
    Readers share a turn.
    """

    def __init__(self, link: Link) -> None:
        self._table = LockTable(link.welcome.host)
        self._waits = Waits(link, self._table)

    def acquire(self, call: Call, key: bytes, *, exclusive: bool) -> Coroutine[Any, Any, None]:
        """Waits for a lock, which the call's transaction then has until it ends.

        It also waits for the transaction's parallel calls that have locked the key, to their end.
        A second flow that locks the key is vetoed, unless both only share it.
        """
        call = call._in_flow()
        if exclusive:
            call._flows.note_work(is_change=True)

        async def acquire() -> None:
            # A task can outlive its handler, and a handler can swallow its cancellation.
            call._ensure_open()
            if call._within is not None:
                self._table.leave_server(call.id, call._within)
                self._waits.flush_soon()
            if call.is_late and not self._table.holds(call.id, key, exclusive):
                raise call._doom(Vetoed("it needed a new lock while votes were collected"))
            try:
                hurdle = self._table.acquire(call.id, call.age, call._marks, key, exclusive)
            except Overload as overload:
                raise call._doom(overload) from None
            if hurdle:
                call._has_waited = True
                await self._waits.wait(call, hurdle)
                call._ensure_open()
            while hurdle := self._take_turn(call, key, exclusive):
                await self._waits.wait(call, hurdle)
                call._ensure_open()

        call._operations.add(operation := acquire(), must_finish=False)
        return operation

    def restore(self, txn: TxnId, key: bytes) -> None:
        """Gives a transaction that is in doubt its exclusive lock back, during recovery."""
        if not self._table.restore(txn, key):
            raise Unrecoverable(f"{txn} shares a key with another transaction that is in doubt")

    def count(self, txn: TxnId) -> int:
        """How many keys a transaction holds or waits for."""
        return self._table.count(txn)

    def _take_turn(self, call: Call, key: bytes, exclusive: bool) -> Hurdle | None:
        if call._within is None:
            return None
        try:
            return self._table.take_turn(call.id, call._within, call._flow or 0, key, exclusive)
        except Aborted as abort:
            raise call._doom(call._flows.explain(abort)) from None

    async def _guard(self, call: Call, number: int, work: Callable[[], Awaitable[T]]) -> T:
        """Runs a handler that may count as a change of the whole server."""
        while hurdle := self._table.await_server(call.id, number):
            await self._waits.wait(call, hurdle)
        try:
            reply = await work()
        except Rejected:
            self._table.note_return(call.id, number)
            raise
        self._table.note_return(call.id, number)
        return reply

    def _begin_call(self, call: Call, invoke: local.Invoke, is_guarded: bool) -> None:
        parent = invoke.parent if invoke.HasField("parent") else None
        timeout_ms, callers, tasks = invoke.timeout_ms or None, invoke.callers, invoke.tasks
        self._table.begin_call(call.id, invoke.call, parent, timeout_ms, [*callers], [*tasks])
        if is_guarded:
            self._table.claim_server(call.id, invoke.call, parent, timeout_ms)

    def _end_call(self, call: Call, number: int) -> None:
        self._table.end_call(call.id, number)
        self._waits.flush_soon()

    def _release(self, txn: TxnId) -> None:
        self._table.release(txn)
        self._waits.flush()

    def _bequeath(self, txn: TxnId, heir: TxnId) -> None:
        self._table.bequeath(txn, heir)
        self._waits.flush_soon()

    def _answer(self, check: deadlock.Check) -> None:
        self._table.handle_detector(deadlock.FromDetector(check=check).SerializeToString())
        self._waits.flush()
