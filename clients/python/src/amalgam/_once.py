"""The owner's side of an idempotent request. `store.proto` defines what it asks of the store."""

import ast
import hashlib
from contextlib import suppress
from typing import Any, TypedDict

from ._caller import BUILT_IN_PREFIX
from ._errors import Vetoed
from ._link import as_bytes
from ._transaction import AsyncTransaction
from ._wire import store_pb2

_REPLY_PREFIX = b"\xffamalgam\xff!"
_KEEP_S = 24 * 3600
_KEEP_MS_MAX = 1 << 62


class OnceOptions(TypedDict, total=False):
    """What makes `transact` idempotent."""

    #: The client's name for the request, of 1 to 1,024 bytes.
    key: bytes | str
    #: The host and the name of the recoverable store that keeps the result.
    at: tuple[int, str]
    #: What is asked for. The same key with another request is `Rejected`.
    request: bytes | str
    #: For how many seconds the result is kept. The default is a day.
    keep: float


class Once:
    def __init__(
        self,
        key: bytes | str,
        at: tuple[int, str],
        request: bytes | str = b"",
        keep: float = _KEEP_S,
    ) -> None:
        if not keep > 0:
            raise ValueError(f"`keep` must be a positive number of seconds, not {keep}")
        fingerprint = hashlib.sha256(as_bytes(request)).digest()
        self._request = store_pb2.FindResult(key=as_bytes(key), fingerprint=fingerprint)
        self._host, self._store = at
        self._keep_ms = round(min(keep * 1000, _KEEP_MS_MAX))

    async def find(self, tx: AsyncTransaction) -> tuple[Any] | None:
        """Locks the key, and returns its result if it has one."""
        tx._is_indivisible = True
        reply = await self._ask(tx, store_pb2.StoreRequest(find_result=self._request))
        return (ast.literal_eval(reply.result.decode()),) if reply.HasField("result") else None

    async def keep(self, tx: AsyncTransaction, result: object) -> None:
        keep = store_pb2.KeepResult(
            request=self._request, result=_literal(result), keep_ms=self._keep_ms
        )
        await self._ask(tx, store_pb2.StoreRequest(keep_result=keep))

    async def _ask(
        self, tx: AsyncTransaction, request: store_pb2.StoreRequest
    ) -> store_pb2.StoreReply:
        reply = await tx._call(
            self._host, self._store, BUILT_IN_PREFIX + request.SerializeToString(), is_built_in=True
        )
        if not reply.startswith(_REPLY_PREFIX):
            server = f"{self._store} on host {self._host}"
            raise tx._doom(Vetoed(f"{server} is no store, or was built with an older SDK"))
        return store_pb2.StoreReply.FromString(reply.removeprefix(_REPLY_PREFIX))


def _literal(result: object) -> bytes:
    """Unlike JSON this keeps bytes and tuples, and unlike a pickle it runs no code when read."""
    with suppress(ValueError, SyntaxError):
        if ast.literal_eval(text := repr(result)) == result:
            return text.encode()
    raise TypeError(
        "work with an idempotency key must return bytes, text, a number or None, "
        f"or a tuple, list, set or dict of those, but it returned {result!r:.100}"
    )
