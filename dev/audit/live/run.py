"""One live scenario, from an empty directory to its history."""

import asyncio
import gc
import os
import shutil

from . import alerts, bad_moments, by_the_book, counters, gone_back, hazards, isolation, lost_memory, odd_requests, own_servers, packaging, reverts  # noqa: F401 (they add their scenarios)
from . import backups, commands, failover, gateways, roll_calls, six_replicas, store_features, upgrades, without_proofs  # noqa: F401
from .cluster import Cluster
from .player import Player
from .scenarios import SCENARIOS


def play(binary, scenario, seed, directory):
    """The trace as far as it ran, and its history."""
    gc.collect()  # What an earlier scenario has left.
    trace, script = SCENARIOS[scenario](f"{scenario} {seed}")
    trace.header["settings"] = os.environ.get("AUDIT_SETTING", "") + trace.header.get("settings", "")
    trace.header["driver"] = "live"
    gc.set_threshold(700, 10, 10**9)  # A full collection would stop every owner and the recorder for a second.
    with isolation.own_namespaces(directory):
        return asyncio.run(asyncio.wait_for(run(Cluster(binary, directory, trace), trace, script), 300))


async def run(cluster, trace, script):
    try:
        if prepare := getattr(script, "prepare", None):
            await prepare(cluster)
        await cluster.found()
        player = cluster.player = Player(cluster, trace.lines())
        load = asyncio.create_task(player.load())
        try:
            await script(cluster)
            load.cancel()
            await cluster.settle()
            await player.finish()
            await cluster.inspect()
        except RuntimeError as error:  # What was said until then is still judged.
            load.cancel()
            await player.quiet()
            trace.header["gave_up"] = str(error)
        if add_to_history := getattr(script, "add_to_history", None):
            add_to_history(cluster, player)
        player.name_cycles()
        return [trace.header, *player.plans], [trace.header, *player.history, *cluster.history, *cluster.shown_to_handlers(player.history)]
    finally:
        isolation.unmount_disks()
        await cluster.close()
        for bulk in ("*/log", "*/postgres", "postgres", "*/backup-*"):
            for path in cluster.root.glob(bulk):
                shutil.rmtree(path)
