"""Keeps a server's handlers from getting far ahead of its socket.

An event loop runs all tasks that are ready before it reads or writes again. After a burst it would
then run calls that have long been aborted, and hold all their replies in memory.
"""

import asyncio
import time

from .._errors import Overload
from .._id import TxnId
from .._link import Link
from ._call import Call

#: After so long no more handlers go on until the socket has had a turn.
_TURN_S = 0.01
#: A shorter queue is served however long it has waited.
_LONG = 16


class Turns:
    def __init__(self, link: Link) -> None:
        self._link = link
        #: It wakes one waiter in each turn of the event loop.
        self._queue = asyncio.Lock()
        self._waiting = 0
        self._began: float | None = None
        self._last_started: TxnId | None = None

    async def _take(self) -> None:
        if self._began is None:
            self._began = time.monotonic()
            self._link.loop.call_soon(setattr, self, "_began", None)
        is_over = time.monotonic() - self._began > _TURN_S
        if self._waiting or is_over or not self._link.has_room.is_set():
            self._waiting += 1
            try:
                async with self._queue:
                    await asyncio.sleep(0)
                    await self._link.has_room.wait()
            finally:
                self._waiting -= 1

    async def start(self, call: Call) -> None:
        """Turns a call away that has waited too long, unless for its own transaction.

        Otherwise each reply would come just too late, each caller would try again, and the server
        would never catch up.
        """
        await self._take()
        is_late = call._late_at < time.monotonic() and call.id != self._last_started
        if is_late and self._waiting >= _LONG:
            raise Overload("a server is too far behind with its calls")
        self._last_started = call.id
