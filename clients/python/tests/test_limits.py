"""A volatile store keeps its data through floods and long fields, and says so if it loses it."""

import asyncio
import signal
import sys

import pytest
from cluster import HOSTS, TESTS, Cluster, eventually
from helpers import once, once_async
from services import bank

from amalgam import AsyncHost, Host, Overload, Refused, store


@pytest.mark.anyio
@pytest.mark.settings(patience_ms=10_000)
async def test_the_callers_of_a_paused_store_are_pushed_back(cluster: Cluster) -> None:
    cache = cluster.spawn(0, sys.executable, TESTS / "services.py", "cache")
    await asyncio.to_thread(cluster.await_server, 0, "cache")
    hosts = [AsyncHost(cluster.socket(host), timeout=60) for host in range(HOSTS)]
    await once_async(hosts[0], 0, "cache", "add tea 7")

    async def call(host: AsyncHost) -> str:
        try:
            async with host.transaction() as tx:
                return (await tx.call(0, "cache", "count tea".ljust(1 << 20))).decode()
        except Overload:
            return "overload"
        finally:
            cache.send_signal(signal.SIGCONT)

    cache.send_signal(signal.SIGSTOP)
    assert set(await asyncio.gather(*map(call, hosts * 28))) == {"7", "overload"}
    assert await once_async(hosts[0], 0, "cache", "count tea") == "7"
    await asyncio.gather(*(host.close() for host in hosts))


@pytest.mark.anyio
async def test_a_long_token_costs_a_store_nothing(cluster: Cluster, host: Host) -> None:
    door = store.door("cache", bank, recoverable=False, socket=cluster.socket(0))
    serving = asyncio.create_task(door.serve())
    await asyncio.to_thread(cluster.await_server, 0, "cache")
    await asyncio.to_thread(once, host, 0, "cache", "add tea 7")
    with pytest.raises(Refused):
        await door.enter("x" * (9 << 20), lambda access: access.put("tea", "0"))
    assert await asyncio.to_thread(once, host, 0, "cache", "count tea") == "7"
    serving.cancel()


def test_a_store_that_loses_its_data_says_so(
    cluster: Cluster, host: Host, capfd: pytest.CaptureFixture[str]
) -> None:
    cluster.serve(1, "cache")
    once(host, 1, "cache", "add tea 7")
    cluster.restart_daemon(1)
    eventually(lambda: '"cache" has lost its volatile state' in capfd.readouterr().err, 5)
    assert once(host, 1, "cache", "count tea") == "0"
