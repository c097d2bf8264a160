"""Calls, as owners and servers alike make them."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

from ._errors import Disconnected, Failure, Refused, Rejected, Timeout, Vetoed, abort_from_wire
from ._id import TxnId, id_to_wire
from ._link import Link, answer, within_limit
from ._wire import local_pb2 as local

_NAME_BYTES_MAX = 128


@asynccontextmanager
async def before_commit(deadline: float | None) -> AsyncIterator[None]:
    """Until commit is asked for, a daemon that is lost or silent means an abort."""
    try:
        async with asyncio.timeout_at(deadline):
            yield
    except TimeoutError:
        raise Timeout("its deadline passed") from None
    except Disconnected as error:
        raise Failure(str(error)) from None


class AsyncCaller:
    """Makes calls for one transaction: an owner until it commits, a handler until it returns."""

    def __init__(
        self,
        link: Link,
        txn: TxnId,
        age: int,
        *,
        within: int | None = None,
        deadline: float | None = None,
    ) -> None:
        #: The transaction.
        self.id = txn
        #: When its first try began, in microseconds. The youngest in a deadlock is the victim.
        self.age = age
        #: The host that this process is on.
        self.host = link.welcome.host
        self._link = link
        self._within = within
        self._deadline = deadline
        self._outstanding: set[asyncio.Future[Any]] = set()
        self._is_over = False

    async def call(self, host: int, service: str, request: bytes | str) -> bytes:
        """Calls a server, which thereby joins the transaction. Calls may run in parallel.

        Cancelling this does not recall the call: what it does is still part of the transaction.
        """
        if len(service.encode()) > _NAME_BYTES_MAX:
            raise Refused(f"a server's name has at most {_NAME_BYTES_MAX} bytes")
        call = local.Call(
            txn=id_to_wire(self.id),
            host=host,
            service=service,
            payload=within_limit(request),
            within=self._within,
        )
        result = (await self._ask(call)).result
        match result.WhichOneof("answer"):
            case "reply":
                return bytes(result.reply)
            case "rejected":
                raise Rejected(result.rejected)
            case "aborted":
                raise abort_from_wire(result.aborted)
        raise Vetoed("a server's answer was empty")

    async def _ask(self, request: Any) -> Any:
        self._ensure_open()
        asked = self._link.ask(request)
        self._outstanding.add(asked)
        asked.add_done_callback(self._outstanding.discard)
        async with before_commit(self._deadline):
            return await answer(asked)

    def _ensure_open(self) -> None:
        if self._is_over:
            raise Refused(f"the time for work in {self.id} is over")

    async def _settle(self) -> None:
        """Allows no more calls, and waits for all to return, abandoned ones too.

        The daemon takes no commit, reply or vote before that.
        """
        self._is_over = True
        if self._outstanding:
            await asyncio.wait(self._outstanding)
