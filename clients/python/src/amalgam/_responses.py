"""Receives an HTTP response whole, before its request counts as answered.

Some clients return after the head. If the body were lost after that, the caller might send the
request again, and both would commit. Each response can still be read as its client offers.
"""

import http.client
import io
import warnings
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from ._callbacks import awaited, finished
from ._errors import Aborted, Vetoed
from ._token import RECEIPT_HEADER, Status, digest_of, receipt_of, status_of


class Received(NamedTuple):
    """A response, and the exception that its client has raised for its status."""

    response: Any
    error: Exception | None = None

    def receipt(self) -> str | None:
        return receipt_of(self.response)

    def digest(self) -> str | None:
        return digest_of(self.response)

    def status(self) -> Status:
        return status_of(self.response), self.response.headers.get("grpc-status")

    def unwrap(self, doom: Callable[[Aborted], Aborted]) -> Any:
        if isinstance(self.error, Aborted):
            raise doom(self.error)
        if self.error is not None:
            raise self.error
        return self.response


def receive(send: Callable[[], Any]) -> Received:
    try:
        response = finished("send", send())
    except Exception as error:
        return _response_in(error)
    # requests wraps the response of urllib3, and that wraps the standard library's.
    raw = getattr(response, "raw", response)
    if isinstance(plain := getattr(raw, "_fp", raw), http.client.HTTPResponse):
        _buffer(plain)
        raw.chunked = plain.chunked  # urllib3 would look for the chunks again.
    elif hasattr(response, "aread"):  # httpx
        response.read()
    return _unless_redirected(Received(response))


async def receive_async(send: Callable[[], Awaitable[Any]]) -> Received:
    try:
        response = await awaited("send", send())
    except Exception as error:
        return _response_in(error)
    if hasattr(response, "aread"):  # httpx
        await response.aread()
    stream = getattr(response, "content", response)
    if hasattr(stream, "unread_data") and (body := await stream.read()):  # aiohttp
        with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
            stream.unread_data(body)
    return _unless_redirected(Received(response))


def _buffer(response: Any) -> None:
    if not response.isclosed():
        body = response.read()
        response.fp = io.BufferedReader(io.BytesIO(body)) if body else None
        response.length, response.chunked = len(body), False


def _response_in(error: Exception) -> Received:
    """Raises the error, unless it only reports the status of a response."""
    response: Any = getattr(error, "response", error)
    if status_of(response) < 300 or getattr(response, "headers", None) is None:
        raise error
    return _unless_redirected(Received(response, error))


def _unless_redirected(received: Received) -> Received:
    """A token works once. To call the response lost would repeat the transaction in vain."""
    for earlier in getattr(received.response, "history", None) or ():
        if RECEIPT_HEADER in earlier.headers:
            to = earlier.headers.get("location")
            why = f"a client has followed a handler's redirect to {to}: turn its redirects off"
            return Received(earlier, Vetoed(why))
    return received
