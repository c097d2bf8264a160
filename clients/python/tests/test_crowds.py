# mypy: allow-untyped-defs, allow-untyped-calls, allow-incomplete-defs, no-check-untyped-defs
"""A store that gets many calls at once, or runs out of room."""

import asyncio
import signal
import time
from contextlib import AsyncExitStack

import pytest
from cluster import eventually
from helpers import Interrupted, once, once_async, storing

from amalgam import AsyncHost, Host, Overload, Vetoed


@pytest.mark.anyio
async def test_parallel_calls_of_one_transaction_lose_no_update(cluster):
    both_have_read = asyncio.Barrier(2)

    async def count_up(access, request):
        count = int(await access.get_for_update("n") or 0)
        if request:
            await both_have_read.wait()
            await access.put("n", str(count + 1))
        return str(count)

    async with storing(cluster, 1, "s", count_up), AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(Vetoed, match="one after the other"):
            await host.transact(lambda tx: asyncio.gather(*(tx.call(1, "s", it) for it in "ab")))
        assert await once_async(host, 1, "s", "") == "0"


@pytest.mark.anyio
async def test_a_store_makes_replies_no_faster_than_it_can_send_them(cluster):
    made = []

    async def answer(access, request):
        if not made:
            cluster.signal_daemon(1, signal.SIGSTOP)
        made.append(request)
        return bytes(1_000_000)

    async with storing(cluster, 1, "s", answer), AsyncHost(cluster.socket(1)) as host:
        with pytest.raises(Interrupted):
            async with host.transaction() as tx:
                calls = asyncio.gather(*(tx.call(1, "s", "") for _ in range(100)))
                await asyncio.to_thread(eventually, lambda: made)
                await asyncio.sleep(0.2)
                calls.cancel()
                raise Interrupted
    assert len(made) < 20


@pytest.mark.anyio
async def test_a_store_that_is_far_behind_turns_calls_away(cluster):
    async def work(access, request):
        time.sleep(0.1)  # noqa: ASYNC251
        return b""

    async with storing(cluster, 1, "s", work), AsyncHost(cluster.socket(0), timeout=6) as host:
        with pytest.raises(Interrupted):
            async with AsyncExitStack() as blocks:
                owners = [await blocks.enter_async_context(host.transaction()) for _ in range(100)]
                calls = (tx.call(1, "s", "") for tx in owners)
                ends = await asyncio.gather(*calls, return_exceptions=True)
                raise Interrupted
    assert any(isinstance(it, Overload) and "behind" in str(it) for it in ends)


def test_a_relay_empties_a_store_that_its_events_have_filled(cluster):
    cluster.set_limits(1, "log_mib = 4")
    cluster.serve(1, "bank")
    events = 0
    with Host(cluster.socket(0), patience=2) as host, pytest.raises(Overload):
        while True:
            once(host, 1, "bank", ";".join([f"publish mail {'x' * 1000}"] * 8))
            events += 8
    relay = ["relay", "1", "bank", "mail", "--drain", "--dir", str(cluster.directory)]
    assert len(set(cluster.command(*relay, "--", "printenv", "AMALGAM_EVENT_ID").split())) == events


def test_a_store_that_is_full_of_expired_results_takes_a_new_one(cluster):
    cluster.set_limits(1, "log_mib = 4")
    options = {"at": (1, "inventory"), "keep": 8}
    with Host(cluster.socket(0), patience=1) as host, pytest.raises(Overload):
        for key in range(10_000):
            host.transact(lambda _: "r" * 100_000, key=str(key), **options)
    with Host(cluster.socket(0)) as host:
        assert host.transact(lambda _: "s" * 100_000, key="last", **options)[0] == "s"
