"""What a handler may ask of its store. The logic is the Rust store's, and this only waits."""

import asyncio
from collections.abc import AsyncIterator, Callable
from typing import TypeVar, TypeVarTuple

from .._errors import Aborted, Rejected
from .._id import TxnId
from .._native import Cursor, Store, Wait
from .._unawaited import must_finish, must_start
from ..server import Call
from ..server._waits import Waits

T = TypeVar("T")
Args = TypeVarTuple("Args")


class Access:
    """One handler's view of the store: what is committed, and its own transaction's writes."""

    def __init__(self, store: Store, waits: Waits, call: Call) -> None:
        #: For calls to other servers, and the transaction's `id`.
        self.tx = call
        self._store, self._waits, self._operations = store, waits, call._operations
        self._flows = call._flows

    def shared(self) -> "Access":
        """A view whose users all count as the flow that asks for it. See `AsyncCaller.shared`."""
        return Access(self._store, self._waits, self.tx.shared())

    @must_start
    async def get(self, key: bytes | str) -> bytes | None:
        """Reads under a shared lock."""
        return await self._run(self._store.get, key, False)

    @must_start
    async def get_for_update(self, key: bytes | str) -> bytes | None:
        """Reads under an exclusive lock. Two that `get` a key and then write it would deadlock."""
        return await self._run(self._store.get, key, True)

    @must_start
    async def get_slice(self, key: bytes | str, offset: int, length: int) -> bytes | None:
        """Like `get`, for `length` bytes from `offset` on, or as many as there are."""
        return await self._run(self._store.get_slice, key, offset, length)

    @must_start
    async def size(self, key: bytes | str) -> int | None:
        """Reads how many bytes a value has, under a shared lock."""
        return await self._run(self._store.size, key)

    @must_finish
    async def put(self, key: bytes | str, value: bytes | str) -> None:
        """Gives a key a value, of 1 GiB at most."""
        if not await self._run(self._store.put, key, value, is_write=True):
            await self._run(self._store.keep_pace)

    @must_finish
    async def append(self, key: bytes | str, data: bytes | str) -> None:
        """Adds bytes to the end of a value, which starts empty. Only those bytes are logged."""
        if not await self._run(self._store.append, key, data, is_write=True):
            await self._run(self._store.keep_pace)

    @must_finish
    async def delete(self, key: bytes | str) -> None:
        """Removes a key, if it is there."""
        if not await self._run(self._store.delete, key, is_write=True):
            await self._run(self._store.keep_pace)

    @must_finish
    async def add(
        self, key: bytes | str, delta: int, *, floor: int | None = None, ceiling: int | None = None
    ) -> bool:
        """Adds to a counter, unless the result would be out of bounds. Returns whether it did.

        Adds do not wait for each other, unless the answer depends on how the others end.
        """
        is_added = await self._run(self._store.add, key, delta, floor, ceiling)
        self.tx._has_changed |= is_added
        return is_added

    @must_start
    async def count(self, key: bytes | str) -> int:
        """Reads a counter under a shared lock, which waits for the pending adds."""
        return await self._run(self._store.count, key)

    @must_finish
    async def publish(self, topic: str, event: bytes | str) -> None:
        """Adds an event to a topic, if the transaction commits. `amalgam relay` delivers it."""
        await self._run(self._store.publish, topic, event, is_write=True)

    async def scan(
        self, prefix: bytes | str = b"", *, start: bytes | str = b"", end: bytes | str | None = None
    ) -> AsyncIterator[tuple[bytes, bytes]]:
        """Reads the keys with this prefix in order, from `start` up to but without `end`.

        Until the transaction ends, nobody else can insert, change or delete a key in the part that
        has been read. What it writes meanwhile shows only in pages that have not been read yet.
        """
        access, cursor = self._in_flow(), Cursor(prefix, start, end)
        while not cursor.is_finished():
            if cursor.is_long():
                await asyncio.sleep(0)
            for entry in await access._run(self._store.scan, cursor):
                yield entry

    def _in_flow(self) -> "Access":
        call = self.tx._in_flow()
        return self if call is self.tx else Access(self._store, self._waits, call)

    async def _run(
        self,
        step: Callable[[tuple[TxnId, int | None, int], *Args], T],
        *args: *Args,
        is_write: bool = False,
    ) -> T:
        """Takes `step` again after each wait, until it is done."""
        call = self.tx
        while True:
            # A task can outlive its handler, and a handler can swallow its cancellation.
            call._ensure_open()
            self._waits.flush_soon()
            try:
                result = step((call.id, call._within, call._flow or 0), *args)
            except Wait as wait:
                hurdle = wait.args[0]
            except Aborted as abort:
                raise call._doom(call._flows.explain(abort)) from None
            except OverflowError as error:
                raise Rejected(f"a number is out of range for `{step.__name__}`: {error}") from None
            else:
                call._has_changed |= is_write
                return result
            await self._waits.wait(call, hurdle)
