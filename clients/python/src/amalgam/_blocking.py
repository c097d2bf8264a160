"""The blocking face. It has no logic of its own: an event loop in a thread does the work."""

import asyncio
import functools
import os
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._bodies import complete
from ._callbacks import finished, require_plain
from ._caller import AsyncCaller
from ._id import TxnId
from ._link import Path, socket_path
from ._owner import AsyncHost, Opening, Retries
from ._token import Response, receipt_of, with_token
from ._transaction import AsyncTransaction
from ._wire import local_pb2 as local

P = ParamSpec("P")
R = TypeVar("R", bound=Response)
T = TypeVar("T")


def _wait(loop: asyncio.AbstractEventLoop, work: Coroutine[Any, Any, T]) -> T:
    if asyncio._get_running_loop() is loop:
        work.close()
        raise RuntimeError("this would block the event loop that has to do the work: await it")
    future = asyncio.run_coroutine_threadsafe(work, loop)
    try:
        return future.result()
    finally:
        future.cancel()  # After a KeyboardInterrupt.


class Caller:
    """An `AsyncCaller` for any thread but that of its event loop, such as a `def` endpoint's."""

    def __init__(self, caller: AsyncCaller) -> None:
        self.age, self.host = caller.age, caller.host
        self._caller = caller
        self._loop = caller._link.closed.get_loop()

    @property
    def id(self) -> TxnId:
        return self._caller.id

    def call(self, host: int, service: str, request: bytes | str) -> bytes:
        """See `AsyncCaller.call`."""
        return _wait(self._loop, self._caller.call(host, service, request))

    def request(self, send: Callable[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """See `AsyncCaller.request`."""
        positional, named = complete(args, kwargs)
        return self.carry(lambda it: send(*positional, **with_token(named, it)), receipt_of)

    def carry(self, send: Callable[[str], T], receipt: Callable[[T], str | None]) -> T:
        """See `AsyncCaller.carry`. Nothing can interrupt `send`, so give it a timeout."""
        token = _wait(self._loop, self._caller._issue())
        try:
            with self._caller._sending():
                response = finished("send", send(token.text))
            token.note(finished("receipt", receipt(response)))
            return response
        finally:
            _wait(self._loop, self._caller._close(token))


class Transaction(Caller):
    """A transaction that this process owns. Its `with` block commits or aborts it."""

    _caller: AsyncTransaction

    @property
    def checkpoints(self) -> int:
        return self._caller.checkpoints

    def confirm(self) -> None:
        """See `AsyncTransaction.confirm`."""
        _wait(self._loop, self._caller.confirm())

    def checkpoint(self) -> None:
        """See `AsyncTransaction.checkpoint`."""
        _wait(self._loop, self._caller.checkpoint())

    def hand_over(self) -> str:
        """See `AsyncTransaction.hand_over`."""
        return _wait(self._loop, self._caller.hand_over())


class Host:
    """`AsyncHost` for code that blocks. Threads may share it, and so may a forked process."""

    def __init__(
        self, socket: Path | None = None, *, timeout: float = 10.0, patience: float = 30.0
    ) -> None:
        self._make = functools.partial(
            AsyncHost, socket_path(socket), timeout=timeout, patience=patience
        )
        # A fork leaves the thread behind, so a child has a loop of its own.
        self._running: dict[asyncio.AbstractEventLoop, AsyncHost] = {}

    # `AsyncHost.transaction` says why `can_yield` is off, and what it gains. See journal/clogs.md.
    def transaction(
        self, *, age: int | None = None, can_yield: bool = False
    ) -> AbstractContextManager[Transaction]:
        """See `AsyncHost.transaction`."""
        return self._block(self._start()[0]._begin(age, can_yield))

    def take_over(self, token: str) -> AbstractContextManager[Transaction]:
        """See `AsyncHost.take_over`."""
        return self._block(local.TakeOver(token=token))

    def transact(self, work: Callable[[Transaction], T]) -> T:
        """See `AsyncHost.transact`."""
        retries = Retries(self._start()[0].patience)
        while True:
            try:
                with self.transaction(age=retries.age, can_yield=retries.can_yield) as tx:
                    retries.tx = tx._caller
                    try:
                        return finished("work", work(tx))
                    except Exception as error:
                        _wait(tx._loop, tx._caller._confirm_grounds(error))
                        raise
            except Exception as error:
                time.sleep(retries.pause_after(error))

    def transactional(self, work: Callable[Concatenate[Transaction, P], T]) -> Callable[P, T]:
        """`transact` as a decorator, which supplies the function's first argument."""
        require_plain("work", work, ": use `AsyncHost` for that")

        @functools.wraps(work)
        def run(*args: P.args, **kwargs: P.kwargs) -> T:
            return self.transact(lambda tx: work(tx, *args, **kwargs))

        return run

    def resolve(self, txn: TxnId) -> bool:
        """See `AsyncHost.resolve`."""
        host, loop = self._start()
        return _wait(loop, host.resolve(txn))

    def close(self) -> None:
        """See `AsyncHost.close`."""
        host, loop = self._start()
        _wait(loop, host.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @contextmanager
    def _block(self, request: Opening) -> Iterator[Transaction]:
        host, loop = self._start()
        tx = _wait(loop, host._open(request))
        try:
            yield Transaction(tx)
            _wait(loop, tx._finish())
        finally:
            loop.call_soon_threadsafe(tx._drop)

    def _start(self) -> tuple[AsyncHost, asyncio.AbstractEventLoop]:
        loop = _loops[0] if _loops else _start_loop()
        return self._running.get(loop) or self._running.setdefault(loop, self._make()), loop


#: The first is this process's. Threads that race may each add one, and only that one runs.
_loops: list[asyncio.AbstractEventLoop] = []
#: A parent's, which must not be collected: closing one would change what the parent's watches.
_inherited_loops: list[asyncio.AbstractEventLoop] = []


def _set_loops_aside() -> None:
    _inherited_loops.extend(_loops)
    _loops.clear()


os.register_at_fork(after_in_child=_set_loops_aside)


def _start_loop() -> asyncio.AbstractEventLoop:
    _loops.append(loop := asyncio.new_event_loop())
    if _loops[0] is loop:
        threading.Thread(target=loop.run_forever, name="amalgam", daemon=True).start()
    else:
        loop.close()
    return _loops[0]
