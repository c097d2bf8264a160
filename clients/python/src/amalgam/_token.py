"""The caller's end of a call that travels by a transport of its own."""

import asyncio
from typing import Any, Protocol

from ._link import Link
from ._wire import local_pb2 as local

TOKEN_HEADER = "amalgam-token"
RECEIPT_HEADER = "amalgam-receipt"
_OURS = (TOKEN_HEADER, "cache-control")


class Response(Protocol):
    @property
    def headers(self) -> Any: ...


def with_token(arguments: dict[str, Any], token: str) -> dict[str, Any]:
    """An HTTP client's keyword arguments, with the token and a word to any cache on the way."""
    given = dict(arguments.get("headers") or ())
    headers = {name: value for name, value in given.items() if name.lower() not in _OURS}
    ours = {TOKEN_HEADER: token, "cache-control": "no-cache, no-store"}
    return {**arguments, "headers": headers | ours}


def receipt_of(response: Response) -> str | None:
    """A response that has none, and is no mere failure, counts as having a wrong one."""
    receipt: str | None = response.headers.get(RECEIPT_HEADER)
    return receipt or (None if _is_turned_away(response) else "none")


def _is_turned_away(response: Response) -> bool:
    """Whether it says only that the request got nowhere. A cache keeps 404 and 410 unasked."""
    status = getattr(response, "status_code", None) or getattr(response, "status", 0)
    return isinstance(status, int) and status >= 400 and status not in (404, 410)


class Token:
    """A call that is outstanding until it is recalled, and then `returned`."""

    text = ""
    has_receipt = False
    #: What came back passes for an answer and is not the handler's, as if from a cache.
    has_wrong_receipt = False

    def __init__(self, link: Link, recall: local.Recall, returned: asyncio.Future[Any]) -> None:
        self.returned = returned
        self._link = link
        self._recall: local.Recall | None = recall

    def note(self, receipt: str | None) -> None:
        self.has_receipt = receipt == self.text
        self.has_wrong_receipt = bool(receipt) and not self.has_receipt

    def recall(self) -> None:
        if self._recall is not None:
            self._recall.has_receipt = self.has_receipt
            self._link.send(self._recall)
            self._recall = None
