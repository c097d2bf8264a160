# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""Bugs that are still open. Each has a file in journal/bugs."""

import asyncio
import time
from contextlib import suppress

import pytest
from helpers import once_async, storing

from amalgam import Aborted, AsyncHost, Host, Timeout


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


pytestmark = pytest.mark.xfail(raises=Stands, strict=True)


def test_a_blocking_carry_ends_at_its_deadline(cluster):
    sends = []
    with Host(cluster.socket(0), timeout=3) as host, suppress(Aborted), host.transaction() as tx:
        tx.carry(lambda _: sends.append(time.sleep(6)), lambda _: None)
    if sends:
        raise Stands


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
