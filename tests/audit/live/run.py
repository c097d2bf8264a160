"""One live scenario, from an empty directory to its history."""

import asyncio
import shutil

from .cluster import Cluster
from .player import Player
from .scenarios import SCENARIOS


def play(binary, scenario, seed, directory):
    """The trace as far as it ran, and its history."""
    trace, script = SCENARIOS[scenario](f"{scenario} {seed}")
    trace.header["driver"] = "live"
    return asyncio.run(asyncio.wait_for(run(Cluster(binary, directory, trace), trace, script), 200))


async def run(cluster, trace, script):
    try:
        await cluster.found()
        player = Player(cluster, trace.lines())
        load = asyncio.create_task(player.load())
        await script(cluster)
        load.cancel()
        await cluster.settle()
        await player.finish()
        await cluster.inspect()
        return [trace.header, *player.plans], [trace.header, *player.history, *cluster.history]
    finally:
        await cluster.close()
        for bulk in ("*/log", "*/postgres", "postgres"):
            for path in cluster.root.glob(bulk):
                shutil.rmtree(path)
