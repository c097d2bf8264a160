"""A server's own part of its host's shared log."""

from collections.abc import AsyncIterator, Callable
from typing import Any, NamedTuple

from .._id import TxnId, id_from_wire, id_to_wire
from .._link import Link, answer, within_limit
from .._wire import local_pb2 as local


class Record(NamedTuple):
    """One from before the server started is committed, unless it is in doubt."""

    lsn: int
    txn: TxnId | None
    data: bytes
    #: Always false, since `Log.scan` leaves aborted records out.
    aborted: bool


class Log:
    """The records from `tail` up to, but without, `next`. It belongs to one connection."""

    def __init__(self, link: Link, tail: int, next: int) -> None:
        self._link = link
        self.tail = tail
        self.next = next
        self._on_write: Callable[[TxnId], None] = lambda _: None

    def write(self, txn: TxnId | None, data: bytes) -> int:
        """Appends a record, which stands or falls with `txn` if there is one. Returns its number.

        A recoverable vote forces it. Outside of votes, await a `force` once in every 4 MiB.
        """
        owner = None if txn is None else id_to_wire(txn)
        self._link.send(local.Write(lsn=self.next, txn=owner, data=within_limit(data)))
        self.next += 1
        if txn is not None:
            self._on_write(txn)
        return self.next - 1

    async def force(self) -> None:
        """Waits until all earlier records are on the disks of a majority."""
        await answer(self._link.ask(local.Force()))

    async def scan(self) -> AsyncIterator[Record]:
        """Reads the forced records, in order, but for those of aborted transactions."""
        start: dict[str, Any] = {"from": self.tail}  # A keyword in Python.
        while True:
            page: local.Scanned = await answer(self._link.ask(local.Scan(**start)))
            for record in page.records:
                txn = id_from_wire(record.txn) if record.HasField("txn") else None
                if not record.aborted:
                    yield Record(record.lsn, txn, record.data, record.aborted)
            if not page.HasField("next"):
                return
            start["from"] = page.next

    def move_tail(self, lsn: int) -> None:
        """Gives up the records below `lsn`."""
        self.tail = min(max(lsn, self.tail), self.next)
        self._link.send(local.MoveTail(lsn=self.tail))
