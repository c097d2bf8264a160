"""A store's checkpoints, in orders of events that a real log cannot be made to produce at will."""

import asyncio
import random
from collections.abc import AsyncIterator
from typing import cast

import pytest

from amalgam import TxnId
from amalgam._link import Link
from amalgam.server import Locks, Log, Record, Start
from amalgam.store._records import Part, replay
from amalgam.store._store import _Store


class MemoryLog(Log):
    """A force takes one turn of the event loop."""

    def __init__(self) -> None:
        self.tail = self.next = 0
        self.records: list[Record] = []
        self.aborted: set[TxnId | None] = set()

    def write(self, txn: TxnId | None, data: bytes) -> int:
        self.records.append(Record(self.next, txn, data, False))
        self.next += 1
        return self.next - 1

    async def force(self) -> None:
        await asyncio.sleep(0)

    async def scan(self) -> AsyncIterator[Record]:
        for record in self.records[self.tail :]:
            yield record._replace(aborted=record.txn in self.aborted)

    def move_tail(self, lsn: int) -> None:
        self.tail = lsn


@pytest.mark.anyio
async def test_a_crash_at_any_step_recovers_the_state(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("amalgam.store._records._BATCH_BYTES", 1)
    draw, log, locks = random.Random(8), MemoryLog(), Locks(cast(Link, None))
    store = _Store(Start(0, log, locks, frozenset()), None, True, {}, {})
    keys = [bytes([key]) for key in range(8)]
    checkpoint = asyncio.create_task(store.checkpoint())
    for step in range(20_000):
        locked = {key for part in store.parts.values() for key in part.writes}
        free = [key for key in keys if key not in locked]
        if checkpoint.done():
            checkpoint = asyncio.create_task(store.checkpoint())
        if free and draw.random() < 0.5:
            txn, writes = TxnId(0, 1, step), {draw.choice(free): draw.choice([None, b"%d" % step])}
            store.parts[txn] = Part(writes, dict(writes))
            store.offer(txn)
        elif store.parts:
            txn, commits = draw.choice(list(store.parts)), draw.random() < 0.8
            store.end(txn, commits)
            log.aborted.update(() if commits else [txn])
        if draw.random() < 0.5:
            await asyncio.sleep(0)

        values, in_doubt, _ = await replay(Start(0, log, locks, frozenset(store.parts)))
        assert values == store.values
        assert all(part.writes == store.parts[txn].writes for txn, part in in_doubt.items())
    checkpoint.cancel()
    assert log.next - log.tail < 1000


@pytest.mark.anyio
async def test_a_store_that_resumes_its_checkpoints_recovers_the_state(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It is restarted so often that hardly any checkpoint runs from its beginning to its end."""
    monkeypatch.setattr("amalgam.store._records._BATCH_BYTES", 1)
    draw, log, keys = random.Random(9), MemoryLog(), [bytes([key]) for key in range(24)]

    async def recover(in_doubt: frozenset[TxnId]) -> _Store:
        start = Start(0, log, Locks(cast(Link, None)), in_doubt)
        return _Store(start, None, True, *await replay(start))

    store = await recover(frozenset())
    checkpoint = asyncio.create_task(store.checkpoint())
    for step in range(10_000):
        locked = {key for part in store.parts.values() for key in part.writes}
        if draw.random() < 0.3 and (key := draw.choice(keys)) not in locked:
            txn, writes = TxnId(0, 1, step), {key: draw.choice([None, *[b"%d" % step] * 3])}
            store.parts[txn] = Part(writes, dict(writes))
            store.offer(txn)
        elif store.parts and draw.random() < 0.6:
            txn, commits = draw.choice(list(store.parts)), draw.random() < 0.8
            store.end(txn, commits)
            log.aborted.update(() if commits else [txn])
        if checkpoint.done() and draw.random() < 0.5:
            checkpoint = asyncio.create_task(store.checkpoint())
        await asyncio.sleep(0)

        recovered = await recover(frozenset(store.parts))
        assert recovered.values == store.values
        # The last whole checkpoint and the one under way, each with its base.
        assert sum(it.txn is None for it in log.records[log.tail :]) <= 2 * (len(keys) + 1)
        if draw.random() < 0.2:
            checkpoint.cancel()
            await asyncio.wait([checkpoint])
            store = recovered
    checkpoint.cancel()
