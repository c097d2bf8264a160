"""Snapshots, with a Python owner and Python stores."""

import asyncio
from contextlib import AsyncExitStack

import pytest
from cluster import Cluster
from helpers import once, once_async, serving, storing

from amalgam import AsyncHost, AsyncTransaction, Host, Refused, Transaction, Vetoed, store
from amalgam.server import Call, Server, Style


async def stock(txn: store.Access, request: bytes) -> bytes:
    match request.decode().split():
        case ["add", key, number]:
            await txn.add(key, int(number))
            return b""
        case ["sum", *hosts]:
            total = sum([int(value) async for _, value in txn.scan()])
            for host in hosts:
                total += int(await txn.tx.call(int(host), "stock", "sum"))
            return b"%d" % total
    raise ValueError(request)


@pytest.mark.anyio
async def test_every_snapshot_adds_up_while_stock_moves(cluster: Cluster) -> None:
    async with AsyncExitStack() as stack:
        for at in range(3):
            await stack.enter_async_context(storing(cluster, at, "stock", stock))
        host = await stack.enter_async_context(AsyncHost(cluster.socket(0)))
        await once_async(host, 1, "stock", "add tea 1000")

        async def move(first: int) -> None:
            for step in range(first, first + 40):

                async def work(tx: AsyncTransaction, step: int = step) -> None:
                    await tx.call(step % 3, "stock", "add tea -7")
                    await tx.call((step + 1) % 3, "stock", f"add tin{step} 7")

                await host.transact(work)

        moves = asyncio.gather(*(move(first) for first in range(3)))
        totals: list[bytes] = []
        while not totals or not moves.done():
            # It finds the stores of the nested calls by itself.
            totals.append(
                await host.snapshot([(1, "stock")], lambda tx: tx.call(1, "stock", "sum 0 2"))
            )
        await moves
        assert set(totals) == {b"1000"}


def test_a_snapshot_holds_no_lock_and_cannot_write(cluster: Cluster, host: Host) -> None:
    cluster.serve(1, "bank")
    once(host, 1, "bank", "bump tea 5")

    def work(tx: Transaction) -> list[bytes]:
        before = tx.call(1, "bank", "total tea")
        with Host(cluster.socket(2)) as other:
            cluster_total.append(once(other, 1, "bank", "bump tea 1; total tea"))
        return [before, tx.call(1, "bank", "total tea")]

    cluster_total: list[str] = []
    assert host.snapshot([(1, "bank")], work) == [b"5", b"5"]
    assert cluster_total == ["6"]
    with pytest.raises(Vetoed, match="snapshot"):
        host.snapshot([(1, "bank")], lambda tx: tx.call(1, "bank", "bump tea 1"))
    with pytest.raises(Vetoed, match="lacks a store"), host.with_snapshot([]).transaction() as tx:
        tx.call(1, "bank", "total tea")
    with pytest.raises(Refused, match="no service is named"):
        host.snapshot(["bank"], lambda _: None)
    with pytest.raises(TypeError, match="a list of stores"):
        host.snapshot("bank", lambda _: None)
    assert host.snapshot([], lambda tx: tx.call(1, "bank", "total tea")) == b"6"
    cluster.await_idle()


@pytest.mark.anyio
async def test_a_server_with_state_of_its_own_is_not_called(cluster: Cluster) -> None:
    calls = []

    class Own(Server):
        async def handle(self, call: Call, request: bytes) -> bytes:
            calls.append(request)
            return b""

    async with (
        serving(cluster, 1, "own", Style.TWO_PHASE, Own()),
        AsyncHost(cluster.socket(0)) as host,
    ):
        with pytest.raises(Vetoed, match="cannot join a snapshot"):
            await host.snapshot([], lambda tx: tx.call(1, "own", "read"))
    assert not calls
