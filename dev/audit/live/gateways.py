"""Each host has a gateway, which holds one of its stores. Some owners go through it too."""

import asyncio
import json
import sys
from pathlib import Path
from typing import Any

from record import MS
from traffic import add, sleep

from . import named, storms, takeovers
from .gateway_client import Gateway
from .hazards import IN_RUST, hazard
from .residents import Inhabited
from .reverts import busy, revert

GATEWAY = "gateway"
STORE = 2
# A gateway exits if its daemon is away at the start.
AFTER_THE_DAEMON = """
import os, socket, sys, time
while socket.socket(socket.AF_UNIX).connect_ex(sys.argv[1]):
    time.sleep(0.02)
os.execvp(sys.argv[2], sys.argv[2:])
"""


class WithGateway(Inhabited):
    def __init__(self, cluster: Any, host: int) -> None:
        super().__init__(cluster, host)
        self.parts.append(GATEWAY)
        self.door = str(self.directory / "gateway.http")
        self.gateway = Gateway(self.door)

    def command(self, part: str | int) -> Any:
        cluster, store = self.cluster, IN_RUST[STORE]["name"]
        if part == GATEWAY:
            options = ["--socket", self.socket, "--listen", self.door, "--store", store]
            gateway = self.preloaded([cluster.binary, GATEWAY, *options, "--idle-ms", 10_000])
            return [sys.executable, "-Sc", AFTER_THE_DAEMON, self.socket, *gateway]
        if part == STORE:
            python = [f"PYTHONPATH={Path(__file__).parents[1]}", sys.executable]
            words = [cluster.root, self.door, store, json.dumps(cluster.services)]
            return self.preloaded([*python, "-m", "live.gateway_cells", *words])
        return super().command(part)

    async def kill(self, parts: list[str | int] | None = None) -> None:
        """The gateway has the store's state, so it dies in the place of the handlers."""
        await super().kill([GATEWAY] if parts == [STORE] else parts)


def through_gateways(trace: Any, each_round: storms.Round, **needs: int) -> Any:
    for plan in trace.events:
        if not plan.keys() & {"timeout_ms", "end"} and trace.random.random() < 0.3:
            plan["by_gateway"] = True

    async def prepare(cluster: Any) -> None:
        cluster.new_machine = WithGateway

    trace.header["needs"] = {"commits": 300, **needs}
    trace, script = takeovers.repeated(takeovers.thinned(trace), each_round)
    script.prepare = prepare
    return trace, script


@hazard
def gateways_under_kills(seed: str) -> Any:
    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        await cluster.strike("kill_service", host, 0.05, STORE)
        kinds = [storms.crash, takeovers.lose_the_owner, takeovers.spoil_a_move]
        await cluster.random.choice(kinds)(cluster, host, guardians)

    return through_gateways(named.with_standbys(busy(seed, 4), (STORE, [0, 1, 2])), each_round)


@hazard
def gateways_beside_reverts(seed: str) -> Any:
    """The owners outlive it. Some begin before the snapshot, and work between it and the revert."""

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        for _ in range(20):
            naps = [sleep(trace.random.uniform(0, 1500 * MS)) for _ in range(2)]
            cluster.player.start_now(
                [naps[0], add(trace.fresh_cell(), 1), naps[1]], host, by_gateway=True
            )
        await asyncio.sleep(0.3)
        await revert(cluster, host, lambda: asyncio.sleep(0.5), outlasts=True)

    trace = busy(seed, 4)
    return through_gateways(trace, each_round, reverts=3)
