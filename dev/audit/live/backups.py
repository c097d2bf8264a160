"""Cuts are taken all the time while hosts fail. Then some are restored, and every cell is read."""

import asyncio
import contextlib
import json
import shutil
import subprocess
from datetime import datetime
from typing import Any

from record import SECOND, cell, committed, told
from traffic import Trace, at_once, read

import amalgam

from . import changes, storms
from .cluster import Cluster
from .hazards import hazard
from .reverts import busy, rounds, with_a_slow_copyset
from .steps import Steps
from .store_features import with_layouts

Line = dict[str, Any]
RESTORES = 12
READS_AT_ONCE = 100


async def read_cells(cluster: Any, services: list[Line], cells: list[Any]) -> list[Any]:
    link, sights = amalgam.AsyncHost(cluster.socket(0)), list[Any]()

    async def next_page(tx: amalgam.AsyncTransaction) -> Any:
        reads = at_once(map(read, cells[len(sights) :][:READS_AT_ONCE]))
        return await Steps(cluster.root, services, tx, None).step(reads)

    try:
        while len(sights) < len(cells):
            sights += await link.transact(next_page)
    except amalgam.Error as error:
        raise RuntimeError(f"what was restored cannot be read: {error!r}") from error
    finally:
        await link.close()
    return list(zip(cells, sights, strict=True))


class Backups:
    def __init__(self, cluster: Any) -> None:
        self.cluster, self.vault = cluster, cluster.root / "vault"
        self.cuts: list[Line] = []
        self.named: list[Line] = cluster.header.get("named", [])

    async def take_cuts(self) -> None:
        """Until it is cancelled, which kills the command."""
        cluster = self.cluster
        words = ["--dir", cluster.root / "fleet", "--to", self.vault, "--every", "50ms", "--json"]
        with (cluster.root / "backup.txt").open("a") as log:
            command = await asyncio.create_subprocess_exec(
                cluster.binary, "backup", *words, stdout=subprocess.PIPE, stderr=log
            )
        try:
            assert command.stdout
            async for text in command.stdout:
                cut = json.loads(text)
                since = datetime.fromisoformat(cut["time"]).timestamp() - cluster.epoch_by_calendar
                self.cuts.append(cut | {"time_us": int(since * SECOND), "end_us": cluster.now()})
            cluster.expect("the exit code of an endless backup", None, await command.wait())
            await asyncio.sleep(1)
        finally:
            with contextlib.suppress(ProcessLookupError):
                command.kill()
            await command.wait()

    def riskiest(self) -> list[Line]:
        """The last cut, some in which guardians stood in, and those nearest to a fault."""
        faults = [line for line in self.cluster.history if line.get("fault", "pause") != "pause"]

        def distance(cut: Line) -> float:
            middle = (cut["time_us"] + cut["end_us"]) / 2
            return float(min(abs(fault["at_us"] - middle) for fault in faults))

        stood_in = [cut for cut in self.cuts if cut["absent_hosts"]]
        self.cluster.random.shuffle(stood_in)
        ranked = [*self.cuts[-1:], *stood_in[: RESTORES // 3], *sorted(self.cuts, key=distance)]
        return list({cut["cut"]: cut for cut in ranked}.values())[:RESTORES]

    async def succeeds(self, *words: object) -> None:
        if (done := await self.cluster.amalgam(*words)).returncode:
            raise RuntimeError(f"{words} failed: {done.stdout[-300:]} {done.stderr[-600:]}")

    async def restore_cluster(self, cut: Line, cells: list[Any]) -> None:
        old, name = self.cluster, f"r{cut['cut']}"
        for directory in (old.root / name, old.root / "memory" / name):
            directory.mkdir()
        (old.root / name / "memory").symlink_to(old.root / "memory" / name)
        trace = Trace(name, len(old.machines), 0, services=old.services)
        new = Cluster(old.binary, old.root / name, trace)
        await self.succeeds("restore", self.vault, "--at", cut["cut"], "--dir", new.root / "fleet")
        try:
            await asyncio.gather(*map(new.boot, trace.hosts))
            await new.await_services(sum(len(each["hosts"]) - 1 for each in self.named))
            old.history.append(cut | {"restored": await read_cells(new, new.services, cells)})
        finally:
            await new.close()
            for log in new.root.glob("*/log"):
                shutil.rmtree(log)

    async def restore_service(self, cut: Line, cells: list[Any]) -> None:
        cluster, name = self.cluster, f"old{cut['cut']}"
        host = cluster.random.choice(cut["absent_hosts"] or list(cluster.machines))
        earlier = (a for a in cluster.player.history if committed(a) and told(a) < cut["time_us"])
        if not any(
            op["op"] == "add" and cell(op)[:2] == (host, 0) for a in earlier for op in a["ops"]
        ):
            return  # A cut need not know a service that had no records yet.
        source = "restore", self.vault, "--at", cut["cut"], "--dir", cluster.root / "fleet"
        names = [it["name"] for it in self.named if it["service"] == 0 and host in it["hosts"]]
        which = [*names, "--onto"] if names else ["accounts", "--host"]
        await self.succeeds(*source, "--service", *which, host, "--as", name)
        services = [cluster.services[0] | {"name": name}]
        words = cluster.root, str(host), "0", cluster.socket(host), json.dumps(services)
        service = await asyncio.create_subprocess_exec(
            cluster.tower_cells, *words, stdout=subprocess.DEVNULL
        )
        try:
            await asyncio.sleep(0.5)
            own = [each for each in cells if each[:2] == (host, 0)]
            restored = await read_cells(cluster, services, own)
            cluster.history.append(cut | {"restored": restored, "as": name})
        finally:
            service.kill()
            await service.wait()

    async def run(self, is_over: asyncio.Event) -> None:
        while not is_over.is_set():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.take_cuts(), self.cluster.random.uniform(1, 10))
        await self.succeeds("backup", "verify", self.vault)
        ops = (op for line in self.cluster.player.history for op in line["ops"])
        cells = sorted({cell(op) for op in ops if op["op"] == "add"})
        for cut in self.riskiest():
            await asyncio.gather(self.restore_cluster(cut, cells), self.restore_service(cut, cells))


def backed_up(trace: Any, each_round: storms.Round, **needs: int) -> Any:
    restores = {"restores": RESTORES, "restores of one service": RESTORES // 2}
    trace.header["needs"] = {"commits": 1000, **restores, **needs}
    return storms.beside(rounds(trace, each_round, seconds=30), Backups)


@hazard
def backups_under_kills(seed: str) -> Any:
    return backed_up(with_a_slow_copyset(busy(seed, 8)), storms.crash)


@hazard
def backups_beside_reverts(seed: str) -> Any:
    return backed_up(with_a_slow_copyset(busy(seed, 8)), storms.go_back, reverts=5)


@hazard
def backups_of_large_values(seed: str) -> Any:
    return backed_up(with_layouts(seed, 6, replicas=6), storms.crash)


@hazard
def backups_while_guardians_move(seed: str) -> Any:
    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        await changes.move(cluster)
        await cluster.strike("kill", host, 3)

    return backed_up(busy(seed, 6, fleet_changes=True), each_round)
