"""The Rust SDK's store and lock table. The source is in `native/`."""

from ._credential import Credential
from ._id import TxnId

#: A transaction, the number of its call, and that of the handler's flow.
_Call = tuple[TxnId, int | None, int]
_Context = tuple[str | None, Credential]

def new_secret(compares: bool) -> bytes:
    """For a token. It tells the bearer whether the issuer will `compare_response`."""

def expects_digest(token: str) -> bool: ...
def rejection_for(token: str, digest: bytes) -> bytes:
    """The reply by which the token's bearer rejects its call."""

def raise_for_status(http: int) -> None:
    """Raises the `Rejected` or `Vetoed` that a handler's status stands for."""

def compare_response(result: bytes, digest: str, status: tuple[int, str | None] | None) -> None:
    """Raises an `Aborted` unless the encoded `CallResult` bears out the digest and the status."""

class Hurdle:
    """What an operation waits for. It can be a key of a dictionary."""

class Wait(Exception):
    """The operation did nothing. Try it again once `poll` has given the hurdle in `args[0]`."""

class Sender:
    """Labels the calls of one owner or handler. It begins with flow 0."""

    def __init__(self, callers: int | None, voter: int | None, is_successor: bool) -> None: ...
    def add_flow(self) -> int: ...
    def suspect_worker(self, flow: int) -> None: ...
    def create(self, flow: int) -> int: ...
    def send(self, flow: int, created_at: int) -> tuple[list[int], int]:
        """The call's labels, and its place for `end`."""

    def end(self, flow: int, place: int) -> None: ...

class Opening:
    """The calls that open a snapshot, in stages. Each store is a host or None, and a name."""

    def __init__(self, stores: list[tuple[int | None, str]]) -> None: ...
    @staticmethod
    def lacking_in(detail: str) -> tuple[int | None, str] | None: ...
    def is_asking(self) -> bool: ...
    def calls(self) -> list[tuple[int | None, str, bytes]]: ...
    def advance(self, replies: list[bytes]) -> bool:
        """True once the snapshot is open."""

class _Machine:
    def poll(self) -> tuple[bytes, list[Hurdle], float | None]:
        """Frames to send, the hurdles that are cleared, and the seconds until the next poll."""

    def withdraw(self, hurdle: Hurdle) -> None:
        """An operation has stopped waiting."""

class LockTable(_Machine):
    def __init__(self, host: int) -> None: ...
    def holds(self, txn: TxnId, key: bytes, exclusive: bool) -> bool: ...
    def acquire(
        self, txn: TxnId, age: int, marks: int, key: bytes, exclusive: bool
    ) -> Hurdle | None: ...
    def begin_call(
        self,
        txn: TxnId,
        call: int,
        parent: int | None,
        timeout_ms: int | None,
        callers: list[int],
        tasks: list[int],
    ) -> None: ...
    def end_call(self, txn: TxnId, call: int) -> None: ...
    def claim_server(
        self, txn: TxnId, call: int, parent: int | None, timeout_ms: int | None
    ) -> None:
        """The call counts as a change of the whole server, until `leave_server`."""

    def await_server(self, txn: TxnId, call: int) -> Hurdle | None: ...
    def note_return(self, txn: TxnId, call: int) -> None: ...
    def leave_server(self, txn: TxnId, call: int) -> None: ...
    def take_turn(
        self, txn: TxnId, call: int, flow: int, key: bytes, exclusive: bool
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
    def __init__(
        self, name: str, recoverable: bool, coordinator_log: bool, host: int, early_locks: bool
    ) -> None: ...
    def follow(self, earlier: Store) -> None:
        """Takes what the same store has kept from a connection that has ended."""

    def is_serving(self) -> bool: ...
    def feed(
        self, data: bytes
    ) -> list[
        bytes
        | tuple[tuple[int, int, int], int, int, bool, int, int, bytes, _Context, int]
        | tuple[tuple[int, int, int]]
    ]:
        """Takes bytes from the daemon, and returns what is left to do, in order.

        That is a frame for the link; or a call's transaction, age, number, lateness, marks,
        timeout, request, traceparent with credential, and number of callers; or a transaction
        alone, whose handlers must stop.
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
