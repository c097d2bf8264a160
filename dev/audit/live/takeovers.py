"""The load and the rounds of faults for services with standbys."""

import asyncio
import itertools
import signal
from typing import Any

from record import MS, SECOND
from traffic import add, read, sleep

from . import harms, named, storms
from .named import Service
from .residents import OWNERS
from .reverts import busy, kill_daemons, revert, rounds, soon, with_a_slow_copyset, works_again
from .scenarios import calls, long_work

# Hosts 0 to 3 guard each other, and so do 4 to 7. Some lists cross the two copysets.
LISTS = (0, [4, 0, 5]), (0, [6, 7]), (1, [5, 1, 2]), (2, [7, 3, 6])
SMALL_FILES = "segment_bytes = 2097152\ncheckpoint_bytes = 16384\n"


def lingerer(trace: Any, service: int, hosts: list[int], seconds: float) -> tuple[Any, Any]:
    """The steps of one who holds a lock until a failover takes it, and of a writer that waits.

    The holder then commits, or first uses a cell on another host that the writer has changed too.
    """
    draw, held, other = trace.random, trace.fresh_cell(hosts, [service]), trace.fresh_cell()
    take = draw.choice([read(held), add(held, 1), read(trace.fresh_cell(), read(held))])
    steps = [take | {"http": "may meet a standby"} if draw.random() < 0.2 else take]
    steps += [{"op": "checkpoint"}] * (draw.random() < 0.3)
    steps += [sleep(seconds * SECOND), *draw.choice([[], [read(other)], [add(other, 1)]])]
    return steps, [add(held, 1), add(other, 1)]


def lingerers(trace: Any, rate: int) -> None:
    for at in trace.arrivals(rate):
        service, hosts = trace.random.choice(LISTS)
        holder, writer = lingerer(trace, service, hosts, trace.random.uniform(0, 5))
        trace.begin(at, holder)
        trace.begin(at + 300 * MS, writer, retries=8)


def thinned(trace: Any) -> Any:
    """Most of the work of `busy` waits for its hot keys, and so would never meet a move."""
    trace.events = [plan for plan in trace.events if trace.random.random() < 0.3]
    return trace


def repeated(trace: Any, each_round: storms.Round, count: int = 6) -> Any:
    """A slow machine plays as many rounds as a fast one. Some calls go by their service's name."""
    for service in (each for each in trace.header.get("named", ()) if "is_late" not in each):
        for step in calls(trace)[::3]:
            is_its = step["service"] == service["service"] and step["host"] in service["hosts"]
            if is_its and "http" not in step:
                step["by_name"] = service["name"]

    async def all_rounds(cluster: Any, host: int, guardians: list[int]) -> None:
        for _ in range(count):
            await asyncio.sleep(cluster.random.uniform(0.2, 0.8))
            await each_round(cluster, host, guardians)
            host, *guardians = *guardians, host

    return rounds(trace, all_rounds, seconds=1)


def loaded(seed: str, needs: dict[str, int], is_full: bool = False, **header: Any) -> Any:
    trace = busy(seed, 8, **header)
    long_work(trace, 8, keys=150)
    lingerers(trace if is_full else thinned(trace), 8)
    trace.header["needs"] = {"commits": 300, **needs}
    return named.with_standbys(with_a_slow_copyset(trace), *LISTS)


def with_a_large_service(trace: Any) -> Any:
    """It is large enough for its standbys to import ahead, and is rewritten every few seconds."""
    cells = [trace.fresh_cell([4], [0]) for _ in range(20)]
    for at, each in zip(trace.arrivals(5), itertools.cycle(cells)):
        trace.begin(at, [add(each, 1) | {"bytes": 150_000}], retries=1)
    return trace


async def fails_over(cluster: Any, service: Service, host: int) -> None:
    """Waits until a standby has taken over, and has had time to change what the host had."""
    successor = await named.owner(cluster, service, besides=host)
    what = f"whether {service['name']} fails over from {host} to a standby"
    cluster.expect(what, True, successor in service["hosts"])
    await asyncio.sleep(cluster.random.uniform(0, 1))


async def lose_the_owner(cluster: Any, *_: object) -> None:
    """The fault lasts until a standby serves."""
    service, host, _standbys = await named.pick(cluster)
    kind = cluster.random.choice(["kill", "kill_service", "pause", "cut", "wipe", "rollback"])

    async def takeover() -> None:
        if owners := cluster.machines[host].processes.get(OWNERS):
            owners.send_signal(signal.SIGCONT)  # Otherwise they could not keep their deadlines.
        await fails_over(cluster, service, host)

    if kind == "cut":
        await harms.cut_links(cluster, host, sorted(cluster.machines.keys() - {host}), takeover)
    else:
        if kind == "rollback":
            await cluster.back_up(host)
            await soon(cluster)
        await cluster.strike(kind, host, takeover, service["service"])
    await works_again(cluster, host)


async def lose_its_memory(cluster: Any, *_: object) -> None:
    """The owner stays dead and its guardians restart, so only birth hosts have its last commits."""
    draw, service = cluster.random, cluster.random.choice(cluster.header["named"])
    host = draw.choice([each for each in service["hosts"] if each >= 4])
    guardians = [each for each in await harms.members(cluster, host) if each != host]
    await named.move(cluster, service, host, seconds=10)
    await asyncio.sleep(draw.uniform(0.5, 1.5))
    stays_dead = draw.random() < 0.7  # Otherwise it races with its standbys.
    lasting = (lambda: fails_over(cluster, service, host)) if stays_dead else draw.uniform(0, 2)
    death = cluster.strike("kill_manager", host, lasting)
    await asyncio.gather(death, kill_daemons(cluster, draw.sample(guardians, draw.randint(2, 3))))
    await works_again(cluster, host)


async def spoil_a_move(cluster: Any, *_: object) -> None:
    """One standby claims the service, or all do at once. Then a host on its list fails."""
    draw, (service, host, standbys) = cluster.random, await named.pick(cluster)
    claimers = standbys[: draw.randint(1, 2)]
    moves = asyncio.gather(*(named.move(cluster, service, each) for each in claimers))
    for _round in range(draw.randint(1, 2)):
        await asyncio.sleep(draw.uniform(0.05, 0.7))
        kind = draw.choice(["kill", "kill_manager", "kill_service", "pause"])
        victim, lasting = draw.choice([host, *claimers]), draw.choice([0.02, 0.3, 2])
        await cluster.strike(kind, victim, lasting, service["service"])
    await moves
    await works_again(cluster, host)


async def forget_a_move(cluster: Any, *_: object) -> None:
    """A host on the list is reverted with its memory, to before a move or to the midst of it."""
    draw, (service, host, standbys) = cluster.random, await named.pick(cluster)
    route = [standbys[0], *draw.choice([[], [], [host], standbys[-1:]])]

    async def moves(after: float) -> None:
        await asyncio.sleep(after)
        for to in route:
            await named.move(cluster, service, to)

    moving = asyncio.ensure_future(moves(0.2))
    await asyncio.sleep(draw.choice([0, draw.uniform(0.2, 1)]))
    await revert(cluster, draw.choice([host, host, *standbys]), lambda: moving, outlasts=True)
    await moving


async def anything(cluster: Any, host: int, guardians: list[int]) -> None:
    kinds: list[storms.Round] = [lose_the_owner, lose_its_memory, spoil_a_move, forget_a_move]
    await cluster.random.choice([*kinds, storms.crash])(cluster, host, guardians)
