"""A whole copyset is restored from old copies, while the only host that knows better is dead.

Its guardians must answer the roll call for it. The commit at stake is outside the history.
"""

import asyncio
from typing import Any

from traffic import Trace, add, read

from . import harms
from .hazards import IN_RUST, hazard
from .odd_requests import alone


def restored_beside_a_dead_witness(seed: str, hosts: int) -> Any:
    witness = hosts - 1
    half, other_half = (0, 0, "half"), (witness, 0, "other half")

    async def commit_both(cluster: Any) -> None:
        for _ in range(20):
            if await alone(cluster, 0, add(half, 1, add(other_half, 1))) is not None:
                return await asyncio.sleep(2)
        raise RuntimeError("nothing commits before the harm")

    async def script(cluster: Any) -> None:
        copyset = await harms.members(cluster, 0)
        outage = await harms.lose_power(cluster, copyset, reboots=False)
        copies = {host: await harms.back_up_all(cluster, host) for host in copyset}
        await outage.end()
        await commit_both(cluster)
        await outage.begin([*copyset, witness])
        for host, copy in copies.items():
            harms.restore(cluster.machines[host], copy)
        outage.start(copyset)
        seen, until = set(), cluster.now() + 10e6
        while cluster.now() < until:
            seen.add(await alone(cluster, 0, read(half), timeout=1))
            await asyncio.sleep(0.01)
        cluster.expect("whether a committed read misses the confirmed commit", False, 0 in seen)
        standing = str((await cluster.show())["hosts"][0]["trouble"])
        cluster.expect(f"whether {standing!r} names the loss", True, "lacks commits" in standing)
        outage.start([witness])
        await asyncio.sleep(5)
        await cluster.fleet("accept-loss", "--accept-data-loss")
        await outage.end()

    return Trace(seed, hosts, 0, services=IN_RUST[:1]), script


@hazard
def roll_call_beside_a_dead_witness(seed: str) -> Any:
    return restored_beside_a_dead_witness(seed, 8)


@hazard
def roll_call_through_relays(seed: str) -> Any:
    return restored_beside_a_dead_witness(seed, 52)
