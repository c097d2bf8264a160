"""Each callback runs to its end, or is refused by name."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from typing import Any

import pytest
from cluster import Cluster
from helpers import once, once_async, serving, storing

import amalgam
from amalgam import AsyncHost, Host, TxnId
from amalgam.server import Call, Server, Start, Style, Vote, serve


class Counter(Server):
    """Takes no locks, so only the order of its callbacks keeps a reader behind a commit."""

    def __init__(self) -> None:
        self.total, self.pending = 0, dict[TxnId, int]()
        self.is_ending = asyncio.Event()

    async def handle(self, call: Call, request: bytes) -> str:
        self.pending[call.id] = int(request)
        return str(self.total)

    async def vote(self, call: Call) -> Vote:
        return Vote.VOLATILE

    async def end(self, txn: TxnId, committed: bool) -> None:
        self.is_ending.set()
        total, amount = self.total, self.pending.pop(txn)
        await asyncio.sleep(0.1 * amount)
        self.total = total + amount * committed


@pytest.mark.anyio
async def test_an_async_end_is_applied_in_order_and_before_the_next_call(cluster: Cluster) -> None:
    async with (
        serving(cluster, 0, "counter", Style.TWO_PHASE, Counter()),
        AsyncHost(cluster.socket(0)) as host,
    ):
        async with host.transaction() as first, host.transaction() as second:
            await first.call(0, "counter", "1")
            await second.call(0, "counter", "3")
        assert await once_async(host, 0, "counter", "0") == "4"


@pytest.mark.anyio
async def test_locks_are_held_until_an_async_end_has_returned(cluster: Cluster) -> None:
    is_asking = asyncio.Event()

    class Locked(Counter):
        async def handle(self, call: Call, request: bytes) -> str:
            is_asking.set()
            await self.locks.acquire(call, b"total", exclusive=True)
            return await super().handle(call, request)

        def start(self, start: Start) -> "Locked":
            self.locks = start.locks
            return self

    async def recover(start: Start) -> Server:
        return Locked().start(start)

    server = asyncio.create_task(serve("c", Style.TWO_PHASE, recover, socket=cluster.socket(0)))
    await asyncio.to_thread(cluster.await_server, 0, "c")
    async with AsyncHost(cluster.socket(0)) as host:
        async with host.transaction() as tx:
            await tx.call(0, "c", "2")
            is_asking.clear()
            waiter = asyncio.create_task(once_async(host, 0, "c", "0"))
            await is_asking.wait()
        assert await waiter == "2"
    server.cancel()


@pytest.mark.anyio
async def test_an_async_end_outlives_the_connection(cluster: Cluster) -> None:
    counter = Counter()
    async with (
        serving(cluster, 1, "counter", Style.TWO_PHASE, counter),
        AsyncHost(cluster.socket(0)) as host,
    ):
        await once_async(host, 1, "counter", "10")
        await counter.is_ending.wait()
        await asyncio.to_thread(cluster.restart_daemon, 1)
        assert counter.total == 10


async def coroutine(*_: object) -> None:
    pass


def generator(*_: object) -> Iterator[None]:
    yield


async def async_generator(*_: object) -> AsyncIterator[None]:
    yield


async def raises(*_: object) -> None:
    raise TypeError("`end` has a bug")


@pytest.mark.anyio
async def test_a_server_stops_at_a_callback_of_the_wrong_kind(cluster: Cluster) -> None:
    cases = [
        ("offer", coroutine),
        ("offer", generator),
        ("locks_are_logged", coroutine),
        ("end", generator),
        ("end", async_generator),
        ("end", raises),
        ("recover", None),
    ]
    async with AsyncHost(cluster.socket(0)) as host:
        for number, (name, wrong) in enumerate(cases):
            server = type("Wrong", (Counter,), {name: wrong})()

            def recover(_: Start, server: Server = server, name: str = name) -> Any:
                return server if name == "recover" else asyncio.sleep(0, server)

            served = serve(f"s{number}", Style.TWO_PHASE, recover, socket=cluster.socket(0))
            calls = asyncio.create_task(keep_calling(host, f"s{number}"))
            with pytest.raises(TypeError, match=f"`{name}`"):
                await asyncio.wait_for(served, 20)
            calls.cancel()


async def keep_calling(host: AsyncHost, name: str) -> None:
    while True:
        try:
            await once_async(host, 0, name, "0")
        except amalgam.Error:
            await asyncio.sleep(0.02)


@pytest.mark.anyio
async def test_a_handler_that_did_not_run_to_its_end_vetoes(cluster: Cluster) -> None:
    async def forgets_to_await(access: Any, _: bytes) -> Any:
        return access.put("a", "1")

    handlers: list[Any] = [lambda *_: b"", generator, async_generator, forgets_to_await]
    async with AsyncHost(cluster.socket(0)) as host:
        for number, handler in enumerate(handlers):
            async with storing(cluster, 0, f"s{number}", handler):
                with pytest.raises(amalgam.Vetoed, match="`handler`"):
                    await once_async(host, 0, f"s{number}", "")


def test_a_blocking_owner_refuses_work_that_it_would_not_run(host: Host) -> None:
    wrong: Any
    for wrong in (coroutine, generator, async_generator):
        with pytest.raises(TypeError, match="`work`"):
            host.transact(lambda tx, it=wrong: it(tx.call(1, "inventory", "add tea 1")))  # type: ignore[misc]
        with pytest.raises(TypeError, match="`send`"), host.transaction() as tx:
            tx.carry(wrong, lambda _: None)
        with pytest.raises(TypeError, match="`receipt`"), host.transaction() as tx:
            tx.carry(str, wrong)
    with pytest.raises(TypeError, match="AsyncHost"):
        host.transactional(coroutine)
    assert once(host, 1, "inventory", "count tea") == "0"


@pytest.mark.anyio
async def test_an_async_owner_refuses_work_that_it_would_not_run(cluster: Cluster) -> None:
    async def forgets_to_await(tx: amalgam.AsyncTransaction) -> Any:
        await tx.call(1, "inventory", "add tea 1")
        return tx.call(2, "inventory", "add tea 1")

    wrong: Any
    async with AsyncHost(cluster.socket(0)) as host:
        for wrong in (str, generator, async_generator, forgets_to_await):
            with pytest.raises(TypeError, match="`work`"):
                await host.transact(wrong)
        assert await once_async(host, 1, "inventory", "count tea") == "0"
