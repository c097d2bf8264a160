# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""No flow may change what another flow of its transaction has read or written."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.pool import ThreadPool

import anyio.to_thread
import pytest
from helpers import once_async, storing
from test_runtimes import GEVENT, run

from amalgam import AsyncHost, Caller, Host, Vetoed
from amalgam._link import Link
from amalgam._wire import local_pb2 as local
from amalgam.server import Server, Style, Vote, serve

pytestmark = pytest.mark.anyio

CLASH = r'flows \d+ and \d+ of .* both use "n".*`shared\(\)`'


@pytest.fixture
async def owner(cluster):
    """Its store has one number, and looks at that before it sets it."""

    async def cell(access, value):
        if value == b"+":
            return str(await access.add("n", 1))
        old = await access.get_for_update("n") or b"0"
        if value:
            await access.put("n", value)
        return old

    host = AsyncHost(cluster.socket(0), timeout=60)
    async with host, storing(cluster, 2, "cell", cell):
        yield host


async def nothing():
    pass


async def count_up(tx, between=nothing):
    count = int(await tx.call(2, "cell", ""))
    await between()
    await tx.call(2, "cell", str(count + 1))


def count(tx, between=lambda: None):
    seen = int(tx.call(2, "cell", ""))
    between()
    tx.call(2, "cell", str(seen + 1))


async def transact_blocking(cluster, work):
    with Host(cluster.socket(0), timeout=60) as host:
        await asyncio.to_thread(host.transact, work)


async def test_an_owners_parallel_tasks_lose_no_update_and_are_named_in_the_veto(owner):
    async def work(tx):
        wait = asyncio.Barrier(2).wait
        await asyncio.gather(*(asyncio.create_task(count_up(tx, wait), name=it) for it in "ab"))

    with pytest.raises(Vetoed, match=CLASH) as veto:
        await owner.transact(work)
    assert "`count_up` in a" in str(veto.value) and "`count_up` in b" in str(veto.value)


@pytest.mark.parametrize("reads_by_gather", [False, True])
async def test_an_owner_loses_no_update_of_a_task_that_runs_beside_it(owner, reads_by_gather):
    with pytest.raises(Vetoed, match=CLASH):
        async with owner.transaction() as tx:
            reading = tx.call(2, "cell", "")
            [seen] = await asyncio.gather(reading) if reads_by_gather else [await reading]
            await asyncio.create_task(count_up(tx))
            await tx.call(2, "cell", str(int(seen) + 1))


async def test_a_swallowed_veto_still_aborts(owner):
    with pytest.raises(Vetoed, match=CLASH):
        async with owner.transaction() as tx:
            await count_up(tx)
            with suppress(Vetoed):
                await asyncio.create_task(count_up(tx))
    assert await once_async(owner, 2, "cell", "") == "0"


async def test_a_read_before_a_checkpoint_counts_after_it(owner):
    with pytest.raises(Vetoed, match=CLASH):
        async with owner.transaction() as tx:
            await tx.call(2, "cell", "")
            await tx.checkpoint()
            await asyncio.create_task(count_up(tx))


async def test_the_calls_that_one_task_creates_are_one_flow_whichever_tasks_run_them(owner):
    async with owner.transaction() as tx:
        await tx.call(2, "cell", "")
        await asyncio.gather(*(tx.call(2, "cell", "1") for _ in range(3)))
        await asyncio.wait_for(tx.call(2, "cell", "2"), 60)
        async with asyncio.TaskGroup() as group:
            group.create_task(tx.call(2, "cell", "3"))
        await count_up(tx)
    assert await once_async(owner, 2, "cell", "") == "4"


@pytest.mark.parametrize("request_", ["", "+"])
async def test_flows_may_all_read_a_key_or_all_add_to_it(owner, request_):
    async def part(tx):
        await tx.call(2, "cell", request_)

    await owner.transact(lambda tx: asyncio.gather(part(tx), part(tx), part(tx)))
    assert await once_async(owner, 2, "cell", "") == ("3" if request_ else "0")


@pytest.fixture
def labels(monkeypatch):
    """Those of each call that is sent."""
    ask, labels = Link.ask, []

    def watched(link, request):
        if isinstance(request, local.Call):
            labels.append(list(request.tasks))
        return ask(link, request)

    monkeypatch.setattr(Link, "ask", watched)
    return labels


async def test_a_single_flow_that_calls_in_turn_numbers_each_call_but_its_first(
    cluster, owner, labels
):
    await owner.transact(count_up)
    await transact_blocking(cluster, count)
    assert [len(it) for it in labels] == [0, 1, 0, 1]


async def test_the_users_of_a_shared_handle_may_be_any_tasks_or_threads(owner):
    loop, pools = asyncio.get_running_loop(), [ThreadPoolExecutor(1), ThreadPoolExecutor(1)]
    async with owner.transaction() as tx:
        await tx.call(2, "cell", "")
        await asyncio.create_task(count_up(tx.shared()))
        await asyncio.to_thread(Caller(tx).shared().call, 2, "cell", "2")
        for pool, value in [(0, ""), (1, "3"), (0, "4")]:
            await loop.run_in_executor(pools[pool], Caller(tx.shared()).call, 2, "cell", value)
        await count_up(tx)
    assert await once_async(owner, 2, "cell", "") == "5"


async def test_two_tasks_stay_two_flows_if_each_shares_its_handle_with_its_children(owner):
    async def part(tx):
        await asyncio.create_task(count_up(tx.shared()))

    with pytest.raises(Vetoed, match=CLASH):
        await owner.transact(lambda tx: asyncio.gather(part(tx), part(tx)))


@pytest.mark.parametrize("pool", ["asyncio", "anyio", "executor", "multiprocessing"])
async def test_jobs_that_share_one_thread_are_flows_of_their_own(owner, pool):
    with ThreadPoolExecutor(1) as executor, ThreadPool(1) as threads:
        in_thread = {
            "asyncio": asyncio.to_thread,
            "anyio": anyio.to_thread.run_sync,
            "executor": lambda *it: asyncio.wrap_future(executor.submit(*it)),
            "multiprocessing": lambda work, *it: asyncio.to_thread(threads.apply, work, it),
        }[pool]
        with pytest.raises(Vetoed, match=CLASH):
            async with owner.transaction() as tx:
                for value in ["", "", "1", "1"]:
                    await in_thread(Caller(tx).call, 2, "cell", value)


async def test_one_job_is_one_flow(cluster, owner):
    def work(tx):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(lambda: [count(tx), count(tx)]).result()

    await transact_blocking(cluster, work)
    assert await once_async(owner, 2, "cell", "") == "2"


async def test_a_blocking_owner_loses_no_update_of_a_thread_beside_it(cluster, owner):
    def beside(tx):
        with suppress(Vetoed):
            count(tx)

    def work(tx):
        thread = threading.Thread(target=beside, args=[tx])
        count(tx, lambda: thread.start() or thread.join())

    with pytest.raises(Vetoed, match=CLASH):
        await transact_blocking(cluster, work)


async def test_jobs_that_read_through_jobs_of_their_own_lose_no_update(cluster, owner):
    pool, both_have_read, turn = ThreadPoolExecutor(4), threading.Barrier(2), threading.Lock()

    def part(tx):
        with turn:
            seen = int(pool.submit(tx.call, 2, "cell", "").result())
        both_have_read.wait()
        with turn:
            tx.call(2, "cell", str(seen + 1))

    with pool, pytest.raises(Vetoed, match=CLASH):
        await transact_blocking(cluster, lambda tx: list(pool.map(part, [tx] * 2)))


@pytest.mark.parametrize("is_shared", [False, True])
async def test_greenlets_are_flows(cluster, owner, is_shared):
    program = f"""
        import contextlib
        import gevent

        def count(tx):
            tx.call(2, "cell", str(int(tx.call(2, "cell", "")) + 1))

        def work(tx):
            for _ in range(2):
                gevent.spawn(count, tx.shared() if {is_shared} else tx).get()

        gevent.get_hub().exception_stream = None
        with contextlib.suppress(amalgam.Vetoed):
            host.transact(work)
    """
    await asyncio.to_thread(run, cluster, program, GEVENT)
    assert await once_async(owner, 2, "cell", "") == ("2" if is_shared else "0")


@pytest.mark.parametrize("rival", ["sibling", "child"])
async def test_a_task_that_fans_out_between_its_read_and_its_write_loses_no_update(
    cluster, owner, rival
):
    has_read = asyncio.Event()

    async def beside(tx):
        await has_read.wait()
        await count_up(tx)

    async def order(tx, other):
        other = other or asyncio.create_task(beside(tx))

        async def fan_out():
            for _ in range(3):
                await asyncio.gather(*(tx.call(1, "lines", "") for _ in range(8)))
            has_read.set()
            await other

        await count_up(tx, fan_out)

    async def save(access, _):
        return b""

    async with storing(cluster, 1, "lines", save):
        with pytest.raises(Vetoed, match=CLASH):
            async with owner.transaction() as tx:
                sibling = asyncio.create_task(beside(tx)) if rival == "sibling" else None
                await asyncio.create_task(order(tx, sibling))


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

    with pytest.raises(Vetoed, match=CLASH):
        async with owner.transaction() as tx:
            await asyncio.gather(part(tx, depth), part(tx, depth))


@pytest.mark.parametrize("by", ["calls", "operations"])
async def test_two_tasks_of_one_handler_lose_no_update(cluster, owner, by):
    both_have_read = asyncio.Barrier(2).wait

    async def part(access):
        if by == "calls":
            return await count_up(access.tx, both_have_read)
        seen = int(await access.get_for_update("n") or 0)
        await both_have_read()
        await access.put("n", str(seen + 1))

    async def handle(access, _):
        await asyncio.gather(part(access), part(access))
        return b""

    async with storing(cluster, 1, "two", handle):
        with pytest.raises(Vetoed, match=CLASH) as veto:
            await once_async(owner, 1, "two", "")
    assert "flows 1 and 2 of a handler" in str(veto.value).replace("2 and 1", "1 and 2")
    assert by == "calls" or str(veto.value).count("part` in") == 2


async def test_a_handler_may_gather_its_operations_and_share_its_access(cluster, owner):
    async def double(access):
        await access.put("n", str(2 * await access.count("n")))

    async def handle(access, _):
        await asyncio.gather(access.put("n", "1"), access.put("m", "2"))
        await asyncio.create_task(double(access.shared()))
        return b"".join([value async for _, value in access.scan()])

    async with storing(cluster, 1, "two", handle):
        assert await once_async(owner, 1, "two", "") == "22"


class Tally(Server):
    def __init__(self, start):
        self.locks, self.count = start.locks, 0

    async def handle(self, call, request):
        if request == b"tasks":
            await asyncio.gather(self.count_up(call), self.count_up(call))
        else:
            await self.count_up(call)
        return b""

    async def count_up(self, call):
        await self.locks.acquire(call, b"n", exclusive=True)
        count = self.count
        await asyncio.sleep(0)
        self.count = count + 1

    async def vote(self, call):
        return Vote.VOLATILE


async def test_a_servers_own_locks_keep_the_flows_of_its_callers_and_handlers_apart(cluster, owner):
    async def recover(start):
        return Tally(start)

    async def part(tx):
        await tx.call(1, "s", "")

    server = asyncio.create_task(serve("s", Style.TWO_PHASE, recover, socket=cluster.socket(1)))
    await asyncio.to_thread(cluster.await_server, 1, "s")
    with pytest.raises(Vetoed, match=CLASH):
        await once_async(owner, 1, "s", "tasks")
    with pytest.raises(Vetoed, match=CLASH):
        await owner.transact(lambda tx: asyncio.gather(part(tx), part(tx)))
    await owner.transact(lambda tx: asyncio.gather(part(tx.shared()), part(tx.shared())))
    server.cancel()
