"""Services fail over, move and move back, while hosts fail in every way."""

import asyncio
from typing import Any

from record import SECOND
from traffic import sleep

from . import changes, harms, named, storms
from .backups import backed_up
from .cluster import DAEMON
from .counters import with_a_shop
from .hazards import hazard
from .named import Lister, Mover, Service
from .reverts import busy, kill_daemons, revert, works_again
from .scenarios import calls, calls_of
from .store_features import features
from .takeovers import (
    LISTS,
    SMALL_FILES,
    anything,
    fails_over,
    forget_a_move,
    lingerer,
    lingerers,
    loaded,
    lose_its_memory,
    lose_the_owner,
    repeated,
    spoil_a_move,
    thinned,
    with_a_large_service,
)


@hazard
def failover_after_each_fault(seed: str) -> Any:
    return repeated(loaded(seed, {"failovers": 3}), lose_the_owner)


@hazard
def failover_there_and_back(seed: str) -> Any:
    """The new owner fails before the former one's process is back, so that still has its copy."""

    async def each_round(cluster: Any, *_: object) -> None:
        service, host, [other] = await named.pick(cluster)
        kind = cluster.random.choice(["kill", "wipe", "kill_service"])
        is_over = asyncio.Event()
        absence = asyncio.ensure_future(cluster.strike("kill_service", host, is_over.wait, 0))
        await fails_over(cluster, service, host)
        is_over.set()
        await cluster.strike(kind, other, lambda: fails_over(cluster, service, other), 0)
        await absence
        await works_again(cluster, other)

    trace = loaded(seed, {"failovers": 8})
    return repeated(named.with_standbys(trace, (0, [4, 0])), each_round, 4)


@hazard
def failover_with_lost_memory(seed: str) -> Any:
    return repeated(loaded(seed, {"failovers": 1}), lose_its_memory)


@hazard
def failover_with_counters(seed: str) -> Any:
    return with_a_shop(*repeated(loaded(seed, {}), lose_its_memory, 12))


@hazard
def failover_amid_moves(seed: str) -> Any:
    return repeated(loaded(seed, {"moves": 3}), spoil_a_move)


@hazard
def failover_with_the_full_load(seed: str) -> Any:
    return repeated(loaded(seed, {"failovers": 3}, is_full=True), lose_the_owner)


@hazard
def failover_with_moves_under_the_full_load(seed: str) -> Any:
    return repeated(loaded(seed, {"moves": 3}, is_full=True), spoil_a_move)


@hazard
def failover_beside_reverts(seed: str) -> Any:
    return repeated(loaded(seed, {"moves": 3, "reverts": 3}), forget_a_move)


@hazard
def failover_while_lists_change(seed: str) -> Any:
    return storms.beside(repeated(loaded(seed, {"moves": 10}), storms.crash), Mover, Lister)


@hazard
def failover_in_plain_two_phase_commit(seed: str) -> Any:
    return repeated(loaded(seed, {}, settings="coordinator_log = false\n"), anything)


@hazard
def failover_to_standbys_that_follow(seed: str) -> Any:
    trace = with_a_large_service(loaded(seed, {}, settings=SMALL_FILES))
    return repeated(named.with_standbys(trace, (0, [4, 0, 5, 1])), anything)


@hazard
def failover_with_six_replicas(seed: str) -> Any:
    """The owner and a standby die together, and the last standby takes over from both."""

    async def each_round(cluster: Any, *_: object) -> None:
        service, host, (victim, _last) = await named.pick(cluster)
        moving = asyncio.ensure_future(named.move(cluster, service, victim))
        await asyncio.sleep(cluster.random.uniform(0.05, 0.7))
        outage = await harms.lose_power(cluster, [host, victim])
        await fails_over(cluster, service, host)
        await asyncio.gather(outage.end(), moving)

    trace = with_a_large_service(loaded(seed, {"failovers": 6}, replicas=6))
    return repeated(
        named.with_standbys(trace, *(it for it in LISTS if len(it[1]) == 3)), each_round
    )


@hazard
def failover_in_power_losses(seed: str) -> Any:
    """A copyset, or the whole fleet, loses power while every service is moving."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        draw, mover = cluster.random, Mover(cluster)
        moves = asyncio.gather(*map(mover.change, cluster.header["named"]))
        await asyncio.sleep(draw.uniform(0.1, 1))
        hosts = draw.choice([[0, 1, 2, 3], [host, *guardians], list(cluster.machines)])
        await asyncio.gather((await harms.lose_power(cluster, hosts)).end(), moves)
        await works_again(cluster, host)

    return repeated(with_a_large_service(loaded(seed, {})), each_round)


@hazard
def failover_from_an_idle_host(seed: str) -> Any:
    """Its log has no gap, so its standby fences only the births of the transactions in that log."""

    async def each_round(cluster: Any, *_: object) -> None:
        draw, (service, host, _standbys) = cluster.random, await named.pick(cluster)
        births, pause = sorted(cluster.machines.keys() - {host}), draw.choice([0.3, 3, 3])
        naps = (pause + draw.uniform(0, 5) for _ in range(40))
        pairs = [lingerer(trace, service["service"], [host], each) for each in naps]
        for holder, _writer in pairs:
            cluster.player.start_now(holder, draw.choice(births))
        await asyncio.sleep(pause)
        if pause < 1:  # An orderly stop leaves no gap either.
            async with cluster.busy[host]:
                stop = cluster.note("kill_manager", host)
                cluster.machines[host].processes[DAEMON].terminate()
                await cluster.machines[host].exit_code(20)
                cluster.end(stop)

        async def takeover() -> None:
            for _holder, writer in pairs:
                cluster.player.start_now(writer, draw.choice(births), retries=12)
            await fails_over(cluster, service, host)

        if pause < 1 or draw.random() < 0.5:
            await cluster.strike("kill", host, takeover)
        else:
            await harms.cut_links(cluster, host, births, takeover)
        await works_again(cluster, host)
        await cluster.player.quiet()

    trace = loaded(seed, {"commits": 100, "lost locks": 10}, settings="trust_idle_s = 1\n")
    trace.events, trace.resident_plans = [], [{"steps": [sleep(SECOND)], "timeout_ms": 3000}]
    return repeated(trace, each_round)


@hazard
def failover_of_a_service_just_named(seed: str) -> Any:
    """A running server is named and moved. Its host fails meanwhile, or forgets all of that."""

    async def name_and_move(cluster: Any, service: Service) -> None:
        for _ in range(10):
            done = await named.enlist(cluster, service, service["hosts"])
            if not done.returncode and await named.move(cluster, service, service["hosts"][1]):
                return await asyncio.sleep(cluster.random.choice([0, 1]))
            await asyncio.sleep(1)
        raise RuntimeError(f"{service} cannot be named and moved: {done.stderr}")

    async def each_round(cluster: Any, *_: object) -> None:
        draw, service = cluster.random, unnamed.pop()
        host, kind = service["hosts"][0], len(unnamed) % 3
        if kind == 0 and not trace.header.get("never_rolled_back"):
            await revert(cluster, host, lambda: name_and_move(cluster, service), outlasts=True)
        elif kind == 1:
            copy = await harms.back_up_all(cluster, host)
            await name_and_move(cluster, service)
            outage = await harms.lose_power(cluster, [host])
            harms.restore(cluster.machines[host], copy)
            await outage.end()
        else:
            naming = asyncio.ensure_future(name_and_move(cluster, service))
            await asyncio.sleep(draw.uniform(0.05, 0.6))
            await kill_daemons(cluster, [4, 5, 6, 7])
            await naming
        await name_and_move(cluster, service)
        await works_again(cluster, host)

    lists = ((service, [host + 4, host]) for service in (1, 2) for host in range(4))
    trace = named.with_standbys(loaded(seed, {"moves": 8}), *lists)
    unnamed = list(trace.header["named"])
    for each in unnamed:
        each["is_late"] = True
    for step in [*calls(trace), *(it for plan in trace.resident_plans for it in calls_of(plan))]:
        if step["service"] and step["host"] < 4:  # A standby must have no data of its own.
            step["host"] += 4
    return repeated(trace, each_round, len(unnamed))


@hazard
def failover_while_guardians_move(seed: str) -> Any:
    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        await asyncio.gather(changes.move(cluster), spoil_a_move(cluster))
        await lose_its_memory(cluster)

    return repeated(with_a_large_service(loaded(seed, {}, fleet_changes=True)), each_round, 4)


@hazard
def failover_after_the_last_resort(seed: str) -> Any:
    async def script(cluster: Any) -> None:
        service = cluster.header["named"][0]
        for with_ward, to in ((True, 0), (False, 5)):
            await asyncio.sleep(5)
            cluster.resting = True  # The last resort may lose the latest commits.
            await cluster.player.quiet()
            await changes.last_resort(cluster, await named.owner(cluster, service), with_ward)
            await named.move(cluster, service, to, seconds=30)

    return with_a_large_service(loaded(seed, {"moves": 2}, fleet_changes=True)), script


@hazard
def failover_of_events_and_orders(seed: str) -> Any:
    trace, script = features(seed, anything, 8, slow_hosts=[4, 5, 6, 7])
    lists = (0, [4, 0]), (1, [5, 1, 2, 6]), (2, [7, 3, 6, 0]), (2, [4, 1, 2, 5])
    return storms.beside((named.with_standbys(thinned(trace), *lists), script), Mover)


@hazard
def failover_beside_old_copies(seed: str) -> Any:
    """The owner is replaced in its sleep, and wakes up beside its successor and the new owner."""
    trace = named.with_standbys(busy(seed, 8, fleet_changes=True), *LISTS)
    trace.header["needs"] = {"commits": 100}
    lingerers(thinned(trace), 8)

    async def script(cluster: Any) -> None:
        for in_secret in (True, False, True):
            await asyncio.sleep(2)
            service, host, _ = await named.pick(cluster)
            await changes.replace(cluster, host, only_paused=True, in_secret=in_secret)
            await named.move(cluster, service, host)

    return trace, script


@hazard
def failover_from_removed_hosts(seed: str) -> Any:
    trace = named.with_standbys(busy(seed, 8, fleet_changes=True), *LISTS)
    trace.header["needs"] = {"commits": 100}
    lingerers(thinned(trace), 8)

    async def script(cluster: Any) -> None:
        await asyncio.sleep(3)
        await changes.remove(cluster, 4)
        await asyncio.sleep(2)
        await changes.remove_dead(cluster, 7)
        await cluster.settle()
        await (await harms.lose_power(cluster, list(cluster.machines))).end()
        await asyncio.sleep(2)

    return storms.beside((trace, script), Mover)


@hazard
def backups_of_services_that_move(seed: str) -> Any:
    trace = with_a_large_service(loaded(seed, {}))
    return storms.beside(backed_up(trace, anything, commits=300, moves=10), Mover)
