"""Commands that take part in transactions: the PostgreSQL proxy, and an operator's abort."""

import asyncio
import sys
from pathlib import Path
from typing import Any

from record import committed, name
from traffic import Trace

from . import storms
from .cluster import Machine
from .hazards import IN_RUST, hazard
from .scenarios import KILLS, LONG_ENOUGH, SLOW_COMMITS, SQL, mixed_load, without_calls_from_sql
from .scenarios import storms as kills_and_bad_disks

PROXY = "proxy"


class Proxied(Machine):
    def __init__(self, cluster: Any, host: int) -> None:
        super().__init__(cluster, host)
        self.parts.append(PROXY)

    def command(self, part: str | int) -> Any:
        if part == PROXY:
            assert self.postgres
            words = [self.cluster.binary, "postgres", "books", self.postgres.service_address]
            places = ["--socket", self.socket, "--listen", self.directory]
            return [*words, *places, "--adopted-by", f"books@{self.host}", "--connections", 150]
        if part == SQL:
            script = Path(__file__).with_name("proxied_cells.py")
            database = f"host={self.directory} port=6432 user=service dbname=postgres"
            return [sys.executable, script, self.socket, IN_RUST[SQL]["name"], database]
        return super().command(part)


class ProxyKiller:
    def __init__(self, cluster: Any) -> None:
        self.cluster = cluster

    async def run(self, is_over: asyncio.Event) -> None:
        cluster, draw = self.cluster, self.cluster.random
        while not is_over.is_set():
            await cluster.strike("kill_service", draw.choice(list(cluster.machines)), 0.05, PROXY)
            await asyncio.sleep(draw.uniform(1, 4))
        for line in cluster.history:
            if line.get("service") == PROXY:
                line["service"] = SQL  # To the rules, the proxy is a part of that service.


@hazard
def proxy_under_kills(seed: str) -> Any:
    services = [{**each, "sql": True} if at == SQL else each for at, each in enumerate(IN_RUST)]
    trace = Trace(seed, 4, LONG_ENOUGH, services=services, proxies=1, settings=SLOW_COMMITS)
    trace.header["needs"] = {"commits": 300}
    mixed_load(trace, 80)
    without_calls_from_sql(trace)

    async def prepare(cluster: Any) -> None:
        cluster.new_machine = Proxied

    script = kills_and_bad_disks([*KILLS, "kill_postgres", "kill_postgres"])
    script.prepare = prepare
    return storms.beside((trace, script), ProxyKiller)


class Aborter:
    """Runs `amalgam abort` on a transaction that has just begun, again and again."""

    def __init__(self, cluster: Any) -> None:
        self.cluster = cluster

    async def run(self, is_over: asyncio.Event) -> None:
        cluster, targets = self.cluster, []
        while not is_over.is_set():
            await asyncio.sleep(0.005)
            if fresh := [each for each in cluster.player.history[-3:] if "txn" in each]:
                attempt = fresh[-1]
                attempt["operator_aborts"] = True
                socket = cluster.socket(cluster.random.choice(list(cluster.machines)))
                done = await cluster.amalgam("abort", attempt["txn"], "--socket", socket)
                targets.append((attempt, done.returncode))
        writers = [it for it in targets if any(op["op"] == "add" for op in it[0]["ops"])]
        wrong = [name(attempt) for attempt, code in writers if code == 0 and committed(attempt)]
        cluster.expect("the commits that the command said it had aborted", [], wrong)
        ends = {attempt.get("reason", attempt["outcome"]) for attempt, _ in writers}
        cluster.expect("whether it both won and lost races", True, {"vetoed", "committed"} <= ends)


@hazard
def aborts_race_with_commits(seed: str) -> Any:
    trace = Trace(seed, 6, LONG_ENOUGH, services=IN_RUST, replicas=6, settings=SLOW_COMMITS)
    trace.header["needs"] = {"commits": 500}
    mixed_load(trace, 110)
    return storms.beside((trace, kills_and_bad_disks(KILLS)), Aborter, Aborter)
