# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""A task or thread neither leaves half of its work in a transaction, nor hides other flows."""

import asyncio
import queue
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, cast

import pytest
from helpers import once, once_async, storing
from starlette.concurrency import run_in_threadpool

from amalgam import AsyncHost, Caller, Rejected, Vetoed

pytestmark = pytest.mark.anyio


async def move_beside_a_rejection(tx, how):
    has_begun, never = asyncio.Event(), asyncio.Event()

    async def move():
        await tx.call(1, "inventory", "add tea 1")
        has_begun.set()
        await never.wait()

    async def fail():
        await has_begun.wait()
        await tx.call(2, "inventory", "take rum 1")

    try:
        if how == "still running":
            await asyncio.gather(move(), fail())
        async with asyncio.TaskGroup() as group:
            group.create_task(move())
            group.create_task(fail())
    except* Rejected:
        pass
    return b""


@pytest.mark.parametrize("how", ["still running", "was cancelled"])
async def test_a_task_that_is_left_between_two_calls_vetoes_its_transaction(cluster, how):
    async def handle(access, _):
        return await move_beside_a_rejection(access.tx, how)

    async with AsyncHost(cluster.socket(0)) as host, storing(cluster, 1, "mover", handle):
        for work in [
            lambda tx: move_beside_a_rejection(tx, how),
            lambda tx: move_beside_a_rejection(tx.shared(), how),
            lambda tx: tx.call(1, "mover", ""),
        ]:
            with pytest.raises(Vetoed, match=f"move` in .* {how}"):
                await host.transact(work)
        assert await once_async(host, 1, "inventory", "count tea") == "0"


async def test_a_task_that_has_only_read_may_be_cancelled(cluster):
    has_read = asyncio.Event()

    async def look(tx):
        await tx.call(1, "inventory", "count tea")
        has_read.set()
        await asyncio.Event().wait()

    async with AsyncHost(cluster.socket(0)) as host, host.transaction() as tx:
        task = asyncio.create_task(look(tx))
        await has_read.wait()
        task.cancel()


def test_a_job_that_is_left_between_two_calls_vetoes_its_transaction(host):
    has_begun, may_end = threading.Event(), threading.Event()

    def move(tx):
        tx.call(1, "inventory", "add tea 1")
        has_begun.set()
        may_end.wait()

    with ThreadPoolExecutor(1) as pool:
        try:
            with pytest.raises(Vetoed, match="still running"), host.transaction() as tx:
                pool.submit(move, tx)
                has_begun.wait()
        finally:
            may_end.set()
    assert once(host, 1, "inventory", "count tea") == "0"


async def cell(access, request):
    key, _, value = request.partition(b"=")
    if value:
        await access.put(key, value)
    return value or await access.get(key) or b"0"


async def by_a_thread(tx, requests):
    jobs = queue.SimpleQueue()

    def work():
        with suppress(Vetoed):
            for request in iter(jobs.get, None):
                Caller(tx).call(1, "cell", request)

    (thread := threading.Thread(target=work)).start()
    for request in [*requests, None]:
        jobs.put(request)
    await asyncio.to_thread(thread.join)


async def by_a_task(tx, requests):
    async def work():
        for request in requests:
            await tx.call(1, "cell", request)

    await asyncio.create_task(work())


@pytest.mark.parametrize(
    ("worker", "why"), [(by_a_thread, "both use"), (by_a_task, "may be a worker")]
)
async def test_a_worker_hides_no_lost_update_of_those_that_it_serves(cluster, worker, why):
    async with AsyncHost(cluster.socket(0)) as host, storing(cluster, 1, "cell", cell):
        with pytest.raises(Vetoed, match=why):
            await host.transact(lambda tx: worker(tx, ["n", "n", "n=1", "n=1"]))
        await host.transact(lambda tx: worker(tx.shared(), ["n", "n", "n=1", "n=2"]))
        assert await once_async(host, 1, "cell", "n") == "2"


async def test_a_loop_may_read_and_write_in_each_round(cluster):
    def in_thread(tx):
        for key in "abc":
            tx.call(1, "cell", f"{key}={int(tx.call(1, 'cell', key)) + 1}")

    async def in_task(tx):
        for _ in range(3):
            await tx.call(1, "cell", f"n={int(await tx.call(1, 'cell', 'n')) + 1}")

    async with AsyncHost(cluster.socket(0)) as host, storing(cluster, 1, "cell", cell):
        async with host.transaction() as tx:
            (thread := threading.Thread(target=in_thread, args=[Caller(tx)])).start()
            await asyncio.gather(asyncio.to_thread(thread.join), in_task(tx))
        assert [await once_async(host, 1, "cell", it) for it in "cn"] == ["1", "3"]


@pytest.mark.parametrize("how", ["still running", "was cancelled"])
async def test_a_task_answers_for_the_tasks_that_have_made_its_calls(cluster, how):
    has_begun = asyncio.Event()

    async def debit(tx):
        await tx.call(1, "inventory", "add tea 1")

    async def move(tx):
        await asyncio.create_task(debit(tx))
        has_begun.set()
        await asyncio.Event().wait()

    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(Vetoed, match=f"move` in .* {how}"):
            async with host.transaction() as tx:
                task = asyncio.create_task(move(tx))
                await has_begun.wait()
                if how == "was cancelled":
                    task.cancel()
        assert await once_async(host, 1, "inventory", "count tea") == "0"


def move_half(tx):
    tx.call(1, "inventory", "add tea 1")
    tx.call(2, "inventory", "take rum 1")


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
def test_a_thread_that_fails_after_a_change_vetoes_its_transaction(host):
    with pytest.raises(Vetoed, match="has failed after"), host.transaction() as tx:
        (thread := threading.Thread(target=move_half, args=[tx])).start()
        thread.join()
    assert once(host, 1, "inventory", "count tea") == "0"


@pytest.mark.parametrize("look", ["result", "exception"])
def test_so_does_a_job_unless_its_error_was_taken(host, look):
    with pytest.raises(Vetoed, match="has failed after"), host.transaction() as tx:
        (pool := ThreadPoolExecutor(1)).submit(move_half, tx)
        pool.shutdown()
    with host.transaction() as tx, ThreadPoolExecutor(1) as pool, suppress(Rejected):
        getattr(pool.submit(move_half, tx), look)()
    assert once(host, 1, "inventory", "count tea") == "1"


@pytest.mark.parametrize("in_thread", (asyncio.to_thread, cast(Any, run_in_threadpool)))
async def test_a_task_answers_for_the_threads_that_have_made_its_calls(cluster, in_thread):
    has_begun, may_end = asyncio.Event(), asyncio.Event()

    async def move(tx):
        await in_thread(tx.call, 1, "inventory", "add tea 1")
        has_begun.set()
        await may_end.wait()

    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(Vetoed, match=r"move` in .* still running"):
            async with host.transaction() as tx:
                task = asyncio.create_task(move(Caller(tx)))
                await has_begun.wait()
        may_end.set()
        await task
        await host.transact(lambda tx: asyncio.create_task(move(Caller(tx))))
        assert await once_async(host, 1, "inventory", "count tea") == "1"
