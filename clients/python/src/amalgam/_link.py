"""One connection to the daemon.

A link never reconnects. Whoever still holds one that has closed reaches nobody, which keeps the
work of an old connection out of a new one.
"""

import _thread
import asyncio
import itertools
import logging
import os
import random
import select
import socket
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any, Self, cast

from google.protobuf.message import Message

from ._errors import Disconnected, Error, Refused
from ._id import TxnId, id_from_wire
from ._lineage import trace
from ._runtime import running_loop, this_process
from ._wire import local_pb2 as local
from ._wire import txn_pb2

VERSION = 1
PAYLOAD_BYTES_MAX = 1 << 20
_FRAME_BYTES_MAX = 8 << 20
#: A server's handlers pause while this much waits to be written.
_UNSENT_BYTES_MAX = 8 << 20
#: So much is written without waiting for the end of the event loop's turn.
LARGE_BYTES = 16 << 10

Path = str | os.PathLike[str]

_FIELDS = {
    field.message_type: field.name
    for field in local.RequestFrame.DESCRIPTOR.fields
    if field.message_type is not None
}


#: The sockets of all links. The lock keeps a fork from falling between making one and noting it.
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()
_sockets_lock = _thread.RLock()  # The one kind that gevent does not patch.


def _new_socket() -> socket.socket:
    with _sockets_lock:
        _sockets.add(made := socket.socket(socket.AF_UNIX))
    made.setblocking(False)
    return made


def _let_go_of_sockets() -> None:
    """The daemon learns of a death by the end of its connection, which a child must not hold open.

    The numbers stay taken, since the parent's objects are here too, and may yet close them.
    """
    _sockets_lock.release()
    with open(os.devnull, "r+b") as nothing:
        for inherited in _sockets:
            if inherited.fileno() >= 0:
                os.dup2(nothing.fileno(), inherited.fileno(), inheritable=False)
    _sockets.clear()


os.register_at_fork(
    before=_sockets_lock.acquire,
    after_in_parent=_sockets_lock.release,
    after_in_child=_let_go_of_sockets,
)


#: Every path that has been this process's default socket.
default_sockets: set[str] = set()
#: While a test has a cluster of its own, connections to those paths go there.
redirects: dict[str, str] = {}


def socket_path(given: Path | None) -> str:
    path = os.fspath(given or os.environ.get("AMALGAM_SOCKET", "/run/amalgam/socket"))
    if not given:
        default_sockets.add(path)
    return redirects.get(path, path)


def as_bytes(data: bytes | str) -> bytes:
    if type(data) is bytes:
        return data
    return data.encode() if isinstance(data, str) else bytes(memoryview(data))


def within_limit(payload: bytes | str) -> bytes:
    """Refuses here what would make the daemon close the connection that everybody shares."""
    data = as_bytes(payload)
    if len(data) > PAYLOAD_BYTES_MAX:
        raise Refused(f"{len(data)} bytes are over the limit of {PAYLOAD_BYTES_MAX}")
    return data


def pauses() -> Iterator[float]:
    """Seconds that double, each cut short at random so that those who failed together part ways."""
    ceiling = 0.002
    while True:
        yield random.uniform(ceiling / 2, ceiling)
        ceiling = min(ceiling * 2, 0.2)


class Link(asyncio.Protocol):
    """Sends without waiting, and matches answers to questions."""

    welcome: local.Welcome
    _socket: socket.socket

    def __init__(self) -> None:
        self.loop, self.process = running_loop(), this_process()
        trace(self.loop)
        self._incoming = bytearray()
        self._outgoing: list[bytes] = []
        self._tags = itertools.count(1)
        # Welcome has no tag, and is filed under 0.
        self._questions: dict[int, asyncio.Future[Any]] = {0: self.loop.create_future()}
        #: For each plan that has asked to commit, by its id: its report, once here.
        self.reports: dict[TxnId, local.PlanReport | None] = {}
        #: Takes the notices that answer no question.
        self.on_notice: Callable[[Any], None] = lambda _: None
        #: Takes what is read from the socket. A store puts itself in front of `take_frames`.
        self.on_data: Callable[[bytes], None] = self.take_frames
        #: The name that it has asked to serve under.
        self.server_name = ""
        #: Whether its server has kept committed changes in memory only, or was about to.
        self.has_voted_volatile = False
        #: Whether an owner has blocked its event loop for an id. Later ones wait as they begin.
        self.needs_ids_early = False
        #: Clear while too much waits to be written.
        self.has_room = asyncio.Event()
        self.has_room.set()
        #: Why it closed.
        self.closed: asyncio.Future[Exception] = self.loop.create_future()

    @classmethod
    async def open(cls, path: str, *, waits_for_name: bool = False) -> Self:
        link = cls()
        welcomed = link._questions[0]
        try:
            with ExitStack() as unless_connected:
                own = link._socket = unless_connected.enter_context(_new_socket())
                await link.loop.sock_connect(own, path)
                unless_connected.pop_all()
            await link.loop.create_unix_connection(lambda: link, sock=own)
        except OSError as error:
            raise Disconnected(f"{path}: {error}") from None
        try:
            link.send(local.Hello(version=VERSION, hides_ids=True, waits_for_name=waits_for_name))
            link.welcome = await answer(welcomed)
        except BaseException:
            link.close()
            raise
        return link

    def send(self, request: Message) -> None:
        """All that is sent in one turn of the event loop leaves in one write.

        A frame that would make the daemon close the connection raises `Refused` instead.
        """
        if self.closed.done():
            return
        fields: dict[str, Any] = {_FIELDS[request.DESCRIPTOR]: request}
        frame = local.RequestFrame(**fields).SerializeToString()
        if len(frame) > _FRAME_BYTES_MAX:
            raise Refused(f"a request has at most {_FRAME_BYTES_MAX} bytes")
        self.has_voted_volatile |= _is_volatile_vote(request)
        if not self._outgoing:
            self.loop.call_soon(self._flush)
        self._outgoing += (len(frame).to_bytes(4, "little"), frame)
        if len(frame) >= LARGE_BYTES:
            self._flush()

    def send_frames(self, frames: bytes) -> None:
        """Writes encoded requests at once, after all that has been sent before."""
        self._outgoing.append(frames)
        self._flush()

    def ask(self, request: Any) -> asyncio.Future[Any]:
        """Tags and sends a request. Only the daemon or a close ends the future: see `answer`."""
        request.tag, asked = self.expect()
        try:
            self.send(request)
        except Refused as refusal:
            self._questions.pop(request.tag).set_result(refusal)
        return asked

    def is_backed_up(self) -> bool:
        """Whether earlier requests wait for room in the socket. Only the event loop sends those."""
        return self._transport.get_write_buffer_size() > 0

    def block_for(self, asked: asyncio.Future[Any], deadline: float) -> None:
        """Waits for an answer without the event loop, unless the question cannot be sent now."""
        self._flush()
        readable = select.poll()
        if not asked.done() and not self.is_backed_up():
            readable.register(self._socket, select.POLLIN)
            until = time.monotonic() + deadline - self.loop.time()
            while not asked.done() and readable.poll(max(until - time.monotonic(), 0) * 1000):
                try:
                    data = self._socket.recv(1 << 16)
                except OSError:
                    data = b""
                if not data:
                    self.close()
                    return
                self.on_data(data)

    def expect(self) -> tuple[int, asyncio.Future[Any]]:
        """A new tag, and the future of its answer."""
        tag, asked = next(self._tags), self.loop.create_future()
        if self.closed.done():
            asked.set_result(Disconnected(str(self.closed.result())))
        else:
            self._questions[tag] = asked
        return tag, asked

    def close(self, why: Exception | None = None) -> None:
        if self.closed.done():
            return
        self.closed.set_result(why or Disconnected("the connection to the daemon closed"))
        self._transport.abort()
        for asked in self._questions.values():
            asked.set_result(Disconnected(str(self.closed.result())))
        self._questions.clear()

    def close_soon(self) -> None:
        """For any thread, and for the garbage collector."""
        if self.process is this_process():
            try:
                self.loop.call_soon_threadsafe(self.close)
            except RuntimeError:  # Its loop has closed.
                self._socket.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(_UNSENT_BYTES_MAX)

    def pause_writing(self) -> None:
        self.has_room.clear()

    def resume_writing(self) -> None:
        self.has_room.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def data_received(self, data: bytes) -> None:
        self.on_data(data)

    def take_frames(self, data: bytes) -> None:
        buffer = self._incoming
        buffer += data
        while len(buffer) >= (end := 4 + int.from_bytes(buffer[:4], "little")):
            frame = local.NoticeFrame.FromString(bytes(buffer[4:end]))
            del buffer[:end]
            if (kind := frame.WhichOneof("notice")) and not self.closed.done():
                self._deliver(getattr(frame, kind))

    def _deliver(self, notice: Any) -> None:
        tag = 0 if isinstance(notice, local.Welcome) else getattr(notice, "tag", None)
        if tag in self._questions:
            refused = isinstance(notice, local.Refused)
            self._questions.pop(tag).set_result(Refused(notice.why) if refused else notice)
            if isinstance(notice, local.Invoke):
                # Its End may be the very next notice, so the server cannot hear a turn later.
                self.on_notice(notice)
        elif isinstance(notice, local.PlanReport):
            if (plan := id_from_wire(notice.txn)) in self.reports:
                self.reports[plan] = notice
        elif isinstance(notice, local.Refused):
            # Requests that were under way may have taken effect, so they must not read as refused.
            self.close(Disconnected(why := f"the daemon closed the connection: {notice.why}"))
            logging.getLogger("amalgam").warning(why)
        else:
            self.on_notice(notice)

    def _flush(self) -> None:
        if self._outgoing and not self.closed.done():
            self._transport.write(b"".join(self._outgoing))
        self._outgoing.clear()


def _is_volatile_vote(request: Message) -> bool:
    match request:
        case local.Reply(offer=txn_pb2.VOTE_VOLATILE) | local.Ballot(vote=txn_pb2.VOTE_VOLATILE):
            return True
    return False


async def answer(asked: asyncio.Future[Any]) -> Any:
    """Waits for an answer. If the waiter is cancelled, the question stays open."""
    notice = await asyncio.shield(asked)
    if isinstance(notice, Error):
        raise notice
    return notice
