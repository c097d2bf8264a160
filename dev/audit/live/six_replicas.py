"""Groups of six, which recover by counting five answers, and fleets that grow to them."""

import asyncio
from typing import Any

from record import SECOND
from traffic import add

from . import changes, gone_back, harms, storms
from .cluster import Machine
from .harms import cut_off, lose_power, members, supervised
from .hazards import harms_at_random, hazard, loaded
from .reverts import busy, kill_daemons, revert, rounds, soon, works_again
from .scenarios import (
    fleet_grows_and_shrinks,
    last_resort,
    machines_are_replaced,
    scenario,
    sleepers,
)

OLD_OR_EMPTY = [("old", "old"), ("old", "empty"), ("empty", "empty")]


async def commits_soon(cluster: Any, host: int) -> bool:
    give_up = cluster.now() + 15 * SECOND
    while cluster.now() < give_up:
        if await cluster.player.commits_now([add((host, 0, "own"), 1)], host, timeout_ms=1000):
            return True
        await asyncio.sleep(0.2)
    return False


def power_losses(seed: str, hosts: int, disks: list[tuple[str, str]], vouches: bool = True) -> Any:
    """Two replicas miss commits, and two forget them. One that has them is late, one stays down."""
    trace = loaded(seed, hosts, replicas=6)

    async def one_round(cluster: Any, kinds: tuple[str, ...]) -> None:
        group = trace.random.sample(await members(cluster, trace.random.randrange(hosts)), 6)
        behind, bad, (late, down) = group[:2], group[2:4], group[4:]
        outage = await lose_power(cluster, behind, reboots="cloned" not in kinds)
        copies = [await gone_back.snapshot(cluster, host) for host in bad]
        cluster.expect("whether four of six commit", True, await commits_soon(cluster, bad[0]))
        await asyncio.sleep(1)
        await outage.begin([host for host in trace.hosts if host not in behind])
        for host, kind, (disk, memory) in zip(bad, kinds, copies, strict=True):
            machine = cluster.machines[host]
            harms.wipe(machine) if kind == "empty" else harms.restore(machine, disk)
            if kind == "cloned":  # It has its old marker too, and so takes itself for up to date.
                machine.memory.boot = memory
        up = [host for host in trace.hosts if host != down]
        outage.start(host for host in up if host != late)
        await asyncio.sleep(5)
        outage.start([late])
        if vouches and kinds == ("empty", "empty"):
            await asyncio.sleep(5)
            is_said = "fleet vouch" in (await cluster.order("show")).stdout
            cluster.expect("whether the group asks for the operator's word", True, is_said)
            await cluster.order("vouch", "--no-disk-was-restored")
        works = await asyncio.gather(*(commits_soon(cluster, host) for host in up))
        closed = [host for host, does in zip(up, works, strict=True) if not does]
        cluster.expect(f"which hosts stay closed beside {kinds} disks in {group}", [], closed)
        await outage.end()

    async def script(cluster: Any) -> None:
        async with supervised(cluster):
            for kinds in disks:
                await asyncio.sleep(3)
                await one_round(cluster, kinds)

    return trace, script


@hazard
def six_lose_power_and_two_disks(seed: str) -> Any:
    return power_losses(seed, 6, OLD_OR_EMPTY)


@hazard
def six_lose_power_in_two_copysets(seed: str) -> Any:
    return power_losses(seed, 12, OLD_OR_EMPTY)


@hazard
def six_lose_two_disks_with_no_operator(seed: str) -> Any:
    """The first round needs no operator, and gives the run its commits."""
    return power_losses(seed, 6, [("old", "empty"), ("empty", "empty")], vouches=False)


@hazard
def six_bear_a_clone_beside_a_bad_disk(seed: str) -> Any:
    """Four replicas lose a commit to this."""
    return power_losses(seed, 6, [("cloned", "empty"), ("cloned", "old")] * 2)


@hazard
def six_are_harmed_at_random(seed: str) -> Any:
    return harms_at_random(seed, 8, replicas=6)


def with_a_slow_six(seed: str) -> Any:
    """As `with_a_slow_copyset`, for two copysets of six."""
    trace = busy(seed, 12, replicas=6, slow_hosts=list(range(6, 12)))
    for plan in trace.events:
        if trace.random.random() < 0.9:
            plan["from"] %= 6
    return trace


@hazard
def reverts_among_six(seed: str) -> Any:
    return rounds(with_a_slow_six(seed), storms.go_back)


@hazard
def reverts_among_six_beside_a_bad_disk(seed: str) -> Any:
    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        kind = cluster.random.choice(["wipe", "rollback"])
        await cluster.back_up(guardians[1])
        lagging = asyncio.ensure_future(harms.cut_links(cluster, host, guardians[:1], 0.3))
        await revert(cluster, host, lambda: cluster.strike(kind, guardians[1], 0), is_late=True)
        await lagging

    return rounds(busy(seed, 6, replicas=6), each_round)


@hazard
def memory_is_lost_among_six(seed: str) -> Any:
    """Two guardians lag. Of the four that have the replies, some die and the others pause."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        draw = cluster.random
        lagging = asyncio.ensure_future(harms.cut_links(cluster, host, guardians[3:], 0.3))
        await asyncio.sleep(0.25)
        dead = draw.randint(0, 3)
        pauses = (cluster.strike("pause", each, draw.random()) for each in guardians[dead:3])
        await asyncio.gather(kill_daemons(cluster, [host, *guardians[:dead]]), *pauses, lagging)
        await works_again(cluster, host)

    trace = with_a_slow_six(seed)
    trace.header["needs"] = {"commits": 1000, "commits just before a crash": 10}
    return rounds(trace, each_round)


@hazard
def six_meet_old_copies(seed: str) -> Any:
    """Hosts are replaced in their sleep, and wake with owners of their own."""
    trace = loaded(seed, 6, replicas=6, fleet_changes=True)
    replaced = trace.random.sample(trace.hosts, 2)
    for host in replaced:
        sleepers(trace, host)

    async def script(cluster: Any) -> None:
        for host, in_secret in zip(replaced * 2, (True, True, True, False), strict=True):
            await asyncio.sleep(3)
            await changes.replace(cluster, host, only_paused=True, in_secret=in_secret)

    return trace, script


@hazard
def six_with_an_old_majority(seed: str) -> Any:
    """An old copy, two old directories and a guardian that missed its successor's work make four.

    That guardian has heard of the replacement, since the command refuses otherwise.
    """
    trace = loaded(seed, 6, replicas=6, fleet_changes=True)

    async def script(cluster: Any) -> None:
        async with supervised(cluster):
            ward, asleep, *others = await members(cluster, 0)
            await asyncio.sleep(4)
            async with cut_off(cluster, [ward]):
                death = cluster.note("kill", ward, only_paused=True)
                copies = {host: await harms.back_up_all(cluster, host) for host in others[:2]}
                await asyncio.sleep(2)
                await cluster.fleet("replace", ward, "--address", changes.new_address(cluster))
                outage = await lose_power(cluster, [asleep], reboots=False)
                cluster.old_copies[ward] = cluster.machines[ward]
                cluster.machines[ward] = Machine(cluster, ward)
                cluster.machines[ward].start()
                await asyncio.sleep(6)
                await outage.begin([ward, *others])
                for host, copy in copies.items():
                    harms.restore(cluster.machines[host], copy)
            outage.start([asleep, *copies])
            await asyncio.sleep(6)
            await cluster.old_copies.pop(ward).kill()
            await outage.end()
            cluster.end(death)
            await asyncio.sleep(4)

    return trace, script


@scenario
def last_resort_among_six(seed: str) -> Any:
    return last_resort(seed, 12, replicas=6)


@scenario
def machines_are_replaced_among_six(seed: str) -> Any:
    return machines_are_replaced(seed, 8, replicas=6)


@scenario
def fleet_grows_and_shrinks_among_six(seed: str) -> Any:
    return fleet_grows_and_shrinks(seed, 8, replicas=6)


class Growth:
    """An operator runs `fleet grow` until it succeeds."""

    def __init__(self, cluster: Any) -> None:
        self.cluster = cluster

    async def run(self, is_over: asyncio.Event) -> None:
        await asyncio.sleep(3)
        while not is_over.is_set() and (await self.cluster.order("grow")).returncode:
            await soon(self.cluster)
        await is_over.wait()
        groups = (await self.cluster.fleet("grow"))["groups"]
        sizes = sorted({len(group["members"]) for group in groups})
        self.cluster.expect("the sizes of the groups after the growth", [6], sizes)


@hazard
def growth_under_kills(seed: str) -> Any:
    trace = busy(seed, 12, fleet_changes=True, slow_hosts=list(range(4, 12)))
    trace.header["needs"] = {"commits": 1000}
    return storms.beside(rounds(trace, storms.crash, seconds=30), Growth)


@hazard
def growth_beside_reverts(seed: str) -> Any:
    return storms.beside(rounds(busy(seed, 8, fleet_changes=True), storms.go_back, 30), Growth)
