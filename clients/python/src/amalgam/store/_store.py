"""Runs the Rust store on a link, and a Python handler for each of its calls."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, NoReturn, TypeVar

from .._built_in import is_built_in, unescape
from .._callbacks import awaited
from .._errors import Aborted, Rejected
from .._id import TxnId
from .._link import LARGE_BYTES, Link, Path
from .._native import Store
from .._wire import local_pb2 as local
from ..server import Call, Door
from ..server._handlers import Handlers, result_of
from ..server._waits import Waits
from ._access import Access

T = TypeVar("T")
Handler = Callable[[Access, bytes], Awaitable[bytes | str]]


async def serve(
    name: str,
    handler: Handler,
    *,
    recoverable: bool = True,
    coordinator_log: bool = True,
    early_locks: bool = False,
    socket: Path | None = None,
) -> NoReturn:
    """Serves calls to `name` with `handler`, through any number of restarts of the daemon.

    A store that is not recoverable is volatile: it never uses a disk, and starts empty whenever
    its process or its daemon does, and in the second case logs an error. A handler that raises
    after it, or a server that it called, has written aborts the transaction, even with `Rejected`,
    so that half a call never commits.

    Without `coordinator_log` it uses plain two-phase commit. A commit then takes four round trips
    instead of one, and in return the store's restart never waits for another host's group.

    With `early_locks`, a hot key's lock goes from one plan to the next as the handler returns, so
    one key carries thousands of plans a second. It is off because a handler may then read a write
    that later aborts, in which case its own plan is retried. Turn it on for a store with a hot key
    whose handlers do nothing outside their transaction. See journal/early-locks.md.
    """
    await door(
        name,
        handler,
        recoverable=recoverable,
        coordinator_log=coordinator_log,
        early_locks=early_locks,
        socket=socket,
    ).serve()


def door(
    name: str,
    handler: Handler | None = None,
    *,
    recoverable: bool = True,
    coordinator_log: bool = True,
    early_locks: bool = False,
    socket: Path | None = None,
) -> Door[Access]:
    """A store for work that comes with a token. With a `handler` it answers calls as well."""
    if early_locks and not coordinator_log:
        raise ValueError("early_locks needs coordinator_log: leave out one of the two arguments")
    ended: list[Store] = []

    async def open_session(link: Link) -> _Session:
        link.server_name = name
        store = Store(name, recoverable, coordinator_log, link.welcome.host, early_locks)
        if ended:
            store.follow(ended.pop())
        link.closed.add_done_callback(lambda _: ended.append(store))
        session = _Session(link, store, handler)
        await session.recover()
        return session

    return Door(socket, open_session, _Session.run)


class _Session(Handlers):
    def __init__(self, link: Link, store: Store, handler: Handler | None) -> None:
        super().__init__(link, Waits(link, store))
        self._store, self._handler = store, handler
        self._recovered: asyncio.Future[Any] = link.loop.create_future()
        link.on_data = self._feed
        # The first tag is the store's. Only a refusal of one of its questions reaches the link.
        _, refusal = link.expect()
        refusal.add_done_callback(lambda _: link.close(refusal.result()))

    async def recover(self) -> None:
        self._waits.flush()
        await asyncio.wait([self._recovered, self._link.closed], return_when="FIRST_COMPLETED")
        if not self._recovered.done():
            raise self._link.closed.result()

    def run(self, call: Call, work: Callable[[Access], Awaitable[T]]) -> Awaitable[T]:
        return awaited("handler", work(Access(self._store, self._waits, call)))

    def has_voted_volatile(self) -> bool:
        return self._store.has_voted_volatile

    def _feed(self, data: bytes) -> None:
        try:
            for event in self._store.feed(data):
                if isinstance(event, bytes):
                    self._link.take_frames(event)
                elif len(event) == 1:
                    self._stop_calls(TxnId(*event[0]), once=True)
                else:
                    txn, age, number, is_late, marks, timeout, request, context, callers = event
                    terms = is_late, marks, timeout, callers
                    call = Call(self._link, TxnId(*txn), age, number, *terms)
                    call.traceparent, call._credential = context
                    self._start(call, number, partial(self._handle, request))
        except Exception as error:
            return self._link.close(error)
        self._waits.flush()
        if not self._recovered.done() and self._store.is_serving():
            self._recovered.set_result(None)

    def _take(self, notice: Any) -> None:
        if isinstance(notice, local.Invoke):
            self._admit(self._call_of(notice), notice)

    def _handle(self, request: bytes, call: Call) -> Awaitable[bytes | str]:
        access = Access(self._store, self._waits, call)
        if is_built_in(request):
            return access._run(self._store.answer, request, is_write=True)
        if self._handler is None:
            raise Rejected("this store takes only requests that come with a token")
        return awaited("handler", self._handler(access, unescape(request)))

    def _send_reply(self, call: Call, number: int, outcome: bytes | Aborted | Rejected) -> None:
        self._store.reply(call.id, number, result_of(call, outcome, True).SerializeToString())
        if isinstance(outcome, bytes) and len(outcome) >= LARGE_BYTES:
            self._waits.flush()
        else:
            self._waits.flush_soon()
