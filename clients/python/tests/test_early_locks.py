"""A Python store that passes a hot key's lock from plan to plan."""

import asyncio

import pytest
from cluster import Cluster

from amalgam import AsyncHost, Plan, Rejected, Vetoed, store

SEATS = 150


async def sell(access: store.Access, _request: bytes) -> str:
    sold = int(await access.get_for_update("sold") or 0)
    if sold == SEATS:
        raise Rejected("sold out")
    await access.put("sold", str(sold + 1))
    return str(sold)


@pytest.mark.anyio
async def test_a_flash_sale_sells_each_seat_once(cluster: Cluster) -> None:
    socket, at_once = cluster.socket(1), asyncio.Semaphore(30)
    serving = asyncio.create_task(store.serve("seats", sell, early_locks=True, socket=socket))
    await asyncio.to_thread(cluster.await_server, 1, "seats")

    async def buy(host: AsyncHost) -> int:
        async with at_once:
            try:
                return int((await host.run_plan(Plan().call(1, "seats", ""))).replies[0])
            except Vetoed:
                return -1

    async with AsyncHost(socket) as host:
        seats = await asyncio.gather(*(buy(host) for _ in range(SEATS + 50)))
    serving.cancel()
    assert sorted(seats) == [-1] * 50 + list(range(SEATS))
    assert (await asyncio.to_thread(cluster.status, 1)).counters["locks_taken_early"] > 0


def test_early_locks_are_refused_without_the_coordinator_log() -> None:
    with pytest.raises(ValueError, match="needs coordinator_log"):
        store.door("seats", early_locks=True, coordinator_log=False)
