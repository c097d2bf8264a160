"""The Python store's scans, large values, events and idempotent requests, beside faults."""

import asyncio
import contextlib
import itertools
import json
import subprocess
from typing import Any

from record import MS, SECOND
from traffic import Trace, add, at_once, read, sleep

import amalgam

from . import storms
from .by_the_book import steps_of
from .hazards import IN_RUST, hazard
from .reverts import busy, rounds

PYTHON = 2
WITH_PYTHON = [*IN_RUST[:PYTHON], {"name": "names", "state": "recoverable"}]
RECEIVER = 'printf "%s\\t%s\\n" "$AMALGAM_EVENT_ID" "$(cat)" >> "$0"'


def with_layouts(seed: str, hosts: int, **header: Any) -> Any:
    """Transfers and audits in banks whose accounts have each of the layouts."""
    trace = busy(seed, hosts, WITH_PYTHON, **header)
    trace.header["needs"], draw = {"commits": 1000}, trace.random
    for kind, rate, banks in (("range", 25, 5), ("published", 8, 3), ("large", 1.5, 2)):
        books = [
            [(draw.choice(trace.hosts), PYTHON, f"{kind}:{bank}.{index}") for index in range(3)]
            for bank in range(banks)
        ]
        for at in trace.arrivals(rate):
            accounts = draw.sample(books[int(banks * draw.random() ** 2)], 3)
            reads, pause = [read(each) for each in accounts], sleep(draw.uniform(0, 20 * MS))
            if draw.random() < 0.3:
                trace.begin(at, [reads[0], pause, at_once(reads[1:])], sums_to_zero=True)
                continue
            amount = draw.randint(1, 999)
            # An add to a range begins with a shared lock. The reads show that to the rules.
            steps = reads[:2] if kind == "range" else []
            steps += [add(accounts[0], -amount), pause, add(accounts[1], amount)]
            trace.begin(at, steps, **trace.whims())
    return trace


class Relays:
    """One for each host's store. They are killed at random, and started again."""

    def __init__(self, cluster: Any) -> None:
        self.cluster, self.received = cluster, cluster.root / "events.txt"
        self.received.touch()

    def words(self, host: int, *options: str) -> list[str]:
        source = [str(host), "names", "adds", "--socket", self.cluster.socket(host)]
        return ["relay", *source, *options, "--", "sh", "-c", RECEIVER, str(self.received)]

    async def keep_up(self, host: int, is_over: asyncio.Event) -> None:
        while not is_over.is_set():
            relay = await asyncio.create_subprocess_exec(
                self.cluster.binary, *self.words(host), stderr=subprocess.DEVNULL
            )
            try:
                await asyncio.sleep(self.cluster.random.uniform(0.2, 4))
            finally:
                with contextlib.suppress(ProcessLookupError):
                    relay.kill()
                await relay.wait()

    async def run(self, is_over: asyncio.Event) -> None:
        cluster = self.cluster
        await asyncio.gather(*(self.keep_up(host, is_over) for host in cluster.machines))
        for host in cluster.machines:
            done = await cluster.amalgam(*self.words(host, "--drain"))
            cluster.expect(f"the exit code of a relay that said {done.stderr}", 0, done.returncode)
        for line in self.received.read_text().splitlines():
            event_id, text = line.split("\t")
            try:
                event = json.loads(text)
            except ValueError:
                event = {"garbled": text}
            cluster.history.append({"delivered": event, "event_id": event_id})


def cells_of(order: dict[str, Any]) -> list[tuple[int, int, str]]:
    return [(host, 0, f"{order['order']} on {host}") for host in order["on"]]


class Orders:
    """Each order is sent from several hosts by clients that lose patience, and again at the end.

    Its work adds to two cells of its own, and returns a name that no other run has.
    """

    def __init__(self, cluster: Any) -> None:
        self.cluster, self.runs = cluster, itertools.count()
        self.links = [amalgam.AsyncHost(cluster.socket(h), timeout=3) for h in cluster.machines]
        self.orders: list[dict[str, Any]] = []

    async def send(self, order: dict[str, Any]) -> None:
        async def work(tx: amalgam.AsyncTransaction) -> str:
            steps = steps_of(self.cluster, tx)
            steps.writer = run = f"run {next(self.runs)}"
            await steps.run([add(each, 1) for each in cells_of(order)])
            return run

        link = self.cluster.random.choice(self.links)
        order["answers"].append(await link.transact(work, key=order["order"], at=order["kept_at"]))

    async def insist(self, order: dict[str, Any]) -> None:
        for patience in (0.003 * 30 ** self.cluster.random.random(), 0.3, 1, *[5] * 12):
            with contextlib.suppress(TimeoutError, amalgam.Transient, amalgam.OutcomeUnknown):
                return await asyncio.wait_for(self.send(order), patience)
        raise RuntimeError(f"{order['order']} gets no answer")

    async def customer(self, is_over: asyncio.Event) -> None:
        draw, hosts = self.cluster.random, list(self.cluster.machines)
        while not is_over.is_set():
            order = {
                "order": f"order {len(self.orders)}",
                "kept_at": (draw.choice(hosts), draw.choice(WITH_PYTHON[1:])["name"]),
                "on": draw.sample(hosts, 2),
                "answers": [],
            }
            self.orders.append(order)
            await asyncio.gather(*(self.insist(order) for _ in range(draw.randint(1, 3))))
            await asyncio.sleep(draw.uniform(0, 0.2))

    async def close(self, order: dict[str, Any]) -> None:
        await self.insist(order)
        reads = [read(each) for each in cells_of(order)]
        effects = await self.links[0].transact(lambda tx: steps_of(self.cluster, tx).run(reads))
        self.cluster.history.append(order | {"effects": effects})

    async def run(self, is_over: asyncio.Event) -> None:
        await asyncio.gather(*(self.customer(is_over) for _ in range(6)))
        for start in range(0, len(self.orders), 20):
            await asyncio.gather(*map(self.close, self.orders[start : start + 20]))
        for link in self.links:
            await link.close()


def features(seed: str, each_round: storms.Round, hosts: int, **header: Any) -> Any:
    trace = with_layouts(seed, hosts, **header)
    trace.header["needs"] |= {"scans": 200, "large values": 10, "events": 100, "orders": 50}
    trace.header["has_relays"] = True
    return storms.beside(rounds(trace, each_round), Relays, Orders)


@hazard
def store_under_kills(seed: str) -> Any:
    return features(seed, storms.crash, 4)


@hazard
def store_on_six_slow_disks(seed: str) -> Any:
    return features(seed, storms.crash, 7, replicas=6, slow_hosts=[2, 3, 4, 5, 6])


@hazard
def store_beside_reverts(seed: str) -> Any:
    trace, script = features(seed, storms.go_back, 4)
    trace.header["needs"]["reverts"] = 5
    return trace, script


def cycles_behind_a_reader(seed: str, layout: str) -> Any:
    """Two that have read a cell both add to it. A third read it before them, and takes 5 s."""
    trace = Trace(seed, 4, 8, services=WITH_PYTHON, light_load=True, needs={"deadlocks": 4})
    for host in trace.hosts:
        cell = host, PYTHON, f"{layout}shared"
        trace.begin(0, [read(cell), sleep(5 * SECOND)], must_commit=True)
        for _ in range(2):
            trace.begin(500 * MS, [read(cell), sleep(500 * MS), add(cell, 1)], ring=host)
    return trace, lambda _: asyncio.sleep(6)


@hazard
def cycles_behind_a_slow_scan(seed: str) -> Any:
    return cycles_behind_a_reader(seed, "range:")


@hazard
def cycles_behind_a_slow_read(seed: str) -> Any:
    return cycles_behind_a_reader(seed, "")
