"""Daemons and Python services are killed under load, and the books must still be right."""

import asyncio
import itertools
import random
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import httpx
import pytest
from cluster import HOSTS, Cluster

import amalgam
from amalgam import AsyncHost, AsyncTransaction, Host, Transaction

#: The host of a FastAPI service, which owners reach over HTTP.
DESK = 1
ACCOUNTS = [(host, "bank", f"a{n}") for host in range(HOSTS) for n in range(3)]
ACCOUNTS += [(host, "inventory", "rust") for host in range(HOSTS)]
ACCOUNTS += [(DESK, "desk", "web")]
OPENING = 1_000_000
KILLS = 18

Step = tuple[int, str, str]


class Books:
    """What the owners asked for, and what they were told."""

    def __init__(self, desk: str) -> None:
        self.desk = desk
        self.is_open = True
        self.orders = itertools.count()
        self.told: dict[int, bool] = {}
        self.runs: Counter[int] = Counter()

    def steps(self, order: int) -> list[Step]:
        """Moves one unit, and counts how often that was done. The random order makes deadlocks."""
        draw = random.Random(order)
        (host, service, key), (to_host, to_service, to_key) = draw.sample(ACCOUNTS, 2)
        steps = [
            (host, service, f"add {key} -1" if service != "inventory" else f"take {key} 1"),
            (to_host, to_service, f"add {to_key} 1"),
            (order % HOSTS, "bank", f"add order{order} 1"),
        ]
        return draw.sample(steps, len(steps))


@contextmanager
def unserved_is_a_failure() -> Iterator[None]:
    try:
        yield
    except httpx.HTTPError as error:
        raise amalgam.Failure(error) from error


def blocking_owner(books: Books, host: Host) -> None:
    client = httpx.Client(trust_env=False)

    @host.transactional
    def transfer(tx: Transaction, order: int) -> None:
        books.runs[order] += 1
        for at, service, request in books.steps(order):
            if service == "desk":
                with unserved_is_a_failure():
                    tx.request(client.post, books.desk, content=request).raise_for_status()
            else:
                tx.call(at, service, request)

    while books.is_open:
        order = next(books.orders)
        try:
            transfer(order)
            books.told[order] = True
        except amalgam.Transient:
            books.told[order] = False


async def async_owner(books: Books, host: AsyncHost) -> None:
    client = httpx.AsyncClient(trust_env=False)

    async def take(tx: AsyncTransaction, at: int, service: str, request: str) -> None:
        if service == "desk":
            with unserved_is_a_failure():
                (await tx.request(client.post, books.desk, content=request)).raise_for_status()
        else:
            await tx.call(at, service, request)

    @host.transactional
    async def transfer(tx: AsyncTransaction, order: int) -> None:
        books.runs[order] += 1
        await asyncio.gather(*(take(tx, *step) for step in books.steps(order)))

    while books.is_open:
        order = next(books.orders)
        try:
            await transfer(order)
            books.told[order] = True
        except amalgam.Transient:
            books.told[order] = False


async def balances(tx: AsyncTransaction) -> list[int]:
    return [int(await tx.call(host, service, f"count {key}")) for host, service, key in ACCOUNTS]


async def auditor(books: Books, host: AsyncHost) -> int:
    audits = 0
    while books.is_open:
        assert sum(await host.transact(balances)) == OPENING * len(ACCOUNTS), "a mix was visible"
        audits += 1
        await asyncio.sleep(0.1)
    return audits


def saboteur(cluster: Cluster, books: Books) -> None:
    draw = random.Random(8)
    try:
        for kill in range(KILLS):
            time.sleep(draw.uniform(0.2, 0.6))
            host = draw.randrange(HOSTS)
            if kill % 3 == 2:
                cluster.kill_service(DESK, "desk")
                cluster.uvicorn(DESK, "web:desk")
                cluster.await_server(DESK, "desk")
            elif kill % 3:
                cluster.restart_daemon(host, after=draw.uniform(0, 0.3))
            else:
                cluster.kill_service(host, "bank")
                cluster.serve(host, "bank")
    finally:
        books.is_open = False


@pytest.mark.anyio
@pytest.mark.settings(checkpoint_bytes=2000)
async def test_every_order_counts_exactly_as_its_owner_was_told(cluster: Cluster) -> None:
    for at in range(HOSTS):
        cluster.serve(at, "bank")
    desk = cluster.uvicorn(DESK, "web:desk")
    cluster.await_server(DESK, "desk")
    hosts = [AsyncHost(cluster.socket(at)) for at in range(HOSTS)]
    async with hosts[0].transaction() as tx:
        for at, service, key in ACCOUNTS:
            await tx.call(at, service, f"add {key} {OPENING}")

    books, loop = Books(desk), asyncio.get_running_loop()
    with ThreadPoolExecutor(HOSTS + 1) as threads:
        blockers = [Host(cluster.socket(at)) for at in range(HOSTS)]
        audits, *_ = await asyncio.gather(
            auditor(books, hosts[0]),
            loop.run_in_executor(threads, saboteur, cluster, books),
            *(loop.run_in_executor(threads, blocking_owner, books, host) for host in blockers),
            *(async_owner(books, host) for host in hosts * 2),
        )
    await asyncio.to_thread(cluster.await_idle)
    for at in range(HOSTS):
        cluster.kill_service(at, "bank")
        cluster.serve(at, "bank")

    async def count(orders: list[int]) -> list[int]:
        async with hosts[0].transaction() as tx:
            calls = (tx.call(order % HOSTS, "bank", f"count order{order}") for order in orders)
            return list(map(int, await asyncio.gather(*calls)))

    orders = list(books.told)
    for start in range(0, len(orders), 500):
        some = orders[start : start + 500]
        assert await count(some) == [books.told[order] for order in some]
    expected = Counter(dict.fromkeys(ACCOUNTS, OPENING))
    for order in filter(books.told.get, orders):
        for at, service, request in books.steps(order):
            verb, key, amount = request.split()
            expected[at, service, key] += -int(amount) if verb == "take" else int(amount)
    assert await hosts[0].transact(balances) == [expected[account] for account in ACCOUNTS]

    committed, retried = sum(books.told.values()), sum(runs > 1 for runs in books.runs.values())
    print(f"{committed} of {len(orders)} committed, {retried} retried, {audits} audits")
    assert committed > 100 and retried and audits
