"""What a store's records hold, and how its state comes back from them.

A record is a run of writes. One that belongs to a transaction is *redo*, and one that does not is
a *chunk* of a checkpoint. A write is the length of the key and that of the value (-1 for a delete),
four bytes each, and then both. A checkpoint deletes nothing, so its first chunk begins with a
delete, whose key is the checkpoint's base.
"""

import itertools
import struct
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from .._errors import Unrecoverable
from .._id import TxnId
from ..server import Record, Start

ENTRY_BYTES_MAX = 512 << 10
#: Bulk data goes through the log in steps of this size, one force at a time.
_BATCH_BYTES = 256 << 10
_LENGTHS = struct.Struct("<Ii")
HEADER_BYTES = _LENGTHS.size
_BASE = struct.Struct("<Q")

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


@dataclass
class Unfinished:
    """A checkpoint that was cut short."""

    base: int
    #: The keys that a replay from the base might not find.
    missing: set[bytes]


def entry_size(key: bytes, value: bytes | None) -> int:
    """What a key takes in a checkpoint."""
    return 0 if value is None else HEADER_BYTES + len(key) + len(value)


def encode(writes: Mapping[bytes, bytes | None]) -> Iterator[bytes]:
    return _batches(writes.items())


def encode_checkpoint(base: int, values: Mapping[bytes, bytes]) -> Iterator[bytes]:
    head = [(_BASE.pack(base), None)] if values else []
    return _batches(itertools.chain(head, values.items()))


def _batches(writes: Iterable[tuple[bytes, bytes | None]]) -> Iterator[bytes]:
    batch = bytearray()
    for key, value in writes:
        batch += _LENGTHS.pack(len(key), -1 if value is None else len(value)) + key + (value or b"")
        if len(batch) >= _BATCH_BYTES:
            yield bytes(batch)
            batch.clear()
    if batch:
        yield bytes(batch)


def decode(record: Record) -> list[tuple[bytes, bytes | None]]:
    writes = []
    data, end = record.data, 0
    while end + _LENGTHS.size <= len(data):
        key_length, value_length = _LENGTHS.unpack_from(data, end)
        key_at = end + _LENGTHS.size
        value_at = key_at + key_length
        end = value_at + max(value_length, 0)
        writes.append((data[key_at:value_at], None if value_length < 0 else data[value_at:end]))
    if end != len(data):
        raise Unrecoverable(f"record {record.lsn} is not a Python store's")
    return writes


async def replay(start: Start) -> tuple[dict[bytes, bytes], dict[TxnId, Part], Unfinished | None]:
    """What is committed, what is in doubt, and the checkpoint to resume.

    For any one key the order of the log is that of commit, since a writer holds its lock from
    before its redo until its end. A chunk may be older than redo that precedes it, so redo wins.
    """
    chunks: Writes = {}
    redo: Writes = {}
    parts = {txn: Part() for txn in start.in_doubt}
    # Those of the last checkpoint: its base, and the keys that have been found since it began.
    base, found = 0, set[bytes]()
    async for record in start.log.scan():
        if record.aborted:
            continue
        writes = decode(record)
        if record.txn is not None and (part := parts.get(record.txn)):
            part.writes.update(writes)
            part.first = record.lsn if part.first is None else part.first
            continue
        if record.txn is None and writes and writes[0][1] is None:
            (base,), found = _BASE.unpack(writes.pop(0)[0]), set()
        (chunks if record.txn is None else redo).update(writes)
        if base > start.log.tail:
            found.update(key for key, _ in writes)
    values = {key: value for key, value in (chunks | redo).items() if value is not None}
    firsts = [part.first for part in parts.values() if part.first is not None]
    can_resume = start.log.tail < base <= min(firsts, default=base)
    return values, parts, Unfinished(base, values.keys() - found) if can_resume else None
