"""The caller's end of a call that travels by a transport of its own."""

import asyncio
from collections.abc import Callable
from typing import Any, Protocol, TypeVar

from ._callbacks import finished
from ._errors import Aborted, Vetoed
from ._link import Link
from ._native import compare_response
from ._wire import local_pb2 as local

T = TypeVar("T")

TOKEN_HEADER = "amalgam-token"
RECEIPT_HEADER = "amalgam-receipt"
DIGEST_HEADER = "amalgam-digest"
#: Begins the nonce that takes the place of a token in a handshake.
HELLO_PREFIX = "hello-"

#: A response's HTTP status, and its gRPC code.
Status = tuple[int, str | None]


class Response(Protocol):
    @property
    def headers(self) -> Any: ...


def with_token(
    arguments: dict[str, Any], token: str, without: tuple[str, ...] = ()
) -> dict[str, Any]:
    """An HTTP client's keyword arguments, with the token and a word to any cache on the way."""
    given = arguments.get("headers") or {}
    ours = {TOKEN_HEADER: token, "cache-control": "no-cache, no-store"}
    # A name may come several times, in pairs or in a mapping such as aiohttp's.
    pairs = given.items() if hasattr(given, "items") else given
    headers = [*(it for it in pairs if _lower(it[0]) not in (*ours, *without)), *ours.items()]
    by_name = dict(headers)
    return {
        **arguments,
        "headers": by_name if len(by_name) == len(headers) else _like(given, headers),
    }


def _lower(name: str | bytes) -> str:
    return (name.decode("latin-1") if isinstance(name, bytes) else name).lower()


def _like(given: Any, pairs: list[Any]) -> Any:
    """Headers with a repeated name, of a type that the client is known to take."""
    if not hasattr(given, "add") or not hasattr(given, "items"):
        return pairs
    return type(given)(pairs)


def receipt_of(response: Response) -> str | None:
    """A response that has none, and is no mere failure, counts as having a wrong one."""
    receipt: str | None = response.headers.get(RECEIPT_HEADER)
    return receipt or (None if _is_turned_away(response) else "none")


def digest_of(response: Response) -> str | None:
    digest: str | None = response.headers.get(DIGEST_HEADER)
    return digest


def status_of(response: object) -> int:
    status = getattr(response, "status_code", None) or getattr(response, "status", 0)
    return status if isinstance(status, int) else 0


def _is_turned_away(response: Response) -> bool:
    """Whether it says only that the request got nowhere. A cache keeps 404 and 410 unasked."""
    return (status := status_of(response)) >= 400 and status not in (404, 410)


class Token:
    """A call that is outstanding until it is recalled, and then `returned`."""

    text = ""
    has_receipt = False
    #: What came back passes for an answer and is not the handler's, as if from a cache.
    has_wrong_receipt = False
    #: What came with the receipt, if the issuer compares digests.
    _digest: str | None = None
    _status: Status | None = None

    def __init__(self, link: Link, recall: local.Recall, returned: asyncio.Future[Any]) -> None:
        self.returned = returned
        self._link = link
        self._recall: local.Recall | None = recall

    def note(
        self,
        response: T,
        find_receipt: Callable[[T], str | None],
        find_digest: Callable[[T], str | None] | None,
        find_status: Callable[[T], Status] | None,
    ) -> None:
        receipt = finished("receipt", find_receipt(response))
        if find_digest and receipt == self.text:
            self._digest = finished("digest", find_digest(response)) or ""
            self._status = find_status(response) if find_status else None
        self.has_receipt = receipt == self.text
        self.has_wrong_receipt = bool(receipt) and not self.has_receipt

    def judge(self) -> Aborted | None:
        """Once it has returned: the abort, if its return does not bear the response out."""
        notice = self.returned.result()
        if not isinstance(notice, local.Returned) or notice.result.HasField("aborted"):
            return None
        if self.has_wrong_receipt:
            # No retry follows, since a service outside of the transaction may have done the work.
            return Vetoed("a response was not the handler's")
        if self._digest is None:
            return None
        try:
            compare_response(notice.result.SerializeToString(), self._digest, self._status)
        except Aborted as abort:
            return abort
        return None

    def recall(self) -> None:
        if self._recall is not None:
            self._recall.has_receipt = self.has_receipt
            self._link.send(self._recall)
            self._recall = None
