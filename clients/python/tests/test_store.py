"""Counters, scans, idempotent requests, events and large values, from Python."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import HOSTS, Cluster, eventually
from helpers import once, once_async, storing

import amalgam
from amalgam import AsyncHost, Host, Rejected, Transaction, store


@pytest.fixture(autouse=True)
def bank(cluster: Cluster) -> None:
    cluster.serve(1, "bank")


def restart(cluster: Cluster) -> None:
    cluster.kill_service(1, "bank")
    cluster.restart_daemon(1)
    cluster.serve(1, "bank")


@pytest.mark.anyio
async def test_adds_do_not_wait_for_each_other_and_keep_their_floor(cluster: Cluster) -> None:
    async with AsyncHost(cluster.socket(0)) as host:
        await once_async(host, 1, "bank", "bump tea 102")
        async with host.transaction() as undecided:
            assert await undecided.call(1, "bank", "bump tea -1") == b"True"
            assert await once_async(host, 1, "bank", "bump tea -1") == "True"
        sales = [once_async(host, 1, "bank", "bump tea -1") for _ in range(300)]
        assert (await asyncio.gather(*sales)).count("True") == 100
        await once_async(host, 1, "bank", "bump tea 7")
        await asyncio.to_thread(restart, cluster)
        assert await once_async(host, 1, "bank", "total tea") == "7"


def test_misuse_of_a_counter_is_rejected_and_changes_nothing(host: Host) -> None:
    once(host, 1, "bank", f"append name Ariel; bump big {2**63 - 1}")
    with host.transaction() as tx:
        for request, why in [
            ("bump name 1", "not a whole number"),
            ("total name", "not a whole number"),
            ("bump big 1", "would not fit"),
            (f"bump new {2**63}", "out of range"),
        ]:
            with pytest.raises(Rejected, match=why):
                tx.call(1, "bank", request)
    for change in ("bump new 1", "append new x", "publish topic x"):
        with pytest.raises(amalgam.Vetoed):
            once(host, 1, "bank", f"{change}; raise Rejected")
    assert once(host, 1, "bank", "range a z") == f"big={2**63 - 1} name=Ariel"


def test_a_scan_is_in_order_and_shows_the_transactions_own_changes(host: Host) -> None:
    once(host, 1, "bank", "fill w1/ 5000 1; add w0 1; add w2/a 1; add w2/b 1")
    expected = sorted(f"w1/{number}" for number in range(5000))
    assert once(host, 1, "bank", "list w1/") == " ".join(f"{key}=7" for key in expected)
    assert once(host, 1, "bank", "range w1/998 w2/b") == "w1/998=7 w1/999=7 w2/a=1"
    changes = "delete w2/a; bump w2/b 2; add w2/c 5"
    assert once(host, 1, "bank", f"{changes}; list w2/") == "w2/b=3 w2/c=5"


@pytest.mark.anyio
async def test_a_cycle_of_inserts_into_scanned_ranges_is_a_deadlock(cluster: Cluster) -> None:
    async with AsyncHost(cluster.socket(0)) as host, host.transaction() as older:
        await older.call(1, "bank", "list a")
        with pytest.raises(amalgam.Deadlock):
            async with host.transaction() as younger:
                await younger.call(1, "bank", "list b")
                waiting = asyncio.create_task(older.call(1, "bank", "add b1 1"))
                await younger.call(1, "bank", "add a1 1")
        assert await waiting == b"1"


@pytest.mark.parametrize("keeper", ["bank", "inventory"])
def test_an_idempotent_request_takes_effect_once(cluster: Cluster, keeper: str) -> None:
    def work(tx: Transaction) -> tuple[str, bytes]:
        return "stock", tx.call(2, "inventory", "add tea 1")

    def send(number: int, request: str = "a crate") -> tuple[str, bytes]:
        with Host(cluster.socket(number % HOSTS)) as host:
            return host.transact(work, key="order 1", at=(1, keeper), request=request)

    with ThreadPoolExecutor(6) as threads:
        assert set(threads.map(send, range(6))) == {("stock", b"1")}
    restart(cluster)
    assert send(2) == ("stock", b"1")
    with pytest.raises(Rejected, match="used for another request"):
        send(0, "two crates")

    async def send_async(key: str, keep: float) -> object:
        async with AsyncHost(cluster.socket(0)) as host:
            return await host.transact(
                lambda tx: tx.call(2, "inventory", "add tea 1"), key=key, at=(1, keeper), keep=keep
            )

    assert [asyncio.run(send_async("kept", 60)) for _ in range(2)] == [b"2", b"2"]
    assert [asyncio.run(send_async("brief", 1e-6)) for _ in range(2)] == [b"3", b"4"]


def test_idempotent_work_that_could_not_be_repeated_does_not_commit(host: Host) -> None:
    def unsavable(tx: Transaction) -> object:
        tx.call(1, "bank", "add tea 1")
        return object()

    def divided(tx: Transaction) -> None:
        tx.call(1, "bank", "add tea 1")
        tx.checkpoint()

    with pytest.raises(TypeError, match="must return bytes"):
        host.transact(unsavable, key="k", at=(1, "bank"))
    with pytest.raises(amalgam.Refused, match="cannot checkpoint"):
        host.transact(divided, key="k", at=(1, "bank"))
    with pytest.raises(TypeError, match="'at'"):
        host.transact(divided, key="k")
    assert once(host, 1, "bank", "count tea") == "0"


def test_a_relay_delivers_the_events_that_committed(cluster: Cluster, host: Host) -> None:
    once(host, 1, "bank", "publish sold a; publish sold b")
    with pytest.raises(amalgam.Vetoed):
        once(host, 1, "bank", "publish sold lost; raise Vetoed")
    restart(cluster)
    once(host, 1, "bank", "publish sold c")
    cluster.await_idle()
    relay = ["relay", "1", "bank", "sold", "--drain", "--dir", str(cluster.directory), "--", "cat"]
    assert [cluster.command(*relay) for _ in range(2)] == ["abc", ""]


@pytest.mark.anyio
async def test_a_large_value_comes_back_whole_and_in_slices(cluster: Cluster) -> None:
    content = bytes(range(251)) * 40_000

    async def films(access: store.Access, request: bytes) -> bytes:
        if request == b"write":
            await access.put(b"film", content[:6_000_000])
            await access.append("film", content[6_000_000:])
        assert await access.size("film") == len(content)
        assert await access.get("film") == content
        assert await access.get_slice("film", 5_999_999, 3) == content[5_999_999:6_000_002]
        return b""

    async with AsyncHost(cluster.socket(0), timeout=60) as host:
        async with storing(cluster, 2, "films", films):
            await once_async(host, 2, "films", "write")
            await asyncio.to_thread(cluster.restart_daemon, 2)
            await once_async(host, 2, "films", "read")
        # That store has kept its memory. A new one has only the log.
        await asyncio.to_thread(eventually, lambda: "films" not in cluster.status(2).servers)
        async with storing(cluster, 2, "films", films):
            await once_async(host, 2, "films", "read")


@pytest.mark.anyio
async def test_a_living_store_replays_only_its_last_records_when_its_daemon_comes_back(
    cluster: Cluster,
) -> None:
    async def rows(access: store.Access, request: bytes) -> bytes:
        if request.startswith(b"row"):
            await access.put(request, bytes(20_000))
            await access.add("count", 1)
        return await access.get("count") or b""

    async with AsyncHost(cluster.socket(0), timeout=60) as host, storing(cluster, 2, "rows", rows):
        for row in range(200):
            await once_async(host, 2, "rows", f"row {row}")
        await asyncio.to_thread(cluster.await_idle)
        await asyncio.to_thread(cluster.restart_daemon, 2)
        assert await once_async(host, 2, "rows", "count") == "200"
        counters = (await asyncio.to_thread(cluster.status, 2)).counters
        assert counters["bookmarks_found"] == 1
        assert counters["records_scanned"] < 50
