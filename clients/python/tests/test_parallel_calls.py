# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""A transaction's parallel calls at one server are serializable."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from helpers import once_async, storing

from amalgam import AsyncHost, Caller, Host, Vetoed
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


@pytest.fixture
async def owner(cluster):
    """Its store has one number, and looks at that before it sets it."""

    async def cell(access, value):
        old = await access.get_for_update("n") or b"0"
        if value:
            await access.put("n", value)
        return old

    host = AsyncHost(cluster.socket(0), timeout=60)
    async with host, storing(cluster, 2, "cell", cell):
        yield host


async def count_up(tx, between):
    count = int(await tx.call(2, "cell", ""))
    await between()
    await tx.call(2, "cell", str(count + 1))


async def test_an_owners_parallel_tasks_lose_no_update_between_their_calls(owner):
    both_have_read = asyncio.Barrier(2).wait
    with pytest.raises(Vetoed, match="one after the other"):
        async with owner.transaction() as tx:
            await asyncio.gather(count_up(tx, both_have_read), count_up(tx, both_have_read))


async def test_an_owner_loses_no_update_of_a_task_that_runs_beside_it(owner):
    may_begin = asyncio.Event()

    async def beside(tx):
        await may_begin.wait()
        await count_up(tx, may_begin.wait)

    with pytest.raises(Vetoed, match="one after the other"):
        async with owner.transaction() as tx:
            task = asyncio.create_task(beside(tx))
            await count_up(tx, lambda: may_begin.set() or task)


async def test_parallel_threads_lose_no_update_between_their_calls(cluster, owner):
    has_read, has_written = threading.Event(), threading.Event()

    def slow(tx):
        count = int(tx.call(2, "cell", ""))
        has_read.set()
        has_written.wait()
        tx.call(2, "cell", str(count + 1))

    def quick(tx):
        has_read.wait()
        tx.call(2, "cell", str(int(tx.call(2, "cell", "")) + 1))
        has_written.set()

    def work():
        with Host(cluster.socket(0)) as host, host.transaction() as tx:
            list(ThreadPoolExecutor(2).map(lambda it: it(tx), [slow, quick]))

    with pytest.raises(Vetoed, match="one after the other"):
        await asyncio.to_thread(work)


async def test_transact_runs_tasks_that_have_raced_one_by_one(owner):
    waits = iter([asyncio.Barrier(3).wait, lambda: asyncio.sleep(0)])

    async def work(tx):
        wait = next(waits)
        await asyncio.gather(*(count_up(tx, wait) for _ in range(3)))

    await owner.transact(work)
    assert await once_async(owner, 2, "cell", "") == "3"


async def test_steps_that_follow_each_other_may_run_in_any_task_or_thread(owner):
    loop, pools = asyncio.get_running_loop(), [ThreadPoolExecutor(1), ThreadPoolExecutor(1)]
    async with owner.transaction() as tx:
        await tx.call(2, "cell", "")
        await asyncio.create_task(count_up(tx, lambda: asyncio.sleep(0)))
        await asyncio.to_thread(Caller(tx).call, 2, "cell", "2")
        for pool, value in [(0, ""), (1, "3"), (0, "4")]:
            await loop.run_in_executor(pools[pool], Caller(tx).call, 2, "cell", value)
        await tx.call(2, "cell", "5")
    assert await once_async(owner, 2, "cell", "") == "5"


async def test_an_owner_that_reads_by_gather_loses_no_update_of_its_task(owner):
    has_read = asyncio.Event()

    async def beside(tx):
        await has_read.wait()
        await count_up(tx, has_read.wait)

    with pytest.raises(Vetoed, match="one after the other"):
        async with owner.transaction() as tx:
            task = asyncio.create_task(beside(tx))
            [count] = await asyncio.gather(tx.call(2, "cell", ""))
            has_read.set()
            await task
            await tx.call(2, "cell", str(int(count) + 1))


async def test_a_handlers_tasks_that_have_raced_go_one_by_one_in_the_retry(cluster, owner):
    waits = iter([asyncio.Barrier(2).wait, lambda: asyncio.sleep(0)])

    async def fan_out(access, _):
        wait = next(waits)
        await asyncio.gather(count_up(access.tx, wait), count_up(access.tx, wait))
        return ""

    async with storing(cluster, 1, "fan", fan_out):
        await once_async(owner, 1, "fan", "")
    assert await once_async(owner, 2, "cell", "") == "2"


async def test_transact_runs_threads_that_have_raced_one_by_one(cluster, owner):
    waits = iter([threading.Barrier(2).wait, lambda: threading.Event().wait(0.02)])

    def count(tx, wait):
        seen = int(tx.call(2, "cell", ""))
        wait()
        tx.call(2, "cell", str(seen + 1))

    def work(tx):
        list(ThreadPoolExecutor(2).map(count, [tx] * 2, [next(waits)] * 2))

    with Host(cluster.socket(0)) as host:
        await asyncio.to_thread(host.transact, work)
    assert await once_async(owner, 2, "cell", "") == "2"
