"""The callee's end of a call that travels by a transport of its own."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, Generic, NoReturn, TypeVar

from .._callbacks import awaited
from .._errors import Disconnected, Refused, Rejected
from .._link import Link, Path
from .._runtime import running_loop
from ._call import Call
from ._handlers import Handlers
from ._locks import Locks
from ._serve import attach, keep_connected
from ._server import Server, Start, Style
from ._session import Session

S = TypeVar("S", bound=Server)
T = TypeVar("T")

#: How long a request waits for a server that is starting or recovering.
_OPENING_PATIENCE_S = 1.0
_NO_CONNECTION = "this server has no connection to its daemon"


class Door(Generic[T]):
    """A way into a server for work that comes with a token. The work is given a `T`.

    `door`, `stateless_door` and `amalgam.store.door` make one.
    """

    def __init__(
        self,
        socket: Path | None,
        open_session: Callable[[Link], Awaitable[Handlers]],
        run: Callable[[Any, Call, Callable[[T], Awaitable[None]]], Awaitable[None]],
    ) -> None:
        self._socket, self._open_session, self._run = socket, open_session, run
        self._loop: asyncio.AbstractEventLoop | None = None
        self._is_open = asyncio.Event()
        self._is_served = False
        self._why_shut = _NO_CONNECTION

    async def serve(self) -> NoReturn:
        """Keeps the door open, like `amalgam.server.serve`. The middleware runs this itself."""
        self._move_to_this_loop()
        is_open = self._is_open

        async def open_session(link: Link) -> Handlers:
            try:
                self._session = await self._open_session(link)
            except Refused as refusal:
                self._why_shut = f"{refusal}. A server with a name runs in one worker process"
                raise
            self._why_shut = _NO_CONNECTION
            is_open.set()
            link.closed.add_done_callback(lambda _: is_open.clear())
            return self._session

        self._is_served = True
        try:
            await keep_connected(self._socket, open_session)
        finally:
            self._is_served = False

    def _move_to_this_loop(self) -> None:
        """A test client may start a new event loop for each test, or for each request."""
        if (loop := running_loop()) is not self._loop:
            if self._is_served and self._loop and not self._loop.is_closed():
                raise RuntimeError("this door is served by another event loop: make one for each")
            self._loop, self._is_open = loop, asyncio.Event()

    async def enter(self, token: str, work: Callable[[T], Awaitable[None]]) -> None:
        """Redeems a token, and runs `work` as a handler: what that raises goes to the daemon.

        If this returns, answer with the receipt, and with what `work` got from
        `Call.digest_response`. The caller hears of an abort from its daemon. But only the answer
        can tell it of a rejection, so this raises that: send both with an answer that says so.

        After any other error send no receipt. That is `Refused` if the token is no good, and
        `Aborted` or `Disconnected` if it cannot be checked now, or the run cannot be confirmed.
        """
        if rejection := await self._enter(token, lambda _, given: awaited("work", work(given))):
            raise rejection

    async def _enter(
        self, token: str, work: Callable[[Call, T], Awaitable[None]]
    ) -> Rejected | None:
        self._move_to_this_loop()
        try:
            async with asyncio.timeout(_OPENING_PATIENCE_S):
                await self._is_open.wait()
        except TimeoutError:
            raise Disconnected(self._why_shut) from None
        session = self._session

        async def handle(call: Call) -> bytes:
            await self._run(session, call, lambda given: work(call, given))
            return b""

        return await session.enter(token, handle)


@dataclass(frozen=True)
class Visit(Generic[S]):
    """What work behind the door of a `Server` is given. The server is new after each restart."""

    server: S
    call: Call


def door(
    name: str,
    style: Style,
    recover: Callable[[Start], Awaitable[S]],
    *,
    socket: Path | None = None,
    # `serve` says what each of these gains, why it is off and when to turn it on. See journal/
    # heirs.md, coordinator-log.md, bugs/set-back-host-undoes-an-unread-offer.md, who-may-call.md.
    can_bequeath: bool = False,
    coordinator_log: bool = False,
    prepares_when_asked: bool = False,
    heeds_read_only: bool = False,
) -> Door[Visit[S]]:
    """Like `serve`, for a server that also takes work that comes with a token."""
    traits = can_bequeath, coordinator_log, prepares_when_asked, heeds_read_only
    return Door(
        socket,
        lambda link: attach(link, name, style, recover, *traits),
        lambda session, call, work: work(Visit(session.server, call)),
    )


class _Nameless(Server):
    async def handle(self, call: Call, request: bytes) -> bytes:
        raise Rejected("a server without a name takes no calls")


def stateless_door(*, socket: Path | None = None) -> Door[Call]:
    """For a process that only calls others. Any number of processes on a host may have one."""

    async def open_session(link: Link) -> Session:
        return Session(link, Locks(link), _Nameless(), Style.STATELESS)

    return Door(socket, open_session, lambda _, call, work: work(call))
