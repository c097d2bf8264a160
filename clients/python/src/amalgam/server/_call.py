"""A handler's part in its transaction."""

import asyncio
import hashlib
import math
import time
from typing import Any

from .._caller import AsyncCaller
from .._errors import Vetoed
from .._flows import Flows
from .._id import TxnId
from .._link import Link

_HAS_RACED = 2048


class Call(AsyncCaller):
    """The call that a handler answers, or the request for a vote. It can call other servers."""

    def __init__(
        self,
        link: Link,
        txn: TxnId,
        age: int,
        within: int | None,
        is_late: bool,
        marks: int = 0,
        timeout_ms: int = 0,
        callers: int = 0,
    ) -> None:
        flows = Flows(voter=id(link)) if within is None else Flows(callers)
        super().__init__(link, txn, age, flows=flows, within=within)
        #: Votes are being collected, so readers may have let go, and no new lock may be taken.
        self.is_late = is_late
        #: What the daemon says of its place in a lock's queue.
        self._marks = marks
        self._turn = asyncio.Lock() if marks & _HAS_RACED else None
        self._timeout_ms = timeout_ms
        #: When it will have waited for half of the time that it came with.
        self._late_at = time.monotonic() + timeout_ms / 2000 if timeout_ms else math.inf
        #: The unfinished work of its threads, while those could change the server's state.
        self._threads: set[asyncio.Future[Any]] | None = None
        self._has_waited = False
        self._has_ended = False
        #: For a voter: the server was called after it was asked, so the daemon ignores this vote.
        self._is_overtaken = False
        self._digest: bytes | None = None
        #: For a request over HTTP whose `joined` block has ended: the veto for any further work.
        self._after_block: Vetoed | None = None

    def _ensure_open(self) -> None:
        super()._ensure_open()
        if self._after_block:
            raise self._doom(self._after_block)

    def digest_response(self, response: bytes) -> str:
        """For work behind a door, once its response is complete, be that a rejection.

        Returns a short text to send with the response, for the `digest` of the caller's `carry`.
        """
        digest = hashlib.blake2b(response, digest_size=8).hexdigest()
        self._digest = digest.encode()
        return digest
