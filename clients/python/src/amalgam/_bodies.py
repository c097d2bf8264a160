"""Reads the streamed body of an HTTP request to its end, before the request gets its token."""

from collections.abc import AsyncIterable, Iterable, Sized
from typing import Any

from ._errors import Refused

#: The limit on a streamed request, and the default limit on a streamed response.
STREAM_BYTES_MAX = 16 << 20

#: What httpx, requests, aiohttp and urllib3 call the body.
_NAMES = ("content", "data", "body")


class Held:
    """The pieces of a body so far. One that comes in one piece is in memory, and has no limit."""

    def __init__(self, bytes_max: int = STREAM_BYTES_MAX) -> None:
        self._data, self._bytes_max = bytearray(), bytes_max

    def add(self, piece: bytes | str) -> None:
        data = piece.encode() if isinstance(piece, str) else piece
        if data and self._data and len(self._data) + len(data) > self._bytes_max:
            raise Refused(f"a streamed body is over the limit of {self._bytes_max} bytes")
        self._data += data

    def __bytes__(self) -> bytes:
        return bytes(self._data)


def complete(args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[list[Any], dict[str, Any]]:
    """An HTTP client's arguments, with bytes in the place of each stream."""
    bodies = {name: _read(kwargs[name]) for name in _NAMES if name in kwargs}
    return [_read(it) for it in args], kwargs | bodies


async def complete_async(
    args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[list[Any], dict[str, Any]]:
    bodies = {name: await _read_async(kwargs[name]) for name in _NAMES if name in kwargs}
    return [await _read_async(it) for it in args], kwargs | bodies


def _read(body: object) -> object:
    is_file = hasattr(body, "read") and hasattr(body, "seekable") and body.seekable()
    if is_file or isinstance(body, Sized) or not isinstance(body, Iterable):
        return body
    held = Held()
    for piece in body:
        held.add(piece)
    return bytes(held)


async def _read_async(body: object) -> object:
    if not isinstance(body, AsyncIterable):
        return _read(body)
    held = Held()
    # A stream of aiohttp's would otherwise be read by lines, and fail at a long one.
    async for piece in body.iter_any() if hasattr(body, "iter_any") else body:
        held.add(piece)
    return bytes(held)
