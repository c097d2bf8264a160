"""Rounds of faults for `reverts.rounds`, and a way to run other clients beside them."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from . import harms
from .reverts import kill_daemons, revert, soon, works_again

Round = Callable[[Any, int, list[int]], Awaitable[None]]  # The host, and its guardians.


async def crash(cluster: Any, host: int, guardians: list[int]) -> None:
    """Any one fault that leaves no memory behind, or a pause or a cut."""
    draw = cluster.random
    kinds = ["kill", "kill_service", "pause", "wipe", "rollback", "daemons", "power", "cut"]
    match kind := draw.choice(kinds):
        case "daemons":
            await kill_daemons(cluster, [host, *guardians[: draw.randint(1, len(guardians))]])
        case "power":
            outage = await harms.lose_power(cluster, list(cluster.machines))
            await outage.end()
        case "cut":
            await harms.cut_links(cluster, host, guardians[draw.randrange(3) :], draw.random() * 2)
        case _:
            if kind == "rollback":
                await cluster.back_up(host)
                await soon(cluster)
            await cluster.strike(kind, host, draw.choice([0.02, 0.3, 2.5]), draw.randint(1, 2))
    await works_again(cluster, host)


async def go_back(cluster: Any, host: int, guardians: list[int]) -> None:
    """A revert with memory, while as many guardians lag as can, and some of the others restart."""
    draw, spare = cluster.random, len(guardians) // 2
    lag = harms.cut_links(cluster, host, guardians[:spare], draw.uniform(0.1, 0.5))
    lagging = asyncio.ensure_future(lag)
    await asyncio.sleep(draw.uniform(0, 0.15))
    killed = guardians[spare:][: draw.randint(0, spare + 1)]
    await revert(cluster, host, lambda: kill_daemons(cluster, killed), is_late=True)
    await lagging


def beside(scenario: Any, *clients: Any) -> Any:
    """Each client is a class. Its `run` gets an event that is set once faults and load are over."""
    trace, script = scenario

    async def all_of_them(cluster: Any) -> None:
        is_over = asyncio.Event()
        running = asyncio.gather(*(client(cluster).run(is_over) for client in clients))
        try:
            await script(cluster)
            cluster.resting = True
            await cluster.player.quiet()
            is_over.set()
            await running
        finally:
            running.cancel()

    all_of_them.__dict__.update(script.__dict__)
    return trace, all_of_them
