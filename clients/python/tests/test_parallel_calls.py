# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""A transaction's parallel calls at one server are serializable."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.pool import ThreadPool

import pytest
from helpers import once_async, storing
from test_runtimes import GEVENT, run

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


async def count_up_after(tx, event):
    await event.wait()
    await count_up(tx, event.wait)


def count(tx, between):
    seen = int(tx.call(2, "cell", ""))
    between()
    tx.call(2, "cell", str(seen + 1))


async def transact_blocking(cluster, work):
    with Host(cluster.socket(0)) as host:
        await asyncio.to_thread(host.transact, work)


async def test_an_owners_parallel_tasks_lose_no_update_between_their_calls(owner):
    both_have_read = asyncio.Barrier(2).wait
    with pytest.raises(Vetoed, match="one after the other"):
        async with owner.transaction() as tx:
            await asyncio.gather(count_up(tx, both_have_read), count_up(tx, both_have_read))


@pytest.mark.parametrize("reads_by_gather", [False, True])
async def test_an_owner_loses_no_update_of_a_task_that_runs_beside_it(owner, reads_by_gather):
    has_read = asyncio.Event()

    with pytest.raises(Vetoed, match="one after the other"):
        async with owner.transaction() as tx:
            task = asyncio.create_task(count_up_after(tx, has_read))
            reading = tx.call(2, "cell", "")
            [seen] = await asyncio.gather(reading) if reads_by_gather else [await reading]
            has_read.set()
            await task
            await tx.call(2, "cell", str(int(seen) + 1))


async def test_parallel_threads_lose_no_update_between_their_calls(cluster, owner):
    has_read, has_written = threading.Event(), threading.Event()

    def slow(tx):
        count(tx, lambda: has_read.set() or has_written.wait())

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

    def work(tx):
        list(ThreadPoolExecutor(2).map(count, [tx] * 2, [next(waits)] * 2))

    await transact_blocking(cluster, work)
    assert await once_async(owner, 2, "cell", "") == "2"


@pytest.mark.parametrize("rival", ["sibling", "child"])
async def test_a_task_that_fans_out_between_its_read_and_its_write_loses_no_update(
    cluster, owner, rival
):
    has_read, has_written = asyncio.Event(), asyncio.Event()

    async def beside(tx):
        await count_up_after(tx, has_read)
        has_written.set()

    async def fan_out(tx):
        for _ in range(3 if rival == "sibling" else 1):
            async with asyncio.TaskGroup() as group:
                for _ in range(8):
                    group.create_task(tx.call(1, "lines", ""))
                if rival == "sibling":
                    await tx.call(1, "lines", "")
        has_read.set()
        await has_written.wait()

    async def order(tx):
        child = asyncio.create_task(beside(tx) if rival == "child" else asyncio.sleep(0))
        await count_up(tx, lambda: fan_out(tx))
        await child

    async def save(access, _):
        return b""

    async with storing(cluster, 1, "lines", save):
        with pytest.raises(Vetoed, match="one after the other"):
            async with owner.transaction() as tx:
                sibling = beside(tx) if rival == "sibling" else asyncio.sleep(0)
                await asyncio.gather(order(tx), sibling)


async def test_transact_runs_an_owner_and_its_child_one_by_one(owner):
    waits = iter([asyncio.Barrier(2).wait, lambda: asyncio.sleep(0.02)])

    async def work(tx):
        wait = next(waits)
        child = asyncio.create_task(count_up(tx, wait))
        await count_up(tx, wait)
        await child

    await owner.transact(work)
    assert await once_async(owner, 2, "cell", "") == "2"


async def test_transact_runs_greenlets_that_have_raced_one_by_one(cluster, owner):
    program = """
        import gevent

        def count(tx):
            seen = int(tx.call(2, "cell", ""))
            gevent.sleep(0.05)
            tx.call(2, "cell", str(seen + 1))

        def work(tx):
            counts = [gevent.spawn(count, tx) for _ in range(2)]
            gevent.joinall(counts, raise_error=True)

        gevent.get_hub().exception_stream = None
        host.transact(work)
    """
    await asyncio.to_thread(run, cluster, program, GEVENT)
    assert await once_async(owner, 2, "cell", "") == "2"


async def test_a_blocking_owner_loses_no_update_of_a_job_that_runs_beside_it(cluster, owner):
    patiences = iter([60, 0])

    def work(tx):
        has_read, patience = threading.Event(), next(patiences)

        def beside():
            has_read.wait(patience)
            count(tx, lambda: None)

        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(beside)
            count(tx, lambda: has_read.set() or job.result())

    await transact_blocking(cluster, work)
    assert await once_async(owner, 2, "cell", "") == "2"


async def test_a_blocking_owner_may_hand_steps_to_threads_beside_a_long_job(cluster, owner):
    def work():
        is_over = threading.Event()
        with (
            Host(cluster.socket(0)) as host,
            host.transaction() as tx,
            ThreadPoolExecutor() as pool,
        ):
            pool.submit(is_over.wait, 60)
            tx.call(2, "cell", "")
            pool.submit(tx.call, 2, "cell", "1").result()
            thread = threading.Thread(target=tx.call, args=[2, "cell", "2"])
            thread.start()
            thread.join()
            tx.call(2, "cell", "3")
            is_over.set()

    await asyncio.to_thread(work)
    assert await once_async(owner, 2, "cell", "") == "3"


@pytest.mark.parametrize(("depth", "when"), [(0, "first"), (8, "between"), (14, "between")])
async def test_tasks_that_have_transactions_of_their_own_lose_no_update(owner, depth, when):
    both_have_read = asyncio.Barrier(2)

    async def own_work(now):
        if now == when:
            await owner.transact(lambda tx: tx.confirm())
        await both_have_read.wait()

    async def part(tx, depth):
        if depth:
            return await asyncio.create_task(part(tx, depth - 1))
        await own_work("first")
        await count_up(tx, lambda: own_work("between"))

    with pytest.raises(Vetoed, match="one after the other"):
        async with owner.transaction() as tx:
            await asyncio.gather(part(tx, depth), part(tx, depth))


async def test_the_retry_of_a_blocking_owner_loses_no_update_of_a_thread_beside_it(cluster, owner):
    def race_of_jobs(tx):
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(count, [tx] * 2, [threading.Barrier(2).wait] * 2))

    def race_with_a_thread(tx):
        has_read = threading.Event()
        thread = threading.Thread(target=lambda: has_read.wait() and count(tx, has_read.wait))
        thread.start()
        count(tx, lambda: has_read.set() or thread.join())

    tries = iter([race_of_jobs, race_with_a_thread])
    with pytest.raises(Vetoed, match="one after the other"):
        await transact_blocking(cluster, lambda tx: next(tries)(tx))
    assert next(tries, None) is None


async def test_the_retry_lets_a_blocking_owner_look_before_it_starts_its_threads(cluster, owner):
    waits = iter([threading.Barrier(2).wait, lambda: None])

    def work(tx):
        tx.call(2, "cell", "")
        with ThreadPool(2) as pool:
            pool.starmap(count, [(tx, next(waits))] * 2)
        tx.call(2, "cell", "5")

    await transact_blocking(cluster, work)
    assert await once_async(owner, 2, "cell", "") == "5"


# Known issue: journal/bugs/job-that-reads-through-a-job-loses-an-update.md
@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True)
async def test_jobs_that_read_through_jobs_of_their_own_lose_no_update(cluster, owner):
    pool, both_have_read, turn = ThreadPoolExecutor(4), threading.Barrier(2), threading.Lock()

    def part(tx):
        with turn:
            seen = int(pool.submit(tx.call, 2, "cell", "").result())
        both_have_read.wait()
        with turn:
            tx.call(2, "cell", str(seen + 1))

    def work():
        with pool, Host(cluster.socket(0)) as host, host.transaction() as tx:
            list(pool.map(part, [tx] * 2))

    with pytest.raises(Vetoed):
        await asyncio.to_thread(work)


# Known issue: journal/bugs/slow-parts-race-again-in-the-retry.md
@pytest.mark.xfail(raises=Vetoed, strict=True)
async def test_transact_commits_tasks_that_take_over_a_second_between_their_calls(owner):
    async def work(tx):
        both_have_read = asyncio.Barrier(2)

        async def slow_step():
            with suppress(TimeoutError):
                await asyncio.wait_for(both_have_read.wait(), 20)

        await asyncio.gather(count_up(tx, slow_step), count_up(tx, slow_step))

    await owner.transact(work)
