"""The caller's end of a call that travels by a transport of its own."""

import asyncio
from typing import Any, Protocol

from ._link import Link
from ._wire import local_pb2 as local

TOKEN_HEADER = "amalgam-token"
RECEIPT_HEADER = "amalgam-receipt"


class Response(Protocol):
    @property
    def headers(self) -> Any: ...


def with_token(arguments: dict[str, Any], token: str) -> dict[str, Any]:
    """An HTTP client's keyword arguments, with one more header."""
    return {**arguments, "headers": {**dict(arguments.get("headers") or ()), TOKEN_HEADER: token}}


def receipt_of(response: Response) -> str | None:
    receipt: str | None = response.headers.get(RECEIPT_HEADER)
    return receipt


class Token:
    """A call that is outstanding until it is recalled, and then `returned`."""

    text = ""

    def __init__(self, link: Link, recall: local.Recall, returned: asyncio.Future[Any]) -> None:
        self.returned = returned
        self._link = link
        self._recall: local.Recall | None = recall
        self._has_receipt = False

    def note(self, receipt: str | None) -> None:
        self._has_receipt = receipt == self.text

    def recall(self) -> None:
        if self._recall is not None:
            self._recall.has_receipt = self._has_receipt
            self._link.send(self._recall)
            self._recall = None
