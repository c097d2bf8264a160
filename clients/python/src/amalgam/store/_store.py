"""The store as a two-phase server."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NoReturn, TypeVar

from .._callbacks import awaited
from .._errors import Rejected, Unrecoverable
from .._id import TxnId
from .._link import Link, Path
from .._unawaited import must_finish, must_start
from ..server import Call, Door, Server, Start, Style, Vote
from ..server._serve import attach
from ..server._session import Session
from ._records import (
    ENTRY_BYTES_MAX,
    HEADER_BYTES,
    Part,
    Unfinished,
    encode,
    encode_checkpoint,
    entry_size,
    replay,
)

#: So much of a transaction's redo is written with its replies. More goes in batches.
_SMALL_BYTES = 128 << 10

T = TypeVar("T")
Handler = Callable[["Access", bytes], Awaitable[bytes | str]]


async def serve(
    name: str,
    handler: Handler,
    *,
    recoverable: bool = True,
    coordinator_log: bool = True,
    socket: Path | None = None,
) -> NoReturn:
    """Serves calls to `name` with `handler`, through any number of restarts of the daemon.

    A store that is not recoverable is volatile: it never uses a disk, and starts empty whenever
    its process or its daemon does, and in the second case logs an error. A handler that raises
    after it, or a server that it called, has written aborts the transaction, even with `Rejected`,
    so that half a call never commits.

    Without `coordinator_log` it uses plain two-phase commit. A commit then takes four round trips
    instead of one, and in return the store's restart never waits for another host's group.
    """
    await door(
        name, handler, recoverable=recoverable, coordinator_log=coordinator_log, socket=socket
    ).serve()


def door(
    name: str,
    handler: Handler | None = None,
    *,
    recoverable: bool = True,
    coordinator_log: bool = True,
    socket: Path | None = None,
) -> Door["Access"]:
    """A store for work that comes with a token. With a `handler` it answers calls as well."""

    async def recover(start: Start) -> Server:
        if not recoverable and start.log.tail < start.log.next:
            raise Unrecoverable(f"{name!r} has records, and a volatile store would lose them")
        return _Store(start, handler, recoverable, *await replay(start))

    def open_session(link: Link) -> Awaitable[Session]:
        return attach(
            link,
            name,
            Style.TWO_PHASE,
            recover,
            can_bequeath=True,
            coordinator_log=coordinator_log,
            prepares_when_asked=True,
        )

    return Door(socket, open_session, _Store.run)


class Access:
    """One handler's view of the store: what is committed, and its own transaction's writes."""

    def __init__(self, store: "_Store", call: Call) -> None:
        #: For calls to other servers, and the transaction's `id`.
        self.tx = call
        self._store, self._operations = store, call._operations

    @must_start
    async def get(self, key: bytes | str) -> bytes | None:
        """Reads under a shared lock."""
        return await self._read(_bytes(key), exclusive=False)

    @must_start
    async def get_for_update(self, key: bytes | str) -> bytes | None:
        """Reads under an exclusive lock. Two that `get` a key and then write it would deadlock."""
        return await self._read(_bytes(key), exclusive=True)

    @must_finish
    async def put(self, key: bytes | str, value: bytes | str) -> None:
        """Gives a key a value. Together they may hold 512 KiB."""
        await self._write(_bytes(key), _bytes(value))

    @must_finish
    async def delete(self, key: bytes | str) -> None:
        """Removes a key, if it is there."""
        await self._write(_bytes(key), None)

    async def _read(self, key: bytes, exclusive: bool) -> bytes | None:
        await self._store.locks.acquire(self.tx, key, exclusive=exclusive)
        part = self._store.parts.get(self.tx.id)
        return part.writes[key] if part and key in part.writes else self._store.values.get(key)

    async def _write(self, key: bytes, value: bytes | None) -> None:
        size = len(key) + len(value or b"")
        if size > ENTRY_BYTES_MAX:
            raise Rejected(f"{size} bytes are over the limit of {ENTRY_BYTES_MAX}")
        await self._store.locks.acquire(self.tx, key, exclusive=True)
        part = self._store.parts.setdefault(self.tx.id, Part())
        await self._store.make_room(self.tx, part)
        part.writes[key] = part.unlogged[key] = value
        part.size += size + HEADER_BYTES
        self._store.note_write(part, key, value)
        self.tx._has_changed = True


def _bytes(data: bytes | str) -> bytes:
    return data.encode() if isinstance(data, str) else bytes(memoryview(data))


class _Store(Server):
    _notes_changes = True
    _live_bytes: int

    def __init__(
        self,
        start: Start,
        handler: Handler | None,
        recoverable: bool,
        values: dict[bytes, bytes],
        parts: dict[TxnId, Part],
        unfinished: Unfinished | None = None,
    ) -> None:
        self.locks, self.values, self.parts = start.locks, values, parts
        self._log, self._handler, self._recoverable = start.log, handler, recoverable
        self._unfinished = unfinished
        self._ended = asyncio.Event()
        self._turn_at_log = asyncio.Lock()
        self._live_bytes = sum(entry_size(key, value) for key, value in values.items())
        # Read locks need not come back: a transaction that has voted reads nothing new.
        for txn, part in parts.items():
            for key, value in part.writes.items():
                self.locks.restore(txn, key)
                self.note_write(part, key, value)

    async def handle(self, call: Call, request: bytes) -> bytes | str:
        if (handler := self._handler) is None:
            raise Rejected("this store takes only requests that come with a token")
        return await self.run(call, lambda access: handler(access, request))

    async def run(self, call: Call, work: Callable[[Access], Awaitable[T]]) -> T:
        return await awaited("handler", work(Access(self, call)))

    def note_write(self, part: Part, key: bytes, value: bytes | None) -> None:
        growth = max(0, self._growth(key, value))
        part.growth += growth
        self._live_bytes += growth

    async def make_room(self, call: Call, part: Part) -> None:
        """A large transaction is written as it goes, since there is little time for its vote."""
        while self._recoverable and part.has_full_batch():
            async with self._turn_at_log:
                call._ensure_open()
                if part.has_full_batch():
                    self._write_redo(call.id, part)
                    await self._log.force()
            call._ensure_open()

    def offer(self, txn: TxnId) -> Vote | None:
        part = self.parts.get(txn)
        is_large = self._recoverable and part and part.size > _SMALL_BYTES
        return None if is_large else self._prepare(txn)

    def locks_are_logged(self, txn: TxnId) -> bool:
        """Every key that it wrote is locked, so equal numbers mean that it locked no other."""
        return self.locks.count(txn) == len(self.parts[txn].writes)

    async def vote(self, call: Call) -> Vote:
        return self._prepare(call.id)

    def end(self, txn: TxnId, committed: bool) -> None:
        part = self.parts.pop(txn, None)
        self._live_bytes -= part.growth if part else 0
        if part and committed:
            if self._unfinished:
                self._unfinished.missing.difference_update(part.writes)
            for key, value in part.writes.items():
                self._live_bytes += self._growth(key, value)
                if value is None:
                    self.values.pop(key, None)
                else:
                    self.values[key] = value
        self._ended.set()

    async def checkpoint(self) -> None:
        """Stops nothing: all that its copy misses has redo at or above `base`.

        An earlier checkpoint's chunks must all fall below `base`. One that outlived the redo that
        followed it could bring back a deleted key.

        The chunks of one that a crash cut short stay in the log, which may have no room for another
        copy. So that one is resumed, with its own base and only the keys that are missing.
        """
        if unfinished := self._unfinished:
            base, self._unfinished = unfinished.base, None
            chunks = encode({key: self.values[key] for key in unfinished.missing})
        else:
            floor = self._log.next
            while (base := self._first_undecided()) < floor:
                self._ended.clear()
                await self._ended.wait()
            chunks = encode_checkpoint(base, self.values.copy())
        for chunk in chunks:
            self._log.write(None, chunk)
            await self._log.force()
        self._log.move_tail(base)

    def _growth(self, key: bytes, value: bytes | None) -> int:
        return entry_size(key, value) - entry_size(key, self.values.get(key))

    def _first_undecided(self) -> int:
        firsts = (part.first for part in self.parts.values() if part.first is not None)
        return min(firsts, default=self._log.next)

    def _prepare(self, txn: TxnId) -> Vote:
        part = self.parts.get(txn)
        if part is None:
            return Vote.READ_ONLY
        if not self._recoverable:
            return Vote.VOLATILE
        self._write_redo(txn, part)
        return Vote.RECOVERABLE

    def _write_redo(self, txn: TxnId, part: Part) -> None:
        for batch in encode(part.unlogged):
            lsn = self._log.write(txn, batch)
            part.first = lsn if part.first is None else part.first
        part.unlogged.clear()
        part.logged_size = part.size
