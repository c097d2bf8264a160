# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""Bugs that are still open. Each has a file in journal/bugs."""

import asyncio
import time
from contextlib import suppress

import httpx
import pytest
from helpers import once_async, storing

from amalgam import Aborted, AsyncHost, Host, Timeout, Vetoed, store
from amalgam.http import Join, joined


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


pytestmark = pytest.mark.xfail(raises=Stands, strict=True)


def test_a_service_without_the_middleware_keeps_nothing_of_a_vetoed_transaction(host):
    orders = []
    service = httpx.MockTransport(lambda request: orders.append(request) or httpx.Response(200))
    with httpx.Client(transport=service) as client, pytest.raises(Vetoed):
        host.transact(lambda tx: tx.request(client.post, "http://shop.invalid/orders"))
    if orders:
        raise Stands


def test_a_blocking_carry_ends_at_its_deadline(cluster):
    sends = []
    with Host(cluster.socket(0), timeout=3) as host, suppress(Aborted), host.transaction() as tx:
        tx.carry(lambda _: sends.append(time.sleep(6)), lambda _: None)
    if sends:
        raise Stands


@pytest.mark.anyio
async def test_middleware_that_answers_for_a_failed_endpoint_commits_none_of_its_work(cluster):
    door = store.door("kv", socket=cluster.socket(1))

    async def endpoint(scope):
        await joined(scope, door).put("half", "1")
        raise KeyError

    async def middleware(scope, receive, send):
        with suppress(KeyError):
            await endpoint(scope)
        await send({"type": "http.response.start", "status": 200})
        await send({"type": "http.response.body", "body": b"done"})

    join = Join(middleware, door)
    await join._start({"type": "http"}, None, None)
    await asyncio.to_thread(cluster.await_server, 1, "kv")
    client = httpx.AsyncClient(transport=httpx.ASGITransport(join), base_url="http://kv")
    try:
        async with client, AsyncHost(cluster.socket(0)) as host:
            with suppress(Vetoed):
                await host.transact(lambda tx: tx.request(client.post, "/"))
                raise Stands
    finally:
        join._serving.cancel()


@pytest.mark.anyio
async def test_a_cycle_through_a_lock_of_asyncio_is_a_deadlock(cluster):
    lock, is_taken = asyncio.Lock(), asyncio.Event()

    async def cell(access, value):
        async with lock:
            if value == b"second":
                is_taken.set()
            await access.put("n", value)
        return value

    patient = AsyncHost(cluster.socket(0), timeout=60)
    hasty = AsyncHost(cluster.socket(0), timeout=8)
    async with patient, hasty, storing(cluster, 2, "guarded", cell):
        try:
            async with hasty.transaction() as first:
                await first.call(2, "guarded", "first")
                second = asyncio.create_task(once_async(patient, 2, "guarded", "second"))
                await is_taken.wait()
                await first.call(2, "guarded", "again")
        except Timeout as abort:
            await second
            raise Stands from abort
