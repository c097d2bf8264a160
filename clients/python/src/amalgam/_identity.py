"""What an owner may say of its transaction's id, and of a commit under that id.

A machine that is rolled back gives the same ids out again. So an owner shows its id only once an
answer has proved it, which only one history of the machine can get. A snapshot from the middle of a
transaction leaves the id to both histories. So each answer also brings a *receipt*, and a commit is
the owner's only if it has the latest.
"""

from dataclasses import dataclass

from ._errors import Aborted, Failure, abort_from_wire
from ._id import TxnId
from ._wire import local_pb2 as local

#: So many commits without an answer are remembered.
_RECEIPTS_MAX = 1 << 16


@dataclass
class Identity:
    """What the answers to one owner's calls have shown."""

    is_proved: bool = False
    #: 0 if there is none.
    receipt: int = 0
    #: The first that a call has met.
    abort: Aborted | None = None

    def note(self, answer: object) -> None:
        if isinstance(answer, local.Returned):
            self.receipt = max(self.receipt, answer.receipt)
            if answer.result.HasField("aborted"):
                self.abort = self.abort or abort_from_wire(answer.result.aborted)
            else:
                # A daemon that gives no receipts turns an unused token down without a proof.
                self.is_proved |= answer.result.HasField("reply") or answer.receipt > 0

    def sure_abort(self) -> Aborted | None:
        """Why a request to commit that got no answer cannot have had an effect, if that is so.

        Any commit under the id is then another history's.
        """
        if self.abort or self.is_proved:
            return self.abort
        return Failure("its host failed before it had done anything")


class Receipts:
    """The receipts of the transactions whose requests to commit got no answer."""

    def __init__(self) -> None:
        self._by_txn: dict[TxnId, int] = {}

    def keep(self, txn: TxnId, receipt: int) -> None:
        if receipt:
            if len(self._by_txn) >= _RECEIPTS_MAX:
                self._by_txn.pop(next(iter(self._by_txn)), None)
            self._by_txn[txn] = receipt

    def read(self, saved: TxnId | str) -> tuple[TxnId, TxnId | None]:
        """The transaction of an id or a receipt, and the id under which its last call is known."""
        text, plus, call = str(saved).partition("+")
        txn = TxnId.parse(text)
        receipt = int(call) if plus else self._by_txn.get(txn)
        return txn, txn._replace(sequence=receipt) if receipt else None
