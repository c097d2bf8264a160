"""Connects a lock table or a store, which do no I/O, to a link and to the tasks that wait."""

import asyncio

from .._flows import Flows
from .._link import Link
from .._native import Hurdle, LockTable, Store
from ._call import Call


class Waits:
    def __init__(self, link: Link, machine: LockTable | Store) -> None:
        self._link, self._machine = link, machine
        self._by_hurdle: dict[Hurdle, dict[asyncio.Future[None], None]] = {}
        #: A call has many handles, but one `Flows`.
        self._by_call: dict[Flows, dict[asyncio.Future[None], Hurdle]] = {}
        self._is_due = False
        self._alarm: asyncio.TimerHandle | None = None
        self._alarm_at = 0.0

    async def wait(self, call: Call, hurdle: Hurdle) -> None:
        """Returns when the hurdle is cleared, or the call is withdrawn."""
        waiter: asyncio.Future[None] = self._link.loop.create_future()
        self._by_hurdle.setdefault(hurdle, {})[waiter] = None
        of_call = self._by_call.setdefault(call._flows, {})
        of_call[waiter] = hurdle
        self.flush_soon()
        try:
            await waiter
        finally:
            self._leave(waiter, of_call.pop(waiter))
        # One lock may let thousands go on at once.
        while not self._link.has_room.is_set():
            await self._link.has_room.wait()

    def withdraw(self, call: Call) -> None:
        """Its handler has returned. A task may still wait, but the transaction does not."""
        if of_call := self._by_call.pop(call._flows, None):
            # The newest first: the withdrawal of an older one could let a later one have its lock.
            for waiter, hurdle in reversed(of_call.items()):
                self._leave(waiter, hurdle)

    def flush_soon(self) -> None:
        if not self._is_due:
            self._is_due = True
            self._link.loop.call_soon(self.flush)

    def flush(self) -> None:
        """Sends what the machine has for the daemon, and wakes those that can go on."""
        self._is_due = False
        frames, cleared, delay = self._machine.poll()
        if frames:
            self._link.send_frames(frames)
        for hurdle in cleared:
            for waiter in self._by_hurdle.pop(hurdle, ()):
                _wake(waiter)
        if delay is not None:
            due = self._link.loop.time() + delay
            if not self._alarm or due < self._alarm_at:
                if self._alarm:
                    self._alarm.cancel()
                self._alarm, self._alarm_at = self._link.loop.call_later(delay, self._ring), due

    def _ring(self) -> None:
        self._alarm = None
        self.flush()

    def _leave(self, waiter: asyncio.Future[None], hurdle: Hurdle) -> None:
        if waiter in (waiters := self._by_hurdle.get(hurdle, {})):
            del waiters[waiter]
            if not waiters:
                del self._by_hurdle[hurdle]
            self._machine.withdraw(hurdle)
            self.flush_soon()
            _wake(waiter)


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)
