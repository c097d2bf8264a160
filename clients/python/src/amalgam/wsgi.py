"""WSGI middleware that joins a request's SQL to its caller's transaction. See docs/flask.md."""

import logging
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractContextManager, ExitStack
from typing import Any, Protocol
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from ._bodies import STREAM_BYTES_MAX, Held
from ._errors import Refused, Vetoed, describe
from ._sql_call import NO_DIGEST, SqlCall, status_for
from ._token import DIGEST_HEADER, HELLO_PREFIX, RECEIPT_HEADER, TOKEN_HEADER

__all__ = ["Join"]

_Headers = list[tuple[str, str]]

_TOKEN_KEY = "HTTP_" + TOKEN_HEADER.upper().replace("-", "_")
_CALL_KEY = "amalgam.call"
_PLAIN = [("content-type", "text/plain; charset=utf-8")]

_logger = logging.getLogger("amalgam")


class _Database(Protocol):
    def _call(self, token: str) -> AbstractContextManager[SqlCall]: ...


class Join:
    """Runs each request that has a token in its caller's transaction. One without passes untouched.

    `database` is an `amalgam.sqlalchemy.Database`. The call ends with the last byte of the
    response, and none of that is sent earlier. A status of 4xx rejects the call, and 5xx or an
    exception aborts the transaction.
    """

    def __init__(
        self, app: WSGIApplication, database: _Database, stream_bytes_max: int = STREAM_BYTES_MAX
    ) -> None:
        self._app, self._database, self._stream_bytes_max = app, database, stream_bytes_max

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        token = environ.get(_TOKEN_KEY)
        if token is None:
            return self._app(environ, start_response)
        # A response may show what is not committed, and is true only within its transaction.
        ours = {RECEIPT_HEADER: token, "cache-control": "no-store"}
        if token.startswith(HELLO_PREFIX):
            start_response("204 No Content", [*ours.items()])
            return []
        with ExitStack() as stack:
            try:
                call = stack.enter_context(self._database._call(token))
            except Exception as error:
                _logger.warning("a request could not join: %s", error)
                start_response(f"{status_for(error)} Not Joined", [*_PLAIN])
                return [b"this request could not join"]
            try:
                status, headers, body = self._run({**environ, _CALL_KEY: call})
                ours[DIGEST_HEADER] = call.end_as(int(status[:3]), headers, body)
            except Exception as error:
                _logger.exception("a joined request has failed")
                call.veto(describe(error) if isinstance(error, Vetoed) else repr(error))
                status, headers, body = "500 Internal Server Error", _PLAIN, b"the handler failed"
                ours[DIGEST_HEADER] = NO_DIGEST
        if body:
            # Without one, a body that is cut short in HTTP/1.0 would pass for whole.
            ours["content-length"] = str(len(body))
        # A gateway may pass on the headers of another response, with that one's receipt.
        others = [it for it in headers if it[0].lower() not in ours]
        start_response(status, [*others, *ours.items()])
        return [body]

    def _run(self, environ: WSGIEnvironment) -> tuple[str, _Headers, bytes]:
        """A streamed body may run SQL or fail, so it is read while that still counts."""
        body = Held(self._stream_bytes_max)
        heads: list[tuple[str, _Headers]] = []

        def start(status: str, headers: _Headers, error: Any = None) -> Callable[[bytes], object]:
            if error and error[1] and bytes(body):
                raise error[1]
            heads.append((status, headers))
            return body.add

        pieces = self._app(environ, start)
        try:
            for piece in pieces:
                body.add(piece)
        finally:
            if close := getattr(pieces, "close", None):
                close()
        if not heads:
            raise Vetoed("a handler gave no response")
        return *heads[-1], bytes(body)


def _call_of(environ: Mapping[str, Any]) -> SqlCall | None:
    """Without `Join` a view would commit by itself, and would do so on every try."""
    if "wsgi.version" not in environ:
        raise Refused("this is no WSGI environment: in Flask, pass `request.environ`")
    if _TOKEN_KEY in environ and _CALL_KEY not in environ:
        raise Refused("a request with a token has not joined: wrap the app in `amalgam.wsgi.Join`")
    return environ.get(_CALL_KEY)
