"""Plans, early locks, remote owners, snapshots and lists of callers, under faults."""

import asyncio
import os
from pathlib import Path
from typing import Any

import ways
from record import every_step
from traffic import SERVICES, Trace, bank, strangers, trees

from . import changes, named, storms
from .cluster import DAEMON
from .hazards import IN_RUST, hazard
from .residents import Inhabited
from .reverts import busy, rounds, works_again
from .scenarios import KILLS, LONG_ENOUGH, SLOW_COMMITS, scenario
from .scenarios import storms as kills_and_bad_disks
from .takeovers import thinned

EARLY = ways.with_early_locks(IN_RUST)
NEEDS = {"plans": 300, "remote owners": 200, "snapshots": 50, "overtaken snapshots": 10}


def in_every_way(trace: Any, hot_rate: int = 60, **needs: int) -> Any:
    bank(trace, 30, banks=4)
    ways.as_snapshots(trace, 0.7)
    ways.as_plans(trace, 0.6)
    ways.born_elsewhere(trace, 0.3)
    ways.hot_plans(trace, hot_rate, keys=2, born_there=0.8)
    trace.header["needs"] = NEEDS | needs
    return trace


@hazard
def plans_and_snapshots_under_kills(seed: str) -> Any:
    return rounds(in_every_way(thinned(busy(seed, 6, EARLY, replicas=6))), storms.crash)


@hazard
def plans_and_snapshots_beside_reverts(seed: str) -> Any:
    return rounds(in_every_way(thinned(busy(seed, 8, EARLY)), reverts=5), storms.go_back)


@hazard
def plans_and_snapshots_amid_moves(seed: str) -> Any:
    trace = named.with_standbys(thinned(busy(seed, 4, EARLY)), (0, [0, 1, 2]), (1, [3, 2]))
    return storms.beside(rounds(in_every_way(trace, moves=5), storms.crash), named.Mover)


@scenario
def plans_and_snapshots_in_python(seed: str) -> Any:
    services = ways.with_early_locks(SERVICES)
    trace: Any = Trace(seed, 4, LONG_ENOUGH, services=services, settings=SLOW_COMMITS)
    trees(trace, 15, keys=400)
    strangers(trace, 15)
    return in_every_way(trace, hot_rate=40), kills_and_bad_disks(KILLS)


@scenario
def rights_under_kills(seed: str) -> Any:
    """Other hosts may only read the second service, and may not call the third."""
    services = [EARLY[0], EARLY[1] | {"others": "read"}, EARLY[2] | {"others": "none"}]
    lists = '[access.calls]\ncargo = { readers = ["root", "*"] }\nnames = {}\n'
    trace: Any = Trace(seed, 4, LONG_ENOUGH, services=services, settings=lists)
    trees(trace, 80, keys=2000)
    strangers(trace, 80)
    for line in trace.events[::2]:  # Half of the owners are beside their first server.
        line["from"] = next(step["host"] for step in every_step(line["steps"]) if "key" in step)
    ways.as_snapshots(trace, 0.3)
    ways.as_plans(trace, 0.5)
    ways.born_elsewhere(trace, 0.5)
    trace.header["needs"] = {"refused callers": 300, "plans": 100, "remote owners": 100}
    return trace, kills_and_bad_disks(KILLS)


def earlier() -> Path:
    return Path(os.environ["AUDIT_EARLIER"]).resolve()


class Mixed(Inhabited):
    """Its daemon and its services are each of either release."""

    daemon: Path | None = None
    cells: Path | None = None

    def command(self, part: str | int) -> Any:
        cluster = self.cluster
        programs = {
            cluster.binary: self.daemon or earlier(),
            cluster.tower_cells: self.cells or earlier().with_name(cluster.tower_cells.name),
        }
        return [programs.get(it, it) for it in super().command(part)]


def upgrade_beside_plans_and_snapshots(seed: str) -> Any:
    """Host by host. Until it is finalized, what is new works, or says why not."""
    binaries: list[Path] = []

    async def prepare(cluster: Any) -> None:
        binaries.append(cluster.binary)
        cluster.new_machine, cluster.binary = Mixed, earlier()

    async def install(cluster: Any, host: int, part: str) -> None:
        machine = cluster.machines[host]
        if part == DAEMON:
            machine.daemon = cluster.binary
            await changes.restart(cluster, host)
        else:
            machine.cells = cluster.tower_cells
            for service in range(len(cluster.services)):
                await cluster.strike("kill_service", host, 0.01, service)
        await works_again(cluster, host)

    async def upgrade(cluster: Any, first: int, guardians: list[int]) -> None:
        await asyncio.sleep(3)
        cluster.binary = binaries[0]
        steps = [(host, part) for host in cluster.machines for part in (DAEMON, "services")]
        cluster.random.shuffle(steps)
        for host, part in steps:
            await install(cluster, host, part)
            struck = cluster.random.choice(list(cluster.machines))
            await storms.crash(cluster, struck, [it for it in cluster.machines if it != struck])
        await cluster.fleet("upgrade", "--finalize")
        cluster.header["upgraded_us"] = cluster.now()
        for _ in range(4):
            await asyncio.sleep(2)
            await storms.crash(cluster, first, guardians)

    trace = in_every_way(thinned(busy(seed, 4, EARLY)), hot_rate=30)
    trace.header["upgraded_us"] = trace.length
    trace, script = rounds(trace, upgrade, seconds=2)
    script.prepare = prepare
    return trace, script


if "AUDIT_EARLIER" in os.environ:
    hazard(upgrade_beside_plans_and_snapshots)
