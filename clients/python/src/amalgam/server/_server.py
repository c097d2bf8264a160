"""What a server implements, and what it is given."""

import abc
import enum
from collections.abc import Awaitable
from dataclasses import dataclass

from .._id import TxnId
from .._wire import txn_pb2
from ._call import Call
from ._locks import Locks
from ._log import Log


class Style(enum.Enum):
    """How a server takes part in commit."""

    #: Hears nothing of the end.
    STATELESS = txn_pb2.STYLE_STATELESS
    #: Hears the end as commit begins.
    IMMEDIATE = txn_pb2.STYLE_IMMEDIATE
    #: Hears the end with the decision.
    STANDARD = txn_pb2.STYLE_STANDARD
    #: Hears the end after every other host has.
    DELAYED = txn_pb2.STYLE_DELAYED
    #: Is asked to vote.
    TWO_PHASE = txn_pb2.STYLE_TWO_PHASE


class Vote(enum.Enum):
    """A two-phase server's vote."""

    ABORT = txn_pb2.VOTE_ABORT
    #: It changed nothing.
    READ_ONLY = txn_pb2.VOTE_READ_ONLY
    #: It holds its changes in memory only.
    VOLATILE = txn_pb2.VOTE_VOLATILE
    #: It has written what it needs to the log.
    RECOVERABLE = txn_pb2.VOTE_RECOVERABLE


@dataclass(frozen=True)
class Start:
    """What a server starts from."""

    host: int
    log: Log
    #: A transaction's locks here are released for the server, right after `Server.end`.
    locks: Locks
    #: Voted for and still undecided. Their locks must be taken again now, with `Locks.restore`.
    in_doubt: frozenset[TxnId]


class Server(abc.ABC):
    """Its methods run on the event loop that runs `serve`. Its `Style` says which are used."""

    # It lets such calls run side by side, which was not timed. It is off because the package cannot
    # see what a handler reads or changes. Turn it on if all calls commute. See journal/flows.md.
    #: Whether a two-phase server's data is safe from a transaction's own parallel calls and flows.
    #: If not, a call that takes none of `Start.locks` counts as a change of the whole server: such
    #: calls take turns, and a second flow is vetoed.
    keeps_flows_apart = False

    @abc.abstractmethod
    async def handle(self, call: Call, request: bytes) -> bytes | str:
        """Answers a call. It is cancelled if its transaction aborts.

        `Rejected` turns the call down, if `may_reject` agrees and no server that this called has
        changed anything. Otherwise it aborts the transaction, as any other exception does.
        """

    # A yes lets the caller go on after a rejection, and gains no speed. The default is no, since
    # the package cannot see the server's memory. Say yes if your handlers check first and change
    # afterwards. See journal/bugs/rejected-call-commits-its-record.md.
    def may_reject(self, txn: TxnId) -> bool:
        """Whether the handler that has just raised `Rejected` has changed nothing.

        A stateless server is not asked, nor one that has written to its log during the call.
        """
        return False

    async def vote(self, call: Call) -> Vote:
        """A two-phase server must override this. If it is called later, it is asked again."""
        return Vote.ABORT

    def offer(self, txn: TxnId) -> Vote | None:
        """Saves the question, if the vote is known and the records written after each call."""
        return None

    def locks_are_logged(self, txn: TxnId) -> bool:
        """Asked after a recoverable offer: whether recovery would take all its locks again.

        If not, and the server dies after that offer, it stays closed until the transaction ends.
        """
        return False

    def end(self, txn: TxnId, committed: bool) -> Awaitable[None] | None:
        """The transaction is over here: apply or forget its changes. If this raises, so does serve.

        Who hears before the decision, as an immediate server or a reader does, hears false.
        It may be `async def`. Then no later handler, vote, checkpoint or `end` starts until it has
        returned, and the transaction keeps its locks for that long.
        """
        return None

    async def checkpoint(self) -> None:
        """The records take too much room: write a checkpoint, force it, and move the tail."""
        return None
