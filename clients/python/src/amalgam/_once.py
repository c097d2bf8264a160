"""The owner's side of an idempotent request. `store.proto` defines what it asks of the store."""

import ast
import hashlib
import io
import pickle
from contextlib import suppress
from typing import Any, TypedDict

from ._built_in import BUILT_IN_PREFIX
from ._errors import Rejected, Vetoed
from ._link import as_bytes
from ._transaction import AsyncTransaction
from ._wire import local_pb2 as local
from ._wire import store_pb2

_REPLY_PREFIX = b"\xffamalgam\xff!"
_RESULT_BYTES_MAX = 256 << 10
#: The text of a Python literal.
_LITERAL = store_pb2.ENCODING_TEXT
_KEEP_S = 24 * 3600
_KEEP_MS_MAX = 1 << 62


class OnceOptions(TypedDict, total=False):
    """What makes `transact` or `run_plan` idempotent."""

    #: The client's name for the request, of 1 to 1,024 bytes.
    key: bytes | str
    #: The host and the name of the recoverable store that keeps the result.
    at: tuple[int, str]
    #: What is asked for. The same key with another request is `Rejected`. Without this, a
    #: plan's calls are its request.
    request: bytes | str
    #: For how many seconds the result is kept. The default is a day.
    keep: float


class Once:
    def __init__(
        self,
        key: bytes | str,
        at: tuple[int, str],
        request: bytes | str | None = None,
        keep: float = _KEEP_S,
    ) -> None:
        if not keep > 0:
            raise ValueError(f"`keep` must be a positive number of seconds, not {keep}")
        if isinstance(at, str | bytes):
            raise TypeError(
                "`at` needs a host and the name of a store, such as (1, 'stock'). "
                f"For the service {at!r}, give its first host and the name of its server"
            )
        self._has_request = request is not None
        fingerprint = hashlib.sha256(as_bytes(b"" if request is None else request)).digest()
        self._request = store_pb2.FindResult(key=as_bytes(key), fingerprint=fingerprint)
        self._host, self._store = at
        self._keep_ms = round(min(keep * 1000, _KEEP_MS_MAX))
        #: Whether the store has expired results, which may be what fills it.
        self.has_expired = False
        self._keeps_encodings = False

    def for_plan(self) -> local.PlanKey:
        return local.PlanKey(
            host=self._host,
            store=self._store,
            key=self._request.key,
            fingerprint=self._request.fingerprint if self._has_request else None,
            keep_ms=self._keep_ms,
        )

    async def find(self, tx: AsyncTransaction) -> tuple[Any] | None:
        """Locks the key, and returns its result if it has one."""
        tx._is_indivisible = True
        reply = await self._ask(tx, store_pb2.StoreRequest(find_result=self._request))
        self.has_expired, self._keeps_encodings = reply.has_expired, reply.HasField("encoding")
        return (_decode(reply),) if reply.HasField("result") else None

    async def keep(self, tx: AsyncTransaction, result: object) -> None:
        keep = store_pb2.KeepResult(request=self._request, keep_ms=self._keep_ms)
        keep.encoding, keep.result = _LITERAL, repr(plain := _plain(result)).encode()
        # Earlier releases can read only a literal, but that has up to four characters for a byte.
        if len(keep.result) > _RESULT_BYTES_MAX and self._keeps_encodings:
            keep.encoding, keep.result = store_pb2.ENCODING_PICKLE, pickle.dumps(plain, protocol=4)
        await self._ask(tx, store_pb2.StoreRequest(keep_result=keep))

    async def delete_expired(self, tx: AsyncTransaction) -> None:
        request = store_pb2.StoreRequest(delete_expired=store_pb2.DeleteExpired())
        self.has_expired = (await self._ask(tx, request)).has_expired

    async def _ask(
        self, tx: AsyncTransaction, request: store_pb2.StoreRequest
    ) -> store_pb2.StoreReply:
        reply = await tx._call(
            self._host, self._store, BUILT_IN_PREFIX + request.SerializeToString()
        )
        if not reply.startswith(_REPLY_PREFIX):
            server = f"{self._store} on host {self._host}"
            raise tx._doom(Vetoed(f"{server} is no store, or was built with an older SDK"))
        return store_pb2.StoreReply.FromString(reply.removeprefix(_REPLY_PREFIX))


class _PlainUnpickler(pickle.Unpickler):
    """Makes only plain values, and so runs no code."""

    def find_class(self, module: str, name: str) -> type[complex]:
        if (module, name) != ("builtins", "complex"):
            raise pickle.UnpicklingError(f"{module}.{name} is not a plain value")
        return complex


def _decode(reply: store_pb2.StoreReply) -> Any:
    if reply.encoding == store_pb2.ENCODING_REPLIES:
        raise Rejected("the idempotency key was used for a plan")
    try:
        if not reply.HasField("encoding") or reply.encoding == _LITERAL:
            return ast.literal_eval(reply.result.decode())
        if reply.encoding == store_pb2.ENCODING_PICKLE:
            return _PlainUnpickler(io.BytesIO(reply.result)).load()
    except (ValueError, SyntaxError, pickle.UnpicklingError) as error:
        raise Rejected("the idempotency key has a result that Python cannot read") from error
    return reply.result


def _plain(result: object) -> object:
    """The same value, made only of the built-in types."""
    with suppress(ValueError, SyntaxError):
        if (plain := ast.literal_eval(repr(result))) == result:
            return plain
    raise TypeError(
        "work with an idempotency key must return bytes, text, a number or None, "
        f"or a tuple, list, set or dict of those, but it returned {result!r:.100}"
    )
