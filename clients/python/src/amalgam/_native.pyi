"""The Rust SDK's store and lock table. The source is in `native/`."""

from ._id import TxnId

#: A transaction, and the number of its call.
_Call = tuple[TxnId, int | None]

class Hurdle:
    """What an operation waits for. It can be a key of a dictionary."""

class Wait(Exception):
    """The operation did nothing. Try it again once `poll` has given the hurdle in `args[0]`."""

class _Machine:
    def poll(self) -> tuple[bytes, list[Hurdle], float | None]:
        """Frames to send, the hurdles that are cleared, and the seconds until the next poll."""

    def withdraw(self, hurdle: Hurdle) -> None:
        """An operation has stopped waiting."""

class LockTable(_Machine):
    def holds(self, txn: TxnId, key: bytes, exclusive: bool) -> bool: ...
    def acquire(
        self, txn: TxnId, age: int, marks: int, key: bytes, exclusive: bool
    ) -> Hurdle | None: ...
    def restore(self, txn: TxnId, key: bytes) -> bool: ...
    def count(self, txn: TxnId) -> int: ...
    def release(self, txn: TxnId) -> None: ...
    def bequeath(self, txn: TxnId, heir: TxnId) -> None: ...
    def handle_detector(self, notice: bytes) -> None: ...

class Cursor:
    def __init__(
        self, prefix: bytes | str, start: bytes | str, end: bytes | str | None
    ) -> None: ...
    def is_finished(self) -> bool: ...
    def is_long(self) -> bool: ...

class Store(_Machine):
    """Its operations raise `Wait`, `Rejected` or an `Aborted`. Its own questions have the tag 1."""

    has_voted_volatile: bool
    def __init__(self, name: str, recoverable: bool, coordinator_log: bool) -> None: ...
    def is_serving(self) -> bool: ...
    def feed(
        self, data: bytes
    ) -> list[
        bytes
        | tuple[tuple[int, int, int], int, int, bool, int, int, bytes, str | None]
        | tuple[tuple[int, int, int]]
    ]:
        """Takes bytes from the daemon, and returns what is left to do, in order.

        That is a frame for the link; or a call's transaction, age, number, lateness, marks,
        timeout, request and traceparent; or a transaction alone, whose handlers must stop.
        """

    def reply(self, txn: TxnId, call: int, result: bytes) -> None:
        """Sends an encoded `CallResult`, with the transaction's redo and its vote."""

    def answer(self, call: _Call, request: bytes) -> bytes: ...
    def get(self, call: _Call, key: bytes | str, exclusive: bool) -> bytes | None: ...
    def get_slice(
        self, call: _Call, key: bytes | str, offset: int, length: int
    ) -> bytes | None: ...
    def size(self, call: _Call, key: bytes | str) -> int | None: ...
    def count(self, call: _Call, key: bytes | str) -> int: ...
    def scan(self, call: _Call, cursor: Cursor) -> list[tuple[bytes, bytes]]: ...
    def add(
        self, call: _Call, key: bytes | str, delta: int, floor: int | None, ceiling: int | None
    ) -> bool: ...
    def put(self, call: _Call, key: bytes | str, value: bytes | str) -> bool: ...
    def delete(self, call: _Call, key: bytes | str) -> bool: ...
    def append(self, call: _Call, key: bytes | str, data: bytes | str) -> bool: ...
    def publish(self, call: _Call, topic: str, event: bytes | str) -> bool: ...
    def keep_pace(self, call: _Call) -> None:
        """Must follow one of the four above that has returned false."""
