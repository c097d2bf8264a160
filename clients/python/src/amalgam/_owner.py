"""The owner's side: beginning transactions, ending them, and asking what became of them."""

import asyncio
import functools
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._caller import AsyncCaller, before_commit
from ._errors import (
    Disconnected,
    Failure,
    OutcomeUnknown,
    Refused,
    Timeout,
    Transient,
    Vetoed,
    abort_from_wire,
    leaves,
)
from ._id import TxnId, id_from_wire, id_to_wire
from ._link import Link, Path, answer, pauses, socket_path
from ._wire import local_pb2 as local
from ._wire import txn_pb2

P = ParamSpec("P")
T = TypeVar("T")

#: The daemon knows more, so it has this much longer than the deadline to give the answer.
_GRACE_S = 1.0


class AsyncTransaction(AsyncCaller):
    """A transaction that this process owns. Its `async with` block commits or aborts it."""

    _commit_sent = False

    async def _commit(self) -> bool:
        """True if it committed, and false if nobody here knows."""
        async with before_commit(self._deadline):
            await self._settle()
        if self._link.closed.done():
            raise Failure(str(self._link.closed.result()))
        # Whoever was told of a timeout, and swallowed it, must not commit.
        if self._deadline is not None and self._deadline <= asyncio.get_running_loop().time():
            raise Timeout("its deadline passed")
        self._commit_sent = True
        try:
            async with asyncio.timeout_at(self._deadline):
                finished = await answer(self._link.ask(local.Commit(txn=id_to_wire(self.id))))
        except (Disconnected, TimeoutError):
            return False
        except Refused as refusal:
            self._commit_sent = False
            raise Vetoed(str(refusal)) from None
        if finished.outcome == txn_pb2.OUTCOME_ABORTED:
            raise abort_from_wire(finished.abort)
        return bool(finished.outcome == txn_pb2.OUTCOME_COMMITTED)

    def _drop(self) -> None:
        self._is_over = True
        if not self._commit_sent:
            self._link.send(local.Cancel(txn=id_to_wire(self.id)))


class Retries:
    """Decides whether work runs again, for both kinds of host."""

    def __init__(self, patience: float) -> None:
        self.age: int | None = None
        self._until = time.monotonic() + patience
        self._pauses = pauses()

    def pause_after(self, error: Exception) -> float:
        """Raises `error` unless it is worth another try."""
        is_transient = all(isinstance(leaf, Transient) for leaf in leaves(error))
        if not is_transient or time.monotonic() >= self._until:
            raise error
        return next(self._pauses)


class AsyncHost:
    """This machine's host, for asyncio. It belongs to the event loop that first uses it.

    Its one connection carries any number of transactions, and is made whenever it is missing.
    `socket` defaults to $AMALGAM_SOCKET. `timeout` is the deadline of each try, and `patience` is
    how long to keep trying, or to wait for an outcome. Both are in seconds.
    """

    def __init__(
        self, socket: Path | None = None, *, timeout: float = 10.0, patience: float = 30.0
    ) -> None:
        self.socket = socket_path(socket)
        self.timeout = timeout
        self.patience = patience
        self._current: Link | None = None
        self._connecting = asyncio.Lock()

    @asynccontextmanager
    async def transaction(self, *, age: int | None = None) -> AsyncIterator[AsyncTransaction]:
        """One try. It aborts if the block raises, and otherwise has committed when the block ends.

        If the daemon is lost in mid-commit, this waits to learn the outcome. So it raises an
        `Aborted`, or `OutcomeUnknown` when patience runs out. A retry by hand passes the first
        try's `age`, so that it does not lose every deadlock.
        """
        tx = await self._begin(age)
        try:
            yield tx
            await self._finish(tx)
        finally:
            tx._drop()

    async def transact(self, work: Callable[[AsyncTransaction], Awaitable[T]]) -> T:
        """Runs `work` in a transaction, and again after any `Transient`. At most one run counts."""
        retries = Retries(self.patience)
        while True:
            try:
                async with self.transaction(age=retries.age) as tx:
                    retries.age = tx.age
                    return await work(tx)
            except Exception as error:
                await asyncio.sleep(retries.pause_after(error))

    def transactional(
        self, work: Callable[Concatenate[AsyncTransaction, P], Awaitable[T]]
    ) -> Callable[P, Coroutine[Any, Any, T]]:
        """`transact` as a decorator, which supplies the function's first argument."""

        @functools.wraps(work)
        async def run(*args: P.args, **kwargs: P.kwargs) -> T:
            return await self.transact(lambda tx: work(tx, *args, **kwargs))

        return run

    async def resolve(self, txn: TxnId) -> bool:
        """Waits for the outcome of a transaction of any host, through restarts of the daemon.

        True if it committed, false if it aborted or changed nothing. Raises `OutcomeUnknown` if
        patience runs out, or the outcome is forgotten.
        """
        with suppress(TimeoutError, Refused):
            async with asyncio.timeout(self.patience):
                for pause in pauses():
                    with suppress(Disconnected):
                        asked = (await self._link()).ask(local.AskOutcome(txn=id_to_wire(txn)))
                        match (await answer(asked)).outcome:
                            case txn_pb2.OUTCOME_COMMITTED:
                                return True
                            case txn_pb2.OUTCOME_ABORTED:
                                return False
                            case txn_pb2.OUTCOME_FORGOTTEN:
                                break
                    await asyncio.sleep(pause)
        raise OutcomeUnknown(txn)

    async def close(self) -> None:
        """Drops the connection, which aborts what has not asked to commit."""
        if self._current:
            self._current.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _link(self) -> Link:
        async with self._connecting:
            if self._current is None or self._current.closed.done():
                self._current = await Link.open(self.socket)
            return self._current

    async def _begin(self, age: int | None) -> AsyncTransaction:
        deadline = asyncio.get_running_loop().time() + self.timeout + _GRACE_S
        async with before_commit(deadline):
            link = await self._link()
            asked = link.ask(local.Begin(timeout_ms=round(self.timeout * 1000), age=age))
            try:
                begun = await answer(asked)
            except asyncio.CancelledError:
                asked.add_done_callback(lambda late: _disown(link, late.result()))
                raise
        if isinstance(begun, local.Finished):
            raise abort_from_wire(begun.abort)
        return AsyncTransaction(link, id_from_wire(begun.txn), begun.age, deadline=deadline)

    async def _finish(self, tx: AsyncTransaction) -> None:
        if not (await tx._commit() or await self.resolve(tx.id)):
            raise Failure(f"the host failed while it committed {tx.id}")


def _disown(link: Link, notice: object) -> None:
    """Ends a transaction that began after its owner had stopped waiting."""
    if isinstance(notice, local.Begun):
        link.send(local.Cancel(txn=notice.txn))
