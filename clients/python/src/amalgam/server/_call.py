"""A handler's part in its transaction."""

import hashlib

from .._caller import AsyncCaller
from .._id import TxnId
from .._link import Link

_BLOCKER, _CAN_YIELD, _BACKLOG, _THRASHING = 1, 2, 4, 8


class Call(AsyncCaller):
    """The call that a handler answers, or the request for a vote. It can call other servers."""

    def __init__(
        self, link: Link, txn: TxnId, age: int, within: int | None, is_late: bool, marks: int = 0
    ) -> None:
        super().__init__(link, txn, age, within=within)
        #: Votes are being collected, so readers may have let go, and no new lock may be taken.
        self.is_late = is_late
        #: Others wait for its locks, so it should go first in this server's queues.
        self.is_blocker = bool(marks & _BLOCKER)
        #: Its owner has tries to spare, so it should not join a long queue.
        self.can_yield = bool(marks & _CAN_YIELD)
        #: It has been failing for long, and must not keep fresh work out.
        self.is_backlog = bool(marks & _BACKLOG)
        #: Locks are thrashing, so it should not queue behind anybody for one that is busy.
        self.sees_thrashing = bool(marks & _THRASHING)
        self._has_waited = False
        self._has_ended = False
        #: For a voter: the server was called after it was asked, so the daemon ignores this vote.
        self._is_overtaken = False
        self._digest: bytes | None = None

    def digest_response(self, response: bytes) -> str:
        """For work behind a door, once its response is complete, be that a rejection.

        Returns a short text to send with the response, for the `digest` of the caller's `carry`.
        """
        digest = hashlib.blake2b(response, digest_size=8).hexdigest()
        self._digest = digest.encode()
        return digest
