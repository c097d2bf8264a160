"""The blocking face. It has no logic of its own: an event loop in a thread does the work."""

import asyncio
import contextvars
import copy
import functools
import sys
import threading
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any, Concatenate, NoReturn, ParamSpec, Self, TypeVar, Unpack, cast, overload

from ._bodies import complete
from ._bridge import Bridge, background
from ._callbacks import finished, hide_first_parameter, require_plain
from ._caller import AsyncCaller
from ._credential import Credited
from ._errors import Error
from ._exchange import Exchange
from ._id import TxnId
from ._link import Path
from ._once import Once, OnceOptions
from ._owner import AsyncHost, Opening, Retries
from ._plan import Committed, Plan
from ._responses import Received
from ._runners import runner
from ._scope import Scope, entered
from ._snapshot import StoreName, Stores
from ._token import Response, Status, Token
from ._transaction import AsyncTransaction
from ._wire import local_pb2 as local
from ._workers import spare_worker

P = ParamSpec("P")
R = TypeVar("R", bound=Response)
T = TypeVar("T")


class Caller(Credited):
    """An `AsyncCaller` for any thread but that of its event loop, such as a `def` endpoint's."""

    def __init__(self, caller: AsyncCaller) -> None:
        self.age, self.host = caller.age, caller.host
        self.traceparent = caller.traceparent
        self._credential = caller._credential
        self._caller = caller
        self._bridge = Bridge(caller._link.loop, caller._link.process)

    def __reduce__(self) -> NoReturn:
        self._caller.__reduce__()

    @property
    def id(self) -> TxnId:
        return self._caller.id

    def shared(self) -> Self:
        """See `AsyncCaller.shared`."""
        return type(self)(self._caller.shared())

    @overload
    def call(self, name: str, request: bytes | str, /) -> bytes: ...

    @overload
    def call(self, host: int, service: str, request: bytes | str) -> bytes: ...

    def call(self, *args: Any, **kwargs: Any) -> bytes:
        """See `AsyncCaller.call`."""
        reply: bytes = self._wait(self._caller.call(*args, **kwargs))
        return reply

    def confirm(self) -> None:
        """See `AsyncCaller.confirm`."""
        self._bridge.wait(self._caller.confirm())

    def request(self, send: Callable[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """See `AsyncCaller.request`. `send` runs in a thread, so that an abort ends the wait."""
        run = Exchange(send, *complete(args, kwargs), self._caller._doom).run

        def exchange(token: Token) -> Received:
            return self._until_abort(token, lambda: run(token.text))

        received = self._carry(exchange, Received.receipt, Received.digest, Received.status)
        return cast(R, received.unwrap(self._caller._doom))

    def carry(
        self,
        send: Callable[[str], T],
        receipt: Callable[[T], str | None],
        digest: Callable[[T], str | None] | None = None,
    ) -> T:
        """See `AsyncCaller.carry`. Nothing can interrupt `send`, so give it a timeout."""
        return self._carry(lambda token: finished("send", send(token.text)), receipt, digest)

    def _carry(
        self,
        send: Callable[[Token], T],
        receipt: Callable[[T], str | None],
        digest: Callable[[T], str | None] | None,
        status: Callable[[T], Status] | None = None,
    ) -> T:
        token = self._bridge.wait(self._caller._for_call()._issue(digest is not None))
        try:
            with self._caller._sending():
                response = send(token)
            token.note(response, receipt, digest, status)
            return response
        finally:
            self._bridge.wait(self._caller._close(token))

    def _until_abort(self, token: Token, work: Callable[[], T]) -> T:
        results: list[T] = []
        errors: list[BaseException] = []
        done = self._bridge.loop.create_future()

        def run() -> None:
            try:
                results.append(work())
            except BaseException as error:
                errors.append(error)
            self._bridge.post(lambda: done.set_result(None))

        async def await_either() -> None:
            async with self._caller._in_time():
                await asyncio.wait([done, token.returned], return_when="FIRST_COMPLETED")
            if not done.done():
                await self._caller._result(token.returned)

        try:
            threading.Thread(target=contextvars.copy_context().run, args=[run], daemon=True).start()
        except RuntimeError:  # An `atexit` function can start no thread.
            return work()
        self._wait(await_either())
        if errors:
            raise errors[0]
        return results[0]

    def _wait(self, work: Coroutine[Any, Any, T]) -> T:
        """For work that may have to wait for a lock."""
        is_handler = self._caller._within is not None
        return self._bridge.wait(work, spare_worker if is_handler else None)


class Transaction(Caller):
    """A transaction that this process owns. Its `with` block commits or aborts it."""

    _caller: AsyncTransaction

    @property
    def receipt(self) -> str:
        """See `AsyncTransaction.receipt`."""
        return self._caller.receipt

    @property
    def checkpoints(self) -> int:
        return self._caller.checkpoints

    def checkpoint(self) -> None:
        """See `AsyncTransaction.checkpoint`."""
        self._caller._flows.excuse()
        self._bridge.wait(self._caller.checkpoint())

    def hand_over(self) -> str:
        """See `AsyncTransaction.hand_over`."""
        self._caller._flows.excuse()
        return self._bridge.wait(self._caller.hand_over())


class Host:
    """`AsyncHost` for code that blocks. Threads, greenlets and other processes may share it."""

    def __init__(
        self, socket: Path | None = None, *, timeout: float = 10.0, patience: float = 30.0
    ) -> None:
        self._host = AsyncHost(socket, timeout=timeout, patience=patience)

    def with_label(self, label: str | None) -> Self:
        """See `AsyncHost.with_label`."""
        return self._around(self._host.with_label(label))

    def with_traceparent(self, traceparent: str | None) -> Self:
        """See `AsyncHost.with_traceparent`."""
        return self._around(self._host.with_traceparent(traceparent))

    def with_snapshot(self, stores: Iterable[StoreName]) -> Self:
        """See `AsyncHost.with_snapshot`."""
        return self._around(self._host.with_snapshot(stores))

    def with_birth_host(self, host: int | None) -> Self:
        """See `AsyncHost.with_birth_host`."""
        return self._around(self._host.with_birth_host(host))

    # `AsyncHost.transaction` says why `can_yield` is off, and what it gains. See journal/clogs.md.
    def transaction(
        self, *, age: int | None = None, can_yield: bool = False
    ) -> AbstractContextManager[Transaction]:
        """See `AsyncHost.transaction`."""
        return self._block(self._host._begin(age, can_yield))

    def take_over(self, token: str) -> AbstractContextManager[Transaction]:
        """See `AsyncHost.take_over`."""
        return self._block(local.TakeOver(token=token))

    def transact(self, work: Callable[[Transaction], T], **options: Unpack[OnceOptions]) -> T:
        """See `AsyncHost.transact`."""
        once = Once(**options) if options else None
        retries = Retries(self._host.patience)
        while True:
            try:
                with self._block(retries.begin(self._host)) as tx:
                    retries.note(tx._caller)
                    if once and (found := tx._bridge.wait(once.find(tx._caller))):
                        return cast(T, found[0])
                    result = finished("work", work(tx))
                    if once:
                        tx._bridge.wait(once.keep(tx._caller, result))
                    return result
            except Exception as error:
                time.sleep(retries.pause_after(error))
                if once:
                    background().wait(self._host._make_room(once, error))

    def run_plan(self, plan: Plan, **options: Unpack[OnceOptions]) -> Committed:
        """See `AsyncHost.run_plan`."""
        return background().wait(self._host.run_plan(plan, **options))

    def snapshot(self, stores: Iterable[StoreName], work: Callable[[Transaction], T]) -> T:
        """See `AsyncHost.snapshot`."""
        host = self._around(self._host._with_stores(named := Stores(stores)))
        while True:
            try:
                return host.transact(work)
            except Exception as error:
                named.add_lacking(error)

    def transactional(self, work: Callable[Concatenate[Transaction, P], T]) -> Callable[P, T]:
        """`transact` as a decorator, which supplies the function's first argument."""
        require_plain("work", work, ": use `AsyncHost` for that")

        @functools.wraps(work)
        def run(*args: P.args, **kwargs: P.kwargs) -> T:
            return self.transact(lambda tx: work(tx, *args, **kwargs))

        hide_first_parameter(run, work)
        return run

    def resolve(self, txn: TxnId | str) -> bool:
        """See `AsyncHost.resolve`."""
        return background().wait(self._host.resolve(txn))

    def close(self) -> None:
        """See `AsyncHost.close`."""
        if self._host._connections and not sys.is_finalizing():
            background().wait(self._host.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _around(self, host: AsyncHost) -> Self:
        twin = copy.copy(self)
        twin._host = host
        return twin

    @contextmanager
    def _block(self, request: Opening) -> Iterator[Transaction]:
        bridge = background()
        tx = bridge.wait(self._host._open(request))
        tx._flows.root = runner()
        try:
            try:
                tx._scope = scope = Scope(self._host.socket)
                scope.deadline = tx._deadline
                with entered(scope):
                    yield Transaction(tx)
                scope.ensure_none_refused()
            except Exception as error:
                bridge.wait(tx._confirm_grounds(error))
                raise
            tx._flows.excuse()
            bridge.wait(tx._finish())
            if not tx._is_handed_over:
                scope.has_committed = True
                scope.await_hooks()
        except Error as error:
            if tx._scope:
                tx._scope.failure = error
            raise
        finally:
            tx._flows.close()  # At exit, the loop may never get to it.
            bridge.post(tx._drop)
