"""A transaction does not commit without an operation that lacks its `await`."""

import asyncio
import gc
from collections.abc import Iterator

import pytest
from cluster import Cluster
from helpers import once_async, storing

from amalgam import AsyncHost, Vetoed, store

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
