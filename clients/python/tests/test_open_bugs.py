# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""Bugs that are still open. Each has a file in journal/bugs."""

import asyncio
import time
from contextlib import suppress

import httpx
import pytest
from helpers import once_async, serving, storing

from amalgam import Aborted, AsyncHost, Host, Vetoed
from amalgam.server import Server, Style, stateless_door


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


pytestmark = pytest.mark.xfail(raises=Stands, strict=True)


@pytest.mark.anyio
async def test_a_task_that_a_handler_leaves_behind_changes_nothing_after_its_abort(cluster):
    ended, tasks = asyncio.Event(), []

    class Sign(Server):
        text = "first"

        async def paint(self):
            await ended.wait()
            self.text = "aborted"

        async def handle(self, call, request):
            tasks.append(asyncio.create_task(self.paint()))
            raise Vetoed("no")

        def end(self, txn, committed):
            ended.set()

    sign, host = Sign(), AsyncHost(cluster.socket(0))
    async with host, serving(cluster, 1, "sign", Style.TWO_PHASE, sign):
        with pytest.raises(Vetoed):
            await once_async(host, 1, "sign", "")
        await asyncio.wait(tasks)
    if sign.text != "first":
        raise Stands


@pytest.mark.anyio
async def test_parallel_calls_that_each_read_what_the_other_writes_do_not_both_commit(cluster):
    both_have_read = asyncio.Barrier(2)

    async def take_if_the_other_is_free(access, keys):
        is_free = await access.get_for_update(keys[:1]) is None
        await both_have_read.wait()
        if is_free:
            await access.put(keys[1:], "taken")
        return b""

    host = AsyncHost(cluster.socket(0))
    async with host, storing(cluster, 1, "s", take_if_the_other_is_free):
        with suppress(Vetoed):
            await host.transact(
                lambda tx: asyncio.gather(tx.call(1, "s", "ab"), tx.call(1, "s", "ba"))
            )
            raise Stands


@pytest.mark.anyio
async def test_a_carry_without_a_digest_notices_a_response_from_another_run(cluster):
    door = stateless_door(socket=cluster.socket(1))

    async def second_run(call):
        call.digest_response(b"of the run that counts")

    async def send(token):
        await door.enter(token, second_run)
        return token, b"of a run that was rolled back"

    serving_door = asyncio.create_task(door.serve())
    await asyncio.sleep(0)
    await door._is_open.wait()
    try:
        async with AsyncHost(cluster.socket(0)) as host:
            with suppress(Aborted):
                await host.transact(lambda tx: tx.carry(send, lambda it: it[0]))
                raise Stands
    finally:
        serving_door.cancel()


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
