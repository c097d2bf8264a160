"""A volatile store keeps its data through floods and long fields, and says so if it loses it."""

import asyncio
import signal
import struct
import sys

import pytest
from cluster import HOSTS, TESTS, Cluster, eventually
from helpers import once, once_async, storing
from services import bank

from amalgam import AsyncHost, Host, Overload, Refused, Rejected, Transient, store
from amalgam._link import Link, answer
from amalgam._wire import local_pb2 as local
from amalgam._wire import txn_pb2
from amalgam.server import Log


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


@pytest.mark.anyio
async def test_a_token_that_finds_no_room_hangs_nobody(cluster: Cluster) -> None:
    async def send(_: str) -> None:
        pytest.fail("a token counts twice while it is being issued")

    async def gateway(access: store.Access, _: bytes) -> bytes:
        await access.tx.carry(send, lambda _: None)
        return b""

    cluster.set_limits(1, "connection.requests = 1")
    async with storing(cluster, 1, "gateway", gateway), AsyncHost(cluster.socket(1)) as host:
        async with host.transaction() as tx:
            with pytest.raises(Refused):
                await tx.carry(send, lambda _: None)
        with pytest.raises(Overload):
            async with host.transaction() as tx:
                await tx.call(1, "gateway", "")


@pytest.mark.anyio
async def test_a_rejection_that_cannot_be_confirmed_is_not_passed_on(cluster: Cluster) -> None:
    def reject(_: object) -> None:
        raise Rejected("on grounds that may be stale")

    arrived, released = asyncio.Event(), asyncio.Event()

    async def hang(_access: store.Access, _request: bytes) -> bytes:
        arrived.set()
        await released.wait()
        return b""

    cluster.set_limits(1, "connection.requests = 1")
    async with storing(cluster, 0, "hung", hang):
        with Host(cluster.socket(1), timeout=100, patience=0) as host:
            other = asyncio.create_task(asyncio.to_thread(once, host, 0, "hung", ""))
            await arrived.wait()
            with pytest.raises(Overload):
                await asyncio.to_thread(host.transact, reject)
            released.set()
            await other


def test_an_idle_transaction_cannot_hold_a_store_at_its_log_limit(cluster: Cluster) -> None:
    """The store holds 1 MB, and its limit is eight times that."""
    cluster.set_limits(1, "log_mib = 8")
    cluster.serve(1, "bank")
    with Host(cluster.socket(0), timeout=100, patience=0) as host:
        # By themselves the writes never meet the limit.
        for _ in range(30):
            once(host, 1, "bank", "fill key 10 100000")
    with Host(cluster.socket(0), timeout=100) as host:
        with pytest.raises(Overload), host.transaction() as idle:
            idle.call(1, "bank", "add other 1")
            for _ in range(15):
                once(host, 1, "bank", "fill key 10 100000")
        assert cluster.status(1).counters.get("sessions_expelled", 0) == 0
        cluster.restart_daemon(1)
        cluster.kill_service(1, "bank")
        cluster.serve(1, "bank")
        assert once(host, 1, "bank", "count key9") == "7" * 100_000
        assert once(host, 1, "bank", "count other") == "0"


@pytest.mark.parametrize(("log_mib", "keys", "keys_copied"), [(8, 32, 28), (4, 18, 17)])
def test_a_full_store_takes_writes_after_its_checkpoint_was_cut_short(
    cluster: Cluster, host: Host, log_mib: int, keys: int, keys_copied: int
) -> None:
    async def write_most_of_a_checkpoint() -> None:
        link = await Link.open(str(cluster.socket(1)))
        attach = local.Attach(name="bank", style=txn_pb2.STYLE_TWO_PHASE, coordinator_log=True)
        attached = await answer(link.ask(attach))
        log = Log(link, attached.tail, attached.next)
        log.write(None, struct.pack("<IiQ", 8, -1, log.next))
        for key in (b"key%d" % number for number in range(keys_copied)):
            log.write(None, struct.pack("<Ii", len(key), 100_000) + key + b"7" * 100_000)
            await log.force()
        link.close()

    cluster.serve(1, "bank")
    once(host, 1, "bank", f"fill key {keys} 100000")
    eventually(lambda: cluster.status(1).counters.get("checkpoints"))
    cluster.set_limits(1, f"log_mib = {log_mib}")
    assert once(host, 1, "bank", "add a 1") == "1"
    cluster.kill_service(1, "bank")
    asyncio.run(write_most_of_a_checkpoint())
    eventually(lambda: "bank" not in cluster.status(1).servers)
    cluster.serve(1, "bank")
    assert once(host, 1, "bank", "count a") == "1"
    try:
        once(Host(cluster.socket(0), patience=3), 1, "bank", "add a 1")
    except Transient as error:
        pytest.fail(f"it takes no writes: {error}")
