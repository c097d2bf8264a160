"""What can go wrong."""

from collections.abc import Sequence
from typing import ClassVar, NamedTuple

from ._id import TxnId, id_from_wire, receipt_of
from ._wire import txn_pb2

#: The words by which such a veto is known, as in the store.
_RACE = "one of its calls changed a key"


class Error(Exception):
    """The base of all that this package raises."""


class Rejected(Error):
    """A server turned a call down, or there is no such server. The transaction may go on."""


class Refused(Error):
    """The request was wrong, and did nothing."""


class Disconnected(Error):
    """The daemon is away. Where that dooms a transaction, the error is `Failure` instead."""


class Unrecoverable(Error):
    """A server's records are not ones that it could have written."""


class OutcomeUnknown(Error):
    """The transaction may have committed. Do not repeat it before `resolve(receipt)` says no."""

    def __init__(self, txn: TxnId, last_call: int = 0) -> None:
        super().__init__(txn)
        self.txn = txn
        #: What to keep. The id alone may name other calls, if the machine was rolled back.
        self.receipt = receipt_of(txn, last_call)

    def __str__(self) -> str:
        return f"the outcome of {self.receipt} is unknown"


class RepliesLost(Error):
    """A plan has committed, so do not repeat it. Only its replies have not arrived."""


class Aborted(Error):
    """The transaction is aborted, and leaves no trace. Each reason has a subclass."""

    _reason: ClassVar[txn_pb2.Reason] = txn_pb2.REASON_VETOED
    #: In a plan: the place, from 0, of the call that was rejected, or has led to this abort.
    plan_call: int | None = None


class Transient(Aborted):
    """Aborted for a reason that another try may not meet."""


class Failure(Transient):
    """A host or server was lost or unreachable."""

    _reason = txn_pb2.REASON_FAILURE


class Wait(NamedTuple):
    """One step of a cycle: `waiter` waited at this place for the waiter of the next step."""

    waiter: TxnId
    host: int
    server: str
    key: bytes


class Deadlock(Transient):
    """It was in a confirmed cycle of waits, which starts at it."""

    _reason = txn_pb2.REASON_DEADLOCK
    cycle: Sequence[Wait] = ()


class Timeout(Transient):
    """Its deadline passed, or votes did not come in time."""

    _reason = txn_pb2.REASON_TIMEOUT


class Overload(Transient):
    """A host had too much work or too little disk."""

    _reason = txn_pb2.REASON_OVERLOAD


class Conflict(Transient):
    """A server could not fit it in among concurrent transactions."""

    _reason = txn_pb2.REASON_CONFLICT


class Requested(Aborted):
    """Its owner aborted it, or died."""

    _reason = txn_pb2.REASON_REQUESTED


class Vetoed(Aborted):
    """A server said no, or its handler raised an exception."""


_BY_REASON = {
    kind._reason: kind
    for kind in (Failure, Deadlock, Timeout, Overload, Conflict, Requested, Vetoed)
}


def abort_from_wire(abort: txn_pb2.Abort) -> Aborted:
    error = _BY_REASON[abort.reason](abort.detail)
    if abort.HasField("plan_call"):
        error.plan_call = abort.plan_call
        error.add_note(f"at call {abort.plan_call} of its plan")
    if isinstance(error, Deadlock):
        error.cycle = [Wait(id_from_wire(w.waiter), w.host, w.server, w.key) for w in abort.cycle]
    return error


def abort_to_wire(error: Aborted) -> txn_pb2.Abort:
    return txn_pb2.Abort(reason=error._reason, detail=describe(error))


def describe(error: BaseException) -> str:
    """Text that is sure to fit in a message, whatever the exception holds."""
    return str(error)[:4096].encode(errors="replace").decode()


def leaves(error: BaseException) -> list[BaseException]:
    """What a task group's exception is made of."""
    if isinstance(error, BaseExceptionGroup):
        return [leaf for inner in error.exceptions for leaf in leaves(inner)]
    return [error]


def is_transient(error: Exception) -> bool:
    return all(isinstance(leaf, Transient) for leaf in leaves(error))


def is_race(error: BaseException) -> bool:
    """Whether a store has vetoed calls that may pass if they are made one after the other."""
    return all(isinstance(it, Vetoed) and _RACE in str(it) for it in leaves(error))
