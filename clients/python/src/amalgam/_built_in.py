"""Tells the requests that a store answers itself from those for a handler."""

BUILT_IN_PREFIX = b"\xffamalgam\xff?"
_ESCAPED = BUILT_IN_PREFIX + b"\0"


def is_built_in(payload: bytes) -> bool:
    return payload.startswith(BUILT_IN_PREFIX) and not payload.startswith(_ESCAPED)


def escape(request: bytes) -> bytes:
    return _replace_prefix(request, BUILT_IN_PREFIX, _ESCAPED)


def unescape(payload: bytes) -> bytes:
    return _replace_prefix(payload, _ESCAPED, BUILT_IN_PREFIX)


def _replace_prefix(data: bytes, old: bytes, new: bytes) -> bytes:
    return new + data[len(old) :] if data.startswith(old) else data
