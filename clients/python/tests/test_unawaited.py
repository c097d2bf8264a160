# mypy: allow-untyped-defs, allow-untyped-calls, allow-incomplete-defs, no-check-untyped-defs
"""A transaction does not commit without an operation that lacks its `await`."""

import asyncio
import gc
from collections.abc import Iterator

import pytest
from cluster import Cluster
from helpers import once_async, storing

from amalgam import AsyncHost, Rejected, Vetoed, store

pytestmark = [pytest.mark.anyio, pytest.mark.filterwarnings("ignore:coroutine .* never awaited")]


@pytest.fixture(autouse=True)
def collect_while_warnings_are_ignored() -> Iterator[None]:
    yield
    gc.collect()


async def forgetful(access: store.Access, request: bytes) -> bytes:
    if request == b"read":
        return await access.get("before") or b"nothing"
    if request == b"hold":
        return await access.get_for_update("key") or b""
    await access.put("before", "written")
    if request == b"put":
        _ = access.put("key", "value")
    elif request == b"delete":
        _ = access.delete("key")
    elif request == b"call":
        _ = access.tx.call(2, "inventory", "add tea 1")
    elif request == b"task":
        asyncio.create_task(access.put("key", "value")).add_done_callback(asyncio.Task.exception)
        await asyncio.sleep(0.01)
    for number in range(100):
        await access.put(str(number), "")
    return b""


async def test_a_handler_that_forgets_an_await_fails_its_call(cluster: Cluster) -> None:
    async with storing(cluster, 1, "s", forgetful), AsyncHost(cluster.socket(0)) as host:
        for name in ("put", "delete", "call"):
            with pytest.raises(Vetoed, match=f"`{name}` was not awaited"):
                await once_async(host, 1, "s", name)
        async with host.transaction() as holder:
            await holder.call(1, "s", "hold")
            with pytest.raises(Vetoed, match="`put` was not awaited"):
                await once_async(host, 1, "s", "task")
        assert await once_async(host, 1, "s", "read") == "nothing"
        await once_async(host, 1, "s", "task")
        assert await once_async(host, 1, "s", "read") == "written"


async def test_an_owner_that_forgets_an_await_does_not_commit(cluster: Cluster) -> None:
    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(Vetoed, match="`call` was not awaited"):
            async with host.transaction() as tx:
                await tx.call(1, "inventory", "add tea 1")
                _ = tx.call(2, "inventory", "add tea 1")
        assert await once_async(host, 1, "inventory", "count tea") == "0"


async def test_a_checkpoint_does_not_commit_without_an_unawaited_call(cluster):
    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(Vetoed):
            async with host.transaction() as tx:
                await tx.call(1, "inventory", "add tea 1")
                _ = tx.call(2, "inventory", "add tea 1")
                await tx.checkpoint()
        assert await once_async(host, 1, "inventory", "count tea") == "0"


@pytest.mark.parametrize("start", [asyncio.create_task, asyncio.gather, asyncio.shield])
async def test_a_rejection_that_nobody_has_seen_vetoes_the_commit(cluster, start):
    async def work(tx):
        await tx.call(2, "inventory", "add tea 1")
        debit = start(tx.call(1, "inventory", "take tea 1"))
        await (asyncio.wait([debit]) if state == "failed" else asyncio.sleep(0))
        if state == "cancelled":
            debit.cancel()
            await asyncio.sleep(0)

    async with AsyncHost(cluster.socket(0)) as host:
        for state in ("running", "failed", "cancelled"):
            with pytest.raises(Vetoed):
                await host.transact(work)
            assert await once_async(host, 2, "inventory", "count tea") == "0", state


@pytest.mark.parametrize("calls_first", [True, False])
async def test_a_rejection_behind_a_cancelled_shield_vetoes_the_commit(cluster, calls_first):
    async def debit(tx):
        await asyncio.sleep(0 if calls_first else 0.01)
        await tx.call(1, "inventory", "take tea 1")

    async def work(tx):
        task = asyncio.create_task(debit(tx))
        shield = asyncio.shield(task)
        for _ in range(2):
            await asyncio.sleep(0)
        shield.cancel()
        await asyncio.wait([task])

    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(Vetoed, match="was not awaited, and has failed"):
            await host.transact(work)


async def test_a_rejection_that_was_seen_lets_the_transaction_go_on(cluster):
    async with AsyncHost(cluster.socket(0)) as host:
        async with host.transaction() as tx:
            calls = [tx.call(1, "inventory", "take tea 1"), tx.call(2, "inventory", "add tea 1")]
            await asyncio.gather(*calls, return_exceptions=True)
            for start in (asyncio.create_task, asyncio.gather, asyncio.shield):
                with pytest.raises(Rejected):
                    await asyncio.wait_for(start(tx.call(1, "inventory", "take tea 1")), 60)
        assert await once_async(host, 2, "inventory", "count tea") == "1"


async def test_a_rejection_that_ends_in_an_outer_unawaited_task_vetoes_the_commit(cluster):
    async def debit(tx):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(tx.call(1, "inventory", "take tea 1"))

    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(Vetoed):
            await host.transact(lambda tx: asyncio.wait([asyncio.create_task(debit(tx))]))


async def test_the_error_of_another_transaction_under_the_same_gather_vetoes_nothing(cluster):
    async def work(tx):
        await tx.call(2, "inventory", "add tea 1")
        await asyncio.wait([both])

    async with AsyncHost(cluster.socket(0)) as host:
        sound = asyncio.create_task(host.transact(work))
        both = asyncio.gather(sound, once_async(host, 1, "inventory", "take tea 1"))
        await sound
        assert isinstance(both.exception(), Rejected)
