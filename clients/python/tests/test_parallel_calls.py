# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""A transaction's parallel calls at one server are serializable."""

import asyncio

import pytest
from helpers import once_async, storing

from amalgam import AsyncHost, Vetoed
from amalgam.server import Server, Style, Vote, serve

pytestmark = pytest.mark.anyio


async def in_parallel(host, *requests):
    return await host.transact(lambda tx: asyncio.gather(*(tx.call(1, "s", r) for r in requests)))


async def test_parallel_calls_that_each_read_what_the_other_writes_do_not_both_commit(cluster):
    both_have_read = asyncio.Barrier(2)

    async def take_if_the_other_is_free(access, keys):
        is_free = await access.get_for_update(keys[:1]) is None
        await both_have_read.wait()
        if is_free:
            await access.put(keys[1:], "taken")
        return b""

    host = AsyncHost(cluster.socket(0))
    async with host, storing(cluster, 1, "s", take_if_the_other_is_free):
        with pytest.raises(Vetoed, match="no serial order"):
            await in_parallel(host, "ab", "ba")
        await in_parallel(host, "ab", "cd")


async def test_transact_commits_parallel_calls_that_read_a_key_and_then_add_to_it(cluster):
    async def count_up(access, _):
        seen = await access.count("n")
        await asyncio.sleep(0)
        await access.add("n", 1)
        return str(seen)

    async with AsyncHost(cluster.socket(0)) as host, storing(cluster, 1, "s", count_up):
        assert sorted(await in_parallel(host, "", "", "")) == [b"0", b"1", b"2"]


class Tally(Server):
    def __init__(self, start):
        self.locks, self.count, self.both_have_read = start.locks, 0, asyncio.Barrier(2)

    async def handle(self, call, request):
        if request == b"upgrade":
            await self.locks.acquire(call, b"count", exclusive=False)
            await self.both_have_read.wait()
        await self.locks.acquire(call, b"count", exclusive=True)
        if request == b"again":
            await call.call(1, "s", "")
        count = self.count
        await asyncio.sleep(0.05)
        self.count = count + 1
        return str(self.count)

    async def vote(self, call):
        return Vote.VOLATILE


async def test_a_servers_own_locks_keep_parallel_calls_apart_and_let_nested_ones_in(cluster):
    async def recover(start):
        return Tally(start)

    server = asyncio.create_task(serve("s", Style.TWO_PHASE, recover, socket=cluster.socket(1)))
    await asyncio.to_thread(cluster.await_server, 1, "s")
    async with AsyncHost(cluster.socket(0), timeout=60) as host:
        assert sorted(await in_parallel(host, "", "", "")) == [b"1", b"2", b"3"]
        assert await once_async(host, 1, "s", "again") == "5"
        with pytest.raises(Vetoed, match="no serial order"):
            await in_parallel(host, "upgrade", "upgrade")
    server.cancel()


@pytest.mark.anyio
async def test_parallel_calls_lose_no_update_in_a_store_one_hop_away(cluster):
    both_have_read = asyncio.Barrier(2)

    async def cell(access, value):
        if value:
            await access.put("n", value)
        return await access.get_for_update("n") or b"0"

    async def count_up(access, _):
        count = int(await access.tx.call(2, "cell", ""))
        await both_have_read.wait()
        return await access.tx.call(2, "cell", str(count + 1))

    host = AsyncHost(cluster.socket(0), timeout=60)
    async with host, storing(cluster, 1, "up", count_up), storing(cluster, 2, "cell", cell):
        with pytest.raises(Vetoed, match="one after the other"):
            async with host.transaction() as tx:
                await asyncio.gather(tx.call(1, "up", ""), tx.call(1, "up", ""))


@pytest.mark.parametrize("fans_out_at", ["owner", "handler"])
async def test_transact_makes_calls_whose_handlers_share_a_key_one_by_one(cluster, fans_out_at):
    tries = []

    async def cell(access, value):
        if value:
            await access.put("n", value)
        return await access.get_for_update("n") or b"0"

    async def count_up(access, request):
        if request:
            await asyncio.gather(*(access.tx.call(1, "up", "") for _ in range(3)))
            return b""
        count = int(await access.tx.call(2, "cell", ""))
        await asyncio.sleep(1.2 if len(tries) > 1 and count == 0 else 0)
        return await access.tx.call(2, "cell", str(count + 1))

    async def work(tx):
        tries.append(tx)
        requests = ["all"] if fans_out_at == "handler" else [""] * 3
        await asyncio.gather(*(tx.call(1, "up", it) for it in requests))

    host = AsyncHost(cluster.socket(0), timeout=60, patience=120)
    async with host, storing(cluster, 1, "up", count_up), storing(cluster, 2, "cell", cell):
        await host.transact(work)
        assert await once_async(host, 2, "cell", "") == "3"
