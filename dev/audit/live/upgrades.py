"""A rolling upgrade to a later build, with a step back, while services move and hosts fail."""

import os
from pathlib import Path
from typing import Any

from . import changes, named, storms
from .cluster import DAEMON
from .hazards import hazard
from .residents import Inhabited
from .reverts import busy, revert, rounds, works_again
from .takeovers import thinned


class Upgradable(Inhabited):
    release: Path | None = None

    def command(self, part: str | int) -> Any:
        words, first = super().command(part), self.cluster.tower_cells.with_name("amalgam")
        return [self.release or first if it == self.cluster.binary else it for it in words]


def upgrade_rolls_under_faults(seed: str) -> Any:
    later = Path(os.environ["AUDIT_LATER"]).resolve()

    async def install(cluster: Any, host: int, release: Path | None) -> None:
        cluster.machines[host].release = release
        await changes.restart(cluster, host)

    async def finalize(cluster: Any) -> int:
        words = "fleet", "--dir", cluster.root / "fleet", "--timeout", 30, "upgrade", "--finalize"
        return int((await cluster.amalgam(*words)).returncode)

    async def upgrade(cluster: Any, last: int, guardians: list[int]) -> None:
        cluster.binary = later
        for host in guardians:
            await install(cluster, host, later)
            await storms.crash(cluster, last, guardians)
        cluster.expect("the exit code of finalizing too early", 1, await finalize(cluster))
        await install(cluster, last, later)
        for host in guardians:
            await install(cluster, host, None)
        await cluster.strike("wipe", guardians[0], 0.05)
        await cluster.settle()
        await cluster.back_up(guardians[0])
        for host in guardians:
            await install(cluster, host, later)

        async def finalizes() -> None:
            cluster.expect("the exit code of finalizing", 0, await finalize(cluster))

        await revert(cluster, last, finalizes, outlasts=True)
        await cluster.strike("rollback", guardians[0], 0.05)
        await works_again(cluster, guardians[0])
        await cluster.strike("kill_manager", last, lambda: cannot_go_back(cluster.machines[last]))
        await storms.crash(cluster, last, guardians)

    async def cannot_go_back(machine: Upgradable) -> None:
        machine.release = None
        machine.start()
        code, machine.release = await machine.exit_code(20), later
        machine.cluster.expect("whether the previous release refuses to start", True, bool(code))
        if code is None:
            await machine.kill([DAEMON])

    async def prepare(cluster: Any) -> None:
        cluster.new_machine = Upgradable

    trace = named.with_standbys(thinned(busy(seed, 4)), (0, [0, 1, 2]), (1, [3, 2]))
    trace.header["needs"] = {"commits": 500, "moves": 3}
    trace, script = rounds(trace, upgrade, seconds=2)
    script.prepare = prepare
    return storms.beside((trace, script), named.Mover)


if "AUDIT_LATER" in os.environ:
    hazard(upgrade_rolls_under_faults)
