"""A server's life: a series of connections that share nothing."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import closing
from typing import Any, NoReturn

from .._callbacks import awaited, require_plain
from .._errors import (
    Disconnected,
    Refused,
)
from .._id import id_from_wire
from .._link import Link, Path, answer, pauses, socket_path
from .._wire import local_pb2 as local
from ._handlers import Handlers
from ._locks import Locks
from ._log import Log
from ._server import Server, Start, Style
from ._session import Session

Recover = Callable[[Start], Awaitable[Server]]

_logger = logging.getLogger("amalgam")

#: Begins the refusal of a name for which this process may wait.
_NAME_IS_HELD = "another process is already the server"
#: Any other may be over after a reload.
_REFUSAL_PATIENCE_S = 2.0
#: A daemon that restarts is back sooner. After so long, the path is more likely wrong.
_SILENT_PATIENCE_S = 3.0
#: After a restart of the daemon, the holder of a name has this long to take it back before a
#: waiting process asks.
_HEAD_START_S = 3


async def serve(
    name: str,
    style: Style,
    recover: Recover,
    *,
    socket: Path | None = None,
    # It lets long work commit and keep its locks here; no speed was measured. It is off because
    # locks outside `Start.locks` would be lost. Turn it on if there are none. See journal/heirs.md.
    can_bequeath: bool = False,
    # It saves three round trips and a force in each commit; the time was not measured in Python. It
    # is off because an offer then binds, and a restart may wait. Turn it on if all that the server
    # prepares is in its log, and it can bear that wait. See journal/one-force.md.
    coordinator_log: bool = False,
    # It frees the locks of an aborted transaction one force sooner, which was not timed. It is off
    # so that a server which says nothing is safe. Turn it on if nothing is prepared outside the log
    # before `vote`. See journal/bugs/set-back-host-undoes-an-unread-offer.md.
    prepares_when_asked: bool = False,
    # It lets in the users who may only read, and gains no speed. It is off because the SDK cannot
    # see what a handler changes. Turn it on once each checks `Call.is_read_only`, and raises
    # `Vetoed` rather than write. See journal/who-may-call.md.
    heeds_read_only: bool = False,
) -> NoReturn:
    """Serves calls to `name`, through any number of restarts of the daemon.

    `recover` makes the server, which gets no call before that. One that has no locks but those of
    `Start.locks` may say `can_bequeath`; otherwise it aborts a transaction's `checkpoint`.
    With `coordinator_log` a two-phase server's offers count as votes at once, so that a commit
    takes one round trip. After an unclean stop of its host it then starts only once the hosts that
    may hold its redo have answered. One that prepares nothing outside its log before `vote` may say
    `prepares_when_asked`; any other hears of an abort only after a force.
    While another process has the name, this waits and then takes over. It raises `Refused` if the
    name is refused, and whatever `recover`, `offer`, `end` or `checkpoint` raises.
    """
    traits = can_bequeath, coordinator_log, prepares_when_asked, heeds_read_only
    await keep_connected(socket, lambda link: attach(link, name, style, recover, *traits))


async def keep_connected(
    socket: Path | None, open_session: Callable[[Link], Awaitable[Handlers]]
) -> NoReturn:
    """Runs a new session whenever the daemon can be reached, until one fails for good."""
    backoff, refused_at = pauses(), None
    # It first asks without waiting, so that it can say why it does not start.
    waits = False
    # Another process has had the name since this one last did.
    is_second = False
    while True:
        try:
            link = await _connect(socket_path(socket), waits)
            head_start = _HEAD_START_S if is_second and not waits else 0
            with closing(link), closing(await _open(link, head_start, open_session)) as session:
                backoff, refused_at, is_second = pauses(), None, False
                why = await asyncio.shield(link.closed)
                if session.has_voted_volatile():
                    # Committed data is gone. Python shows an error even if no logging is set up.
                    news = 'the server "%s" has lost its volatile state with its connection: %s'
                    _logger.error(news, link.server_name, why)
                await session.finish()
                raise why
        except Disconnected as error:
            _logger.debug("starting over: %s", error)
            waits = False
        except Refused as refusal:
            if _NAME_IS_HELD not in str(refusal):
                refused_at = refused_at or time.monotonic()
                if time.monotonic() - refused_at > _REFUSAL_PATIENCE_S:
                    raise
            elif not waits:
                _logger.warning("this process waits, and takes over later: %s", refusal)
                waits = is_second = True
        await asyncio.sleep(next(backoff))


async def _open(
    link: Link, head_start: float, open_session: Callable[[Link], Awaitable[Handlers]]
) -> Handlers:
    if head_start and (await asyncio.wait([link.closed], timeout=head_start))[0]:
        raise link.closed.result()
    return await open_session(link)


async def _connect(path: str, waits_for_name: bool) -> Link:
    backoff, warn_at = pauses(), time.monotonic() + _SILENT_PATIENCE_S
    while True:
        try:
            return await Link.open(path, waits_for_name=waits_for_name)
        except Disconnected as error:
            if warn_at < time.monotonic():
                _logger.warning("a server cannot reach its daemon, and keeps trying: %s", error)
                warn_at = math.inf
        await asyncio.sleep(next(backoff))


async def attach(
    link: Link,
    name: str,
    style: Style,
    recover: Recover,
    can_bequeath: bool,
    coordinator_log: bool,
    prepares_when_asked: bool,
    heeds_read_only: bool,
) -> Session:
    link.server_name = name
    request = local.Attach(
        name=name,
        style=style.value,
        can_bequeath=can_bequeath,
        coordinator_log=coordinator_log,
        prepares_when_asked=prepares_when_asked,
        heeds_read_only=heeds_read_only,
        can_interrupt=coordinator_log,
    )
    attached: local.Attached = await answer(link.ask(request))
    log, locks = Log(link, attached.tail, attached.next), Locks(link)
    in_doubt = frozenset(map(id_from_wire, attached.in_doubt))
    # A checkpoint may be asked for at once, if recovery writes.
    early: list[Any] = []
    link.on_notice = early.append
    server = await awaited("recover", recover(Start(link.welcome.host, log, locks, in_doubt)))
    require_plain("offer", server.offer)
    require_plain("locks_are_logged", server.locks_are_logged)
    require_plain("may_reject", server.may_reject)
    session = Session(link, locks, server, style)
    log._on_write = session.note_write
    link.send(local.Ready())
    for notice in early:
        session.take(notice)
    return session
