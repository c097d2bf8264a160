"""Several replicas of a busy group lose their memory at once, with replies that only they held."""

import asyncio
import os
from pathlib import Path
from typing import Any

from . import changes, harms
from .hazards import hazard
from .reverts import busy, kill_daemons, revert, rounds, soon, with_a_slow_copyset, works_again
from .scenarios import calls


def loaded(seed: str, **header: Any) -> Any:
    trace = with_a_slow_copyset(busy(seed, 8, **header))
    trace.header["needs"] = {"commits": 1000, "commits just before a crash": 10}
    return trace


@hazard
def memory_of_two_daemons_is_lost(seed: str) -> Any:
    """Often the third that has the replies is silent then, and the fourth has lagged."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        draw, (killed, third, fourth) = cluster.random, guardians
        lag = harms.cut_links(cluster, host, [fourth] if draw.random() < 0.7 else [], 0.15)
        lagging = asyncio.ensure_future(lag)
        await asyncio.sleep(0.1)
        silence = cluster.strike("pause", third, draw.choice([0, 0.5, 1]))
        await asyncio.gather(kill_daemons(cluster, [host, killed]), silence, lagging)
        await works_again(cluster, host)

    return rounds(loaded(seed), each_round)


@hazard
def memory_is_lost_again_in_recovery(seed: str) -> Any:
    """Two to four daemons of a copyset die, and then any others while those recover."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        draw = cluster.random
        await kill_daemons(cluster, [host, *guardians[: draw.randint(1, 3)]])
        for _ in range(draw.randint(1, 3)):
            await soon(cluster)
            await kill_daemons(cluster, draw.sample(sorted(cluster.machines), draw.randint(1, 4)))
        await works_again(cluster, host)

    return rounds(loaded(seed), each_round)


@hazard
def memory_is_lost_beside_a_silent_birth_host(seed: str) -> Any:
    """Only the guardians of the silent one can say what it has decided."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        draw = cluster.random
        silent = draw.choice(sorted(cluster.machines.keys() - {host, *guardians}))
        kind = draw.choice(["pause", "kill_manager"])
        silence = asyncio.ensure_future(cluster.strike(kind, silent, draw.uniform(0.3, 2)))
        await asyncio.sleep(draw.uniform(0, 0.01))
        await kill_daemons(cluster, [host, *guardians[: draw.randint(1, 3)]])
        await silence
        await works_again(cluster, host)

    return rounds(loaded(seed), each_round)


@hazard
def memory_is_lost_while_guardians_move(seed: str) -> Any:
    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        move = asyncio.ensure_future(changes.move(cluster))
        await asyncio.sleep(cluster.random.uniform(0, 1))
        await kill_daemons(cluster, [host, *guardians[: cluster.random.randint(1, 3)]])
        await move
        await works_again(cluster, host)

    return rounds(loaded(seed, fleet_changes=True), each_round)


@hazard
def memory_is_lost_as_hosts_fall_idle(seed: str) -> Any:
    """An idle host gives up its witnesses. The daemons die about then, or as work comes back."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        draw, plans = cluster.random, cluster.root / "residents.json"
        cluster.resting, hidden = True, plans.rename(cluster.root / "hidden.json")
        await asyncio.sleep(draw.uniform(1, 1.6))
        cluster.resting = False
        hidden.rename(plans)
        await soon(cluster)
        await kill_daemons(cluster, [host, *guardians[: draw.randint(1, 3)]])
        await works_again(cluster, host)

    return rounds(loaded(seed, settings="trust_idle_s = 1\n"), each_round)


@hazard
def memory_is_lost_with_stores(seed: str) -> Any:
    """Stores die with votes out, just before their daemons or while those recover."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        draw = cluster.random
        await cluster.strike("kill_service", host, 0, draw.randrange(2))
        await soon(cluster)
        await kill_daemons(cluster, [host, *guardians[: draw.randint(1, 3)]])
        await soon(cluster)
        await cluster.strike("kill_service", host, 0, draw.randrange(2))
        await works_again(cluster, host)

    return rounds(loaded(seed), each_round)


@hazard
def memory_is_lost_with_the_power(seed: str) -> Any:
    """Of two machines of a copyset, of all four, or of the whole fleet."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        choices = [[host, guardians[0]], [host, *guardians], list(cluster.machines)]
        outage = await harms.lose_power(cluster, cluster.random.choice(choices))
        await soon(cluster)
        await outage.end()
        await works_again(cluster, host)

    return rounds(loaded(seed), each_round)


@hazard
def memory_is_lost_with_a_disk(seed: str) -> Any:
    """One log is emptied or put back, as the other daemons of its copyset die."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        draw, kind = cluster.random, cluster.random.choice(["wipe", "rollback"])
        if kind == "rollback":
            await cluster.back_up(host)
            await soon(cluster)
        killed = kill_daemons(cluster, guardians[: draw.randint(1, 3)])
        await asyncio.gather(cluster.strike(kind, host, 0.05), killed)
        await works_again(cluster, host)

    return rounds(loaded(seed), each_round)


@hazard
def reverts_while_memory_is_recovered(seed: str) -> Any:
    """The machine that goes back has just restarted, is its guardian, or is a birth host."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        draw = cluster.random
        await kill_daemons(cluster, [host, *guardians[: draw.randint(1, 3)]])
        await asyncio.sleep(draw.uniform(0.02, 0.3))
        reverted = draw.choice([host, draw.choice(guardians), draw.choice(list(cluster.machines))])
        await revert(cluster, reverted, lambda: asyncio.sleep(0))
        await works_again(cluster, host)

    return rounds(with_a_slow_copyset(busy(seed, 8)), each_round)


def upgrade_with_lost_memory(seed: str) -> Any:
    """An earlier build loses power with commits that only their birth groups have logged."""
    binaries: list[Path] = []

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        await asyncio.sleep(3)
        outage = await harms.lose_power(cluster, list(cluster.machines))
        cluster.binary = binaries[0]
        await outage.end()
        await works_again(cluster, host)

    trace, script = rounds(loaded(seed), each_round, seconds=8)
    for step in calls(trace):
        step.pop("confirms", None)  # An earlier daemon lets only owners confirm.
    inhabit = script.prepare

    async def prepare(cluster: Any) -> None:
        await inhabit(cluster)
        binaries.append(cluster.binary)
        cluster.binary = earlier

    earlier, script.prepare = Path(os.environ["AUDIT_EARLIER"]).resolve(), prepare
    return trace, script


if "AUDIT_EARLIER" in os.environ:
    hazard(upgrade_with_lost_memory)
