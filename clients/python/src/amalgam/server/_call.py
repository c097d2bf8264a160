"""A handler's part in its transaction."""

from .._caller import AsyncCaller
from .._errors import Vetoed
from .._id import TxnId
from .._link import Link


class Call(AsyncCaller):
    """The call that a handler answers, or the request for a vote. It can call other servers."""

    def __init__(self, link: Link, txn: TxnId, age: int, within: int | None, is_late: bool) -> None:
        super().__init__(link, txn, age, within=within)
        #: Votes are being collected, so readers may have let go, and no new lock may be taken.
        self.is_late = is_late
        self._has_ended = False
        self._veto: Vetoed | None = None

    def _doom(self, why: str) -> Vetoed:
        """Aborts the transaction even if the handler swallows the exception."""
        self._veto = Vetoed(why)
        return self._veto
