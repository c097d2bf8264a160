"""The name of a transaction."""

from typing import NamedTuple, Self

from ._wire import txn_pb2


class TxnId(NamedTuple):
    """Names a transaction for ever. `str` gives the form that `parse` and the commands read."""

    birth: int
    term: int
    sequence: int

    @classmethod
    def parse(cls, text: str) -> Self:
        birth, term, sequence = map(int, text.split("."))
        return cls(birth, term, sequence)

    def __str__(self) -> str:
        return f"{self.birth}.{self.term}.{self.sequence}"


def id_from_wire(txn: txn_pb2.TxnId) -> TxnId:
    return TxnId(txn.birth, txn.term, txn.sequence)


def id_to_wire(txn: TxnId) -> txn_pb2.TxnId:
    return txn_pb2.TxnId(birth=txn.birth, term=txn.term, sequence=txn.sequence)


def receipt_of(txn: TxnId, last_call: int) -> str:
    """Names a transaction and its owner's last call, unless that is 0."""
    return f"{txn}+{last_call}" if last_call else str(txn)
