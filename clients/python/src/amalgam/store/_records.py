"""What a store's records hold, and how its state comes back from them.

A record is a run of writes. One that belongs to a transaction is *redo*, and one that does not is
a *chunk* of a checkpoint. A write is the length of the key and that of the value (-1 for a delete),
four bytes each, and then both.
"""

import struct
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from .._errors import Unrecoverable
from .._id import TxnId
from ..server import Record, Start

ENTRY_BYTES_MAX = 512 << 10
#: Bulk data goes through the log in steps of this size, one force at a time.
_BATCH_BYTES = 256 << 10
_LENGTHS = struct.Struct("<Ii")
HEADER_BYTES = _LENGTHS.size

#: `None` deletes.
Writes = dict[bytes, bytes | None]


@dataclass
class Part:
    """One transaction's writes. Nobody else sees them, and an abort just forgets them."""

    writes: Writes = field(default_factory=dict)
    unlogged: Writes = field(default_factory=dict)
    #: Of all that it has put, also what it then overwrote.
    size: int = 0
    #: Its first record.
    first: int | None = None
    #: What `size` was when it last wrote one.
    logged_size: int = 0
    #: The most that its commit would add to a checkpoint.
    growth: int = 0

    def has_full_batch(self) -> bool:
        return self.size - self.logged_size >= _BATCH_BYTES


def entry_size(key: bytes, value: bytes | None) -> int:
    """What a key takes in a checkpoint."""
    return 0 if value is None else HEADER_BYTES + len(key) + len(value)


def encode(writes: Mapping[bytes, bytes | None]) -> Iterator[bytes]:
    batch = bytearray()
    for key, value in writes.items():
        batch += _LENGTHS.pack(len(key), -1 if value is None else len(value)) + key + (value or b"")
        if len(batch) >= _BATCH_BYTES:
            yield bytes(batch)
            batch.clear()
    if batch:
        yield bytes(batch)


def decode(record: Record) -> Writes:
    writes: Writes = {}
    data, end = record.data, 0
    while end + _LENGTHS.size <= len(data):
        key_length, value_length = _LENGTHS.unpack_from(data, end)
        key_at = end + _LENGTHS.size
        value_at = key_at + key_length
        end = value_at + max(value_length, 0)
        writes[data[key_at:value_at]] = None if value_length < 0 else data[value_at:end]
    if end != len(data):
        raise Unrecoverable(f"record {record.lsn} is not a Python store's")
    return writes


async def replay(start: Start) -> tuple[dict[bytes, bytes], dict[TxnId, Part]]:
    """What is committed, and what is in doubt.

    For any one key the order of the log is that of commit, since a writer holds its lock from
    before its redo until its end. A chunk may be older than redo that precedes it, so redo wins.
    """
    chunks: Writes = {}
    redo: Writes = {}
    parts = {txn: Part() for txn in start.in_doubt}
    async for record in start.log.scan():
        if record.aborted:
            continue
        if record.txn is None:
            chunks.update(decode(record))
        elif part := parts.get(record.txn):
            part.writes.update(decode(record))
            part.first = record.lsn if part.first is None else part.first
        else:
            redo.update(decode(record))
    return {key: value for key, value in (chunks | redo).items() if value is not None}, parts
