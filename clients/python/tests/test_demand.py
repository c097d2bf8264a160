"""Who is turned away from a lock, in made-up time."""

import asyncio
from typing import cast

import pytest
from test_deadlocks import Mirror

from amalgam import Overload, TxnId
from amalgam._link import Link
from amalgam.server import Call, Locks, _locks

pytestmark = pytest.mark.anyio

CAN_YIELD, BACKLOG, THRASHING = 2, 4, 8


class Key:
    """One lock, with a clock of its own."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.now, self.asked, self.link = 100.0, 0, cast(Link, Mirror())
        self.locks = Locks(self.link)
        self.queue: list[tuple[Call, asyncio.Task[None]]] = []
        monkeypatch.setattr(_locks, "monotonic", lambda: self.now)

    async def ask(self, count: int, marks: int = 0, exclusive: bool = True) -> int:
        """Returns how many of them were let in."""
        before = len(self.queue)
        for _ in range(count):
            self.asked += 1
            call = Call(self.link, TxnId(0, 1, self.asked), self.asked, 1, False, marks)
            task = asyncio.create_task(self.locks.acquire(call, b"key", exclusive=exclusive))
            await asyncio.sleep(0)
            if not (task.done() and isinstance(task.exception(), Overload)):
                self.queue.append((call, task))
        return len(self.queue) - before

    def serve(self, seconds: float = 0.005) -> None:
        self.now += seconds
        self.locks._release(self.queue.pop(0)[0].id)


@pytest.fixture
def key(monkeypatch: pytest.MonkeyPatch) -> Key:
    return Key(monkeypatch)


async def test_a_key_at_three_times_its_limit_sheds_the_excess(key: Key) -> None:
    for _ in range(800):
        await key.ask(3)
        key.serve()
    assert len(key.queue) == 12  # What it serves in a quarter of a period.


async def test_last_tries_do_not_keep_fresh_work_from_an_overloaded_key(key: Key) -> None:
    for _ in range(800):
        await key.ask(3)
        key.serve()
    for _ in range(50):
        await key.ask(5, BACKLOG)
        key.serve()
    assert await key.ask(20, BACKLOG) == 1
    assert await key.ask(1) == 1


async def test_a_convoy_turns_nobody_away_as_it_gathers_or_drains(key: Key) -> None:
    for _ in range(400):
        key.now += 0.01
        assert await key.ask(1) == 1
    for _ in range(300):
        key.serve()
        key.serve()
        assert await key.ask(1) == 1


async def test_a_quick_lock_has_a_longer_queue_but_not_for_a_backlog(key: Key) -> None:
    await key.ask(1)
    for _ in range(600):
        await key.ask(1)
        key.serve(0.001)
    assert await key.ask(50, CAN_YIELD | BACKLOG) == 1
    assert 10 <= await key.ask(50, CAN_YIELD) <= 12


@pytest.mark.parametrize("is_busy", [False, True])
async def test_thrashing_keeps_the_queue_of_a_busy_lock_short(key: Key, is_busy: bool) -> None:
    if await key.ask(1 + is_busy) == 2:
        key.serve()
    assert await key.ask(10, THRASHING) == (1 if is_busy else 10)


async def test_readers_share_a_turn(key: Key) -> None:
    await key.ask(1)
    assert await key.ask(10, CAN_YIELD, exclusive=False) == 10
    assert await key.ask(1, CAN_YIELD) == 1
    assert await key.ask(1, CAN_YIELD, exclusive=False) == 1
    assert await key.ask(10, CAN_YIELD) == 0
    key.serve()
    await asyncio.sleep(0.01)
    assert [task.done() for _, task in key.queue] == [True] * 10 + [False, True]


async def test_an_old_retry_gets_its_turn_at_a_key_whose_queue_is_never_empty(key: Key) -> None:
    assert await key.ask(5, CAN_YIELD) == 3
    assert await key.ask(5, CAN_YIELD | BACKLOG) == 1
    for _ in range(3):
        key.serve()
        await key.ask(5, CAN_YIELD)
    assert await key.ask(5, CAN_YIELD | BACKLOG) == 1
