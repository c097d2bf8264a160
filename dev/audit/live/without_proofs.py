"""Fleets with `machines_are_never_rolled_back`, under every fault that this word leaves."""

import asyncio
from typing import Any

from . import (  # noqa: F401
    backups,
    failover,
    hazards,
    lost_memory,
    plans_and_snapshots,
    six_replicas,
    store_features,
)
from .scenarios import KILLS, SCENARIOS, hail, scenario

PLAYED_AGAIN = [
    "backups_under_kills",
    "failover_after_each_fault",
    "failover_amid_moves",
    "failover_of_a_service_just_named",
    "failover_with_lost_memory",
    "fleet_grows_and_shrinks",
    "harms_with_six_replicas",
    "memory_is_lost_again_in_recovery",
    "memory_is_lost_as_hosts_fall_idle",
    "memory_is_lost_beside_a_silent_birth_host",
    "memory_is_lost_while_guardians_move",
    "memory_is_lost_with_a_disk",
    "memory_is_lost_with_stores",
    "plans_and_snapshots_amid_moves",
    "plans_and_snapshots_in_python",
    "plans_and_snapshots_under_kills",
    "postgres_under_kills",
    "python_hears_late",
    "python_under_kills",
    "rights_under_kills",
    "store_under_kills",
]


def play_again(name: str) -> None:
    def make(seed: str) -> Any:
        trace, script = SCENARIOS[name](seed)
        trace.header["never_rolled_back"] = True
        return trace, script

    SCENARIOS[f"{name}_without_proofs"] = make


# Some of them need root.
for each in filter(SCENARIOS.__contains__, PLAYED_AGAIN):
    play_again(each)


@scenario
def switches_to_work_without_proofs(seed: str) -> Any:
    """The operator gives the word and takes it back, while hosts are killed and paused."""
    trace = hazards.loaded(seed, 6, replicas=6)

    async def script(cluster: Any) -> None:
        async with hail(cluster, KILLS, gap=1):
            for word in ["true", "false"] * 6:
                await cluster.fleet("set", f"machines_are_never_rolled_back={word}")
                await asyncio.sleep(cluster.random.uniform(0.2, 3))

    return trace, script
