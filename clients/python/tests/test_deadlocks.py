import asyncio
import itertools
import random
import time
from typing import Any, cast

import pytest
from cluster import Cluster
from helpers import once_async

import amalgam
from amalgam import AsyncHost, AsyncTransaction, TxnId
from amalgam._link import Link
from amalgam._runtime import this_process
from amalgam._wire import deadlock_pb2 as deadlock
from amalgam._wire import local_pb2 as local
from amalgam.server import Call, Locks

pytestmark = pytest.mark.anyio

Step = tuple[int, str, str]
PYTHON, RUST = (1, "bank", "add a 1"), (2, "inventory", "add tea 1")
READ = (1, "bank", "count a")


@pytest.mark.parametrize(
    ("plans", "servers"),
    [
        pytest.param([(PYTHON, RUST), (RUST, PYTHON)], ["bank", "inventory"], id="with-rust"),
        pytest.param([(READ, PYTHON), (READ, PYTHON)], ["bank", "bank"], id="upgrades"),
    ],
)
async def test_a_cycle_has_one_victim_who_is_told_why(
    cluster: Cluster, plans: list[tuple[Step, Step]], servers: list[str]
) -> None:
    cluster.serve(1, "bank")
    both_hold = asyncio.Barrier(2)

    async def run(birth: int, first: Step, second: Step) -> None:
        async with AsyncHost(cluster.socket(birth)) as host, host.transaction() as tx:
            await tx.call(*first)
            await both_hold.wait()
            await tx.call(*second)

    started = time.monotonic()
    runs = (run(birth, *plan) for birth, plan in enumerate(plans))
    [victim] = filter(None, await asyncio.gather(*runs, return_exceptions=True))
    assert time.monotonic() - started < 3
    assert isinstance(victim, amalgam.Deadlock)
    assert sorted(wait.server for wait in victim.cycle) == servers


async def test_a_long_queue_is_no_deadlock(cluster: Cluster) -> None:
    cluster.serve(1, "bank")
    async with AsyncHost(cluster.socket(0), patience=0) as host:
        async with host.transaction() as holder:
            await holder.call(*PYTHON)
            queue = asyncio.gather(*(once_async(host, *step) for step in [PYTHON, READ] * 25))
            await asyncio.sleep(1.5)
            assert "bank" in cluster.command("waits", "--dir", str(cluster.directory))
        await queue
        assert await once_async(host, *READ) == "26"


async def test_parallel_calls_of_one_transaction_share_a_wait(cluster: Cluster) -> None:
    cluster.serve(1, "bank")

    async def work(tx: AsyncTransaction) -> None:
        await asyncio.gather(tx.call(*READ), tx.call(*PYTHON), tx.call(*READ))

    async with AsyncHost(cluster.socket(0), patience=0) as host:
        async with host.transaction() as holder:
            await holder.call(*PYTHON)
            waiter = asyncio.create_task(host.transact(work))
            await asyncio.sleep(0.2)
        await waiter
        assert await once_async(host, *READ) == "2"


class Mirror:
    """Keeps the detector's copy from the reports, and reads it as deadlock.proto says."""

    welcome = local.Welcome(host=0, hosts=1)

    def __init__(self) -> None:
        self.has_room = asyncio.Event()
        self.has_room.set()
        self.queues: dict[int, dict[int, deadlock.Claim]] = {}
        self.claims_ever: dict[int, deadlock.Claim] = {}
        self.stands = False
        self.process = this_process()

    @property
    def loop(self) -> asyncio.AbstractEventLoop:
        return asyncio.get_running_loop()

    def send_frames(self, frames: bytes) -> None:
        while frames:
            end = 4 + int.from_bytes(frames[:4], "little")
            self.take(local.RequestFrame.FromString(frames[4:end]).deadlock)
            frames = frames[end:]

    def take(self, message: deadlock.ToDetector) -> None:
        self.stands = message.checked.stands
        for change in message.report.changes:
            match change.WhichOneof("kind"):
                case "open":
                    self.queues[change.queue] = {}
                case "put":
                    self.queues[change.queue][change.put.id] = change.put
                    self.claims_ever[change.put.id] = change.put
                case "remove":
                    del self.queues[change.queue][change.remove]
                case "close":
                    del self.queues[change.queue]

    def edges(self) -> set[tuple[int, int]]:
        edges = set()
        for claims in self.queues.values():
            queue = sorted(
                claims.values(), key=lambda claim: (claim.standing, claim.turn, claim.id)
            )
            for ahead, claim in itertools.combinations(queue, 2):
                if ahead.txn != claim.txn and (ahead.exclusive or claim.exclusive):
                    assert claim.standing != deadlock.STANDING_HOLDING, "two hold in conflict"
                    edges.add((claim.id, ahead.id))
        return edges


@pytest.mark.parametrize("seed", range(10))
async def test_exactly_the_waits_that_stand_are_reported_and_confirmed(seed: int) -> None:
    draw, mirror = random.Random(seed), Mirror()
    link = cast(Link, mirror)
    locks = Locks(link)
    numbers = itertools.count()

    def new_call() -> Call:
        age, marks = draw.randrange(3), draw.randrange(2)
        return Call(link, TxnId(0, 1, next(numbers)), age, 1, False, marks)

    calls = [new_call() for _ in range(5)]
    tasks: list[tuple[Call, asyncio.Task[Any]]] = []
    ended: set[tuple[int, int]] = set()
    before: set[tuple[int, int]] = set()
    for _ in range(100):
        at, chance = draw.randrange(len(calls)), draw.random()
        if chance < 0.7:
            acquire = locks.acquire(calls[at], draw.choice([b"a", b"b"]), exclusive=chance < 0.3)
            tasks.append((calls[at], asyncio.create_task(acquire)))
        elif chance < 0.8 and tasks:
            draw.choice(tasks)[1].cancel()
        else:
            for call, task in tasks:
                if call is calls[at]:
                    task.cancel()
            locks._release(calls[at].id)
            calls[at] = new_call()
        for _ in range(4):
            await asyncio.sleep(0.001)
        tasks = [(call, task) for call, task in tasks if not task.done()]

        edges = mirror.edges()
        waiters = {mirror.claims_ever[wait].txn.sequence for wait, _ in edges}
        assert waiters == {call.id.sequence for call, _ in tasks}
        assert not edges & ended, "an edge has come back"
        ended, before = ended | (before - edges), edges
        for wait, obstacle in itertools.permutations(list(mirror.claims_ever.values())[-15:], 2):
            edge = deadlock.Edge(
                wait=wait.id, waiter=wait.txn, obstacle=obstacle.id, blocker=obstacle.txn
            )
            locks._answer(deadlock.Check(id=0, table=0, edges=[edge]))
            assert mirror.stands == ((wait.id, obstacle.id) in edges)
    assert ended


async def test_blockers_are_served_first_and_then_the_oldest() -> None:
    link = cast(Link, Mirror())
    locks, served = Locks(link), []

    async def use(age: int, marks: int) -> None:
        call = Call(link, TxnId(0, 1, age), age, 1, False, marks)
        await locks.acquire(call, b"key", exclusive=True)
        served.append(age)
        await asyncio.sleep(0)
        locks._release(call.id)

    await asyncio.gather(use(5, 0), use(2, 0), use(4, 0), use(3, 0), use(9, 1))
    assert served == [5, 9, 2, 3, 4]


async def test_whoever_has_tries_to_spare_joins_only_a_short_queue() -> None:
    link = cast(Link, Mirror())
    locks = Locks(link)
    calls = [
        Call(link, TxnId(0, 1, n), n, 1, False, marks) for n, marks in enumerate([2] * 4 + [0])
    ]
    tasks = [asyncio.create_task(locks.acquire(call, b"key", exclusive=True)) for call in calls]
    await asyncio.sleep(0)
    assert [task.done() for task in tasks] == [True, False, False, True, False]
    assert isinstance(tasks[3].exception(), amalgam.Overload)
    for task in tasks:
        task.cancel()
