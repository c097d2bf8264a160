"""What is left of a handler or a voter that has returned, rejected or been stopped."""

import asyncio
import os
import signal
import threading
import time

import pytest
from cluster import Cluster
from helpers import once, once_async, serving, storing

import amalgam
from amalgam import AsyncHost, Host, TxnId, store
from amalgam.server import Call, Server, Style, Vote


class Meter(Server):
    """Adds up tons. It makes up its mind at once, and votes only when it is let."""

    def __init__(self) -> None:
        self.total = 0
        self.pending: dict[TxnId, int] = {}
        self.is_asked, self.may_vote = asyncio.Event(), asyncio.Event()

    async def handle(self, call: Call, request: bytes) -> str:
        if request != b"read":
            self.pending[call.id] = self.pending.get(call.id, 0) + int(request)
        return str(self.total + self.pending.get(call.id, 0))

    async def vote(self, call: Call) -> Vote:
        vote = Vote.VOLATILE if call.id in self.pending else Vote.READ_ONLY
        self.is_asked.set()
        await self.may_vote.wait()
        return vote

    def end(self, txn: TxnId, committed: bool) -> None:
        self.total += self.pending.pop(txn, 0) * committed


class Crane(Server):
    """Reports its tons to the meter while that is voting."""

    def __init__(self, meter: Meter) -> None:
        self.meter = meter

    async def handle(self, call: Call, request: bytes) -> str:
        return ""

    async def vote(self, call: Call) -> Vote:
        await self.meter.is_asked.wait()
        assert await call.call(1, "meter", "5") == b"5"
        self.meter.may_vote.set()
        return Vote.VOLATILE


@pytest.mark.anyio
async def test_a_vote_that_a_late_call_has_voided_ends_nothing(cluster: Cluster) -> None:
    meter = Meter()
    async with (
        serving(cluster, 1, "meter", Style.TWO_PHASE, meter),
        serving(cluster, 2, "crane", Style.TWO_PHASE, Crane(meter)),
        AsyncHost(cluster.socket(0)) as host,
    ):
        async with host.transaction() as tx:
            await tx.call(1, "meter", "read")
            await tx.call(2, "crane", "")
        assert await once_async(host, 1, "meter", "read") == "5"


def test_a_rejection_aborts_after_a_nested_write_but_not_after_a_nested_read(
    cluster: Cluster, host: Host
) -> None:
    cluster.serve(1, "bank")
    cluster.serve(2, "bank")
    for write in ("call 2 inventory add tea 5", "call 2 bank call 2 inventory add tea 5"):
        with pytest.raises(amalgam.Vetoed), host.transaction() as tx:
            tx.call(1, "bank", f"{write}; call 0 inventory take tea 5")
    with host.transaction() as tx, pytest.raises(amalgam.Rejected):
        tx.call(1, "bank", "call 2 bank count a; call 2 inventory count tea; nonsense")
    assert once(host, 2, "inventory", "count tea") == "0"


@pytest.mark.anyio
async def test_a_request_for_a_lock_that_outlives_its_call_makes_no_victim(
    cluster: Cluster,
) -> None:
    """`gather` passes the first rejection on, and cancels nothing."""

    async def book(berths: store.Access, request: bytes) -> bytes:
        shared = berths.shared()

        async def check(berth: bytes) -> None:
            if await shared.get_for_update(berth) is not None:
                raise amalgam.Rejected("that berth is taken")

        await asyncio.gather(*map(check, request.split()))
        for berth in request.split():
            await berths.put(berth, "taken")
        return b""

    async with (
        storing(cluster, 1, "berths", book),
        AsyncHost(cluster.socket(0), timeout=30) as host,
    ):
        await once_async(host, 1, "berths", "east")
        async with host.transaction() as older:
            await older.call(1, "berths", "west")
            async with host.transaction() as younger:
                await younger.call(2, "inventory", "add tea 1")
                with pytest.raises(amalgam.Rejected):
                    await younger.call(1, "berths", "west east")
                waiting = asyncio.create_task(older.call(2, "inventory", "add tea 1"))
                await asyncio.sleep(5)
            await waiting


class Tally(Server):
    """Counts in place from the tasks of a group, and undoes that after an abort."""

    total = added = 0

    async def handle(self, call: Call, request: bytes) -> str:
        async def count() -> None:
            while True:
                self.total, self.added = self.total + 1, self.added + 1
                await asyncio.sleep(0)

        if request == b"count":
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(count())
        return str(self.total)

    def end(self, txn: TxnId, committed: bool) -> None:
        self.total, self.added = self.total - self.added, 0


@pytest.mark.anyio
async def test_the_tasks_of_a_handler_take_no_step_after_its_end(cluster: Cluster) -> None:
    tally = Tally()
    async with (
        serving(cluster, 1, "tally", Style.STANDARD, tally),
        AsyncHost(cluster.socket(0), timeout=1) as host,
    ):
        with pytest.raises(amalgam.Timeout):
            async with host.transaction() as tx:
                await tx.call(1, "tally", "count")
        await asyncio.to_thread(cluster.await_idle)
        await asyncio.sleep(0.1)
        assert tally.total == 0


class Slowcoach(Tally):
    """Finishes what it has begun, in a thread, even if it is cancelled."""

    def __init__(self) -> None:
        self.has_counted, self.has_ended = threading.Event(), threading.Event()

    async def handle(self, call: Call, request: bytes) -> str:
        def count() -> None:
            time.sleep(1)
            self.total, self.added = self.total + 1, self.added + 1
            self.has_counted.set()

        try:
            await asyncio.Future()
        finally:
            await asyncio.to_thread(count)
        return ""

    def end(self, txn: TxnId, committed: bool) -> None:
        super().end(txn, committed)
        self.has_ended.set()


@pytest.mark.anyio
async def test_nor_does_a_handler_that_is_slow_to_stop(cluster: Cluster) -> None:
    tally = Slowcoach()
    async with (
        serving(cluster, 1, "tally", Style.STANDARD, tally),
        AsyncHost(cluster.socket(0), timeout=1) as host,
    ):
        with pytest.raises(amalgam.Timeout):
            async with host.transaction() as tx:
                await tx.call(1, "tally", "count")
        for event in (tally.has_counted, tally.has_ended):
            assert await asyncio.to_thread(event.wait, 30)
        assert tally.total == 0


@pytest.mark.anyio
async def test_a_large_transaction_is_in_the_log_before_it_votes(cluster: Cluster) -> None:
    """Votes get a few seconds, however much was written."""

    async def fill(access: store.Access, _: bytes) -> bytes:
        await asyncio.gather(*(access.put(str(key), b"7" * 100_000) for key in range(100)))
        return b""

    async with (
        storing(cluster, 1, "big", fill),
        AsyncHost(cluster.socket(0), timeout=60) as host,
        host.transaction() as tx,
    ):
        await tx.call(1, "big", "")
        assert cluster.status(1).counters["log_bytes"] > 9_000_000


@pytest.mark.anyio
@pytest.mark.settings(patience_ms=10_000)
async def test_a_slow_handler_is_not_shown_what_was_written_after_a_lock_was_lost(
    cluster: Cluster,
) -> None:
    """The reader's birth host stands still, so nobody tells the handler that a lock has gone."""
    is_called, may_go, is_over = asyncio.Event(), asyncio.Event(), asyncio.Event()
    shown = []

    async def compare(access: store.Access, request: bytes) -> str:
        if request == b"put":
            await access.put("y", "new")
            return ""
        try:
            is_called.set()
            await may_go.wait()
            shown.append(await access.get("y"))
            return ""
        finally:
            is_over.set()

    async def write(tx: amalgam.AsyncTransaction) -> None:
        await tx.call(1, "bank", "add x 1")
        await tx.call(2, "y", "put")

    async def read() -> None:
        with pytest.raises(amalgam.Transient):
            async with AsyncHost(cluster.socket(0)).transaction() as tx:
                assert await tx.call(1, "bank", "count x") == b"0"
                await tx.call(2, "y", "compare")

    cluster.serve(1, "bank")
    async with storing(cluster, 2, "y", compare):
        reader = asyncio.create_task(read())
        await is_called.wait()
        pid = cluster.signal_daemon(0, signal.SIGSTOP)
        try:
            await asyncio.to_thread(cluster.kill_service, 1, "bank")
            await asyncio.to_thread(cluster.serve, 1, "bank")
            await AsyncHost(cluster.socket(1)).transact(write)
            may_go.set()
            await is_over.wait()
        finally:
            os.kill(pid, signal.SIGCONT)
        assert shown == [], "it was shown the new y beside the old x"
        await reader
