"""`live.resident ROOT HOST SOCKET SERVICES` runs owners that are reverted with their machine.

They run the plans in ROOT/residents.json for as long as that exists, and print each attempt
whenever it has come further. Times are those of the machine's monotonic clock.
"""

import asyncio
import contextlib
import json
import os
import random
import sys
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import amalgam

from .recording import Recording, ending
from .steps import Steps

OWNERS = 3


class Announcing(Steps):
    """Prints the attempt before each call leaves, when `Recording` has just listed it."""

    tell: Callable[[], None]

    async def call(self, step: dict[str, Any]) -> Any:
        self.tell()
        return await super().call(step)


class Owner(Recording, Announcing):
    pass


def now() -> int:
    return time.monotonic_ns() // 1000


async def run(host: amalgam.AsyncHost, world: SimpleNamespace, plan: dict[str, Any]) -> None:
    attempt: dict[str, Any] = {"try": 0, "from": world.host, "begin_us": now(), "ops": []}

    def tell(**news: object) -> None:
        attempt.update(news)
        if "id" in attempt:
            os.write(1, f"\nattempt {json.dumps([plan, attempt])}\n".encode())

    try:
        async with host.transaction() as tx:
            # The clock is not reverted, so one name is never given to two transactions.
            tell(id=now() * 100 + world.host, txn=str(tx._txn), outcome="aborted", reason="failure")
            owner = Owner(world, tx, attempt)
            owner.tell = tell
            await owner.run(plan["steps"])
            del attempt["reason"]
            tell(outcome="unknown", commit_us=now())
        tell(outcome="committed", end_us=now())
    except amalgam.OutcomeUnknown:
        tell(end_us=now())
    except amalgam.Aborted as abort:
        tell(**ending(abort), end_us=now())
    except amalgam.Error as error:
        tell(outcome="aborted", reason="failure", detail=repr(error), end_us=now())


async def own(host: amalgam.AsyncHost, world: SimpleNamespace) -> None:
    plans = None
    while True:
        await asyncio.sleep(random.uniform(0, 0.04))
        with contextlib.suppress(FileNotFoundError):
            if (path := world.root / "residents.json").exists():
                plans = plans or json.loads(path.read_text())
                await run(host, world, random.choice(plans))


async def main(root: str, host: str, socket: str, services: str) -> None:
    world = SimpleNamespace(root=Path(root), host=int(host), services=json.loads(services), now=now)
    link = amalgam.AsyncHost(socket, timeout=3, patience=0.3)
    await asyncio.gather(*(own(link, world) for _ in range(OWNERS)))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
