"""Hot counters beside reverts and lost memory. An add that is replayed twice shows in the count.

The history has no counters, so these owners keep their own books.
"""

import asyncio
import contextlib
from collections import Counter
from typing import Any

import amalgam

from .by_the_book import steps_of
from .hazards import hazard
from .lost_memory import memory_of_two_daemons_is_lost
from .reverts import reverts_on_slow_disks

STOCK = 300
BIRTHS, KEEPERS = [0, 1, 2, 3], [4, 5, 6, 7]  # The faults hit only the keepers.


def step(op: str, host: int, key: str, **fields: int) -> dict[str, Any]:
    return {"op": op, "host": host, "service": 0, "key": f"{key}{host}", **fields}


class Shop:
    """Each sale takes one from the stock of one host, if any is left, and counts it on another."""

    def __init__(self, cluster: Any) -> None:
        self.cluster, self.is_open = cluster, True
        self.links = [amalgam.AsyncHost(cluster.socket(host), timeout=3) for host in BIRTHS]
        self.asked, self.sold, self.taken = Counter[int](), Counter[int](), Counter[int]()

    async def commit(self, *steps: dict[str, Any]) -> list[int] | None:
        """The counts that it read, or None if it aborted."""
        link = self.cluster.random.choice(self.links)
        with contextlib.suppress(amalgam.Aborted, amalgam.Rejected):
            try:
                async with link.transaction() as tx:
                    counts: list[int] = await steps_of(self.cluster, tx).run(steps)
            except amalgam.OutcomeUnknown:
                return counts if await link.resolve(tx.id) else None
            return counts
        return None

    async def sell(self) -> None:
        while self.is_open:
            await asyncio.sleep(self.cluster.random.uniform(0, 0.2))
            shelf, till = self.cluster.random.sample(KEEPERS, 2)
            self.asked[till] += 1
            sale = step("bump", till, "sold", by=1), step("bump", shelf, "stock", by=-1, min=0)
            if await self.commit(*sale) is None:
                self.asked[till] -= 1
            else:
                self.sold[till] += 1
                self.taken[shelf] += 1

    async def count(self, host: int, key: str) -> int:
        for _ in range(30):
            if counts := await self.commit(step("count", host, key)):
                return counts[0]
            await asyncio.sleep(0.5)
        raise RuntimeError(f"nobody can count the {key} of host {host}")

    async def watch(self) -> None:
        """A count has every sale that was acknowledged before it, and none that aborted."""
        while self.is_open:
            await asyncio.sleep(0.5)
            till = self.cluster.random.choice(KEEPERS)
            least, count = self.sold[till], await self.count(till, "sold")
            is_right = least <= count <= self.asked[till]
            self.cluster.expect(f"whether {count} sales on {till} are possible", True, is_right)

    async def run_beside(self, script: Any) -> None:
        stocked = await self.commit(*(step("bump", host, "stock", by=STOCK) for host in KEEPERS))
        self.cluster.expect("what the stocking gave", [], stocked)
        owners = asyncio.gather(self.watch(), *(self.sell() for _ in range(12)))
        try:
            await script(self.cluster)
        finally:
            self.is_open = False
            await owners
        for host in KEEPERS:
            counts = [await self.count(host, key) for key in ("sold", "stock")]
            wanted = [self.sold[host], max(0, STOCK - self.taken[host])]
            self.cluster.expect(f"the sales and the stock of host {host}", wanted, counts)
        self.cluster.expect("whether enough was sold", True, self.sold.total() >= STOCK)
        self.cluster.expect("whether all bounds held", True, max(self.taken.values()) <= STOCK)
        for link in self.links:
            await link.close()


def with_a_shop(trace: Any, script: Any) -> Any:
    async def both(cluster: Any) -> None:
        await Shop(cluster).run_beside(script)

    both.__dict__.update(script.__dict__)
    return trace, both


@hazard
def reverts_with_counters(seed: str) -> Any:
    return with_a_shop(*reverts_on_slow_disks(seed))


@hazard
def memory_is_lost_with_counters(seed: str) -> Any:
    return with_a_shop(*memory_of_two_daemons_is_lost(seed))
