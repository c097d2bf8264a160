"""ASGI middleware that joins a request to its caller's transaction.

The caller's end is `tx.request`. The headers are those of Rust's `amalgam-tower`.
"""

import asyncio
import contextvars
import logging
from collections.abc import Awaitable, Callable, Mapping, MutableMapping
from contextlib import AbstractContextManager
from functools import partial
from typing import Any, TypeVar

from ._block import Block
from ._bodies import STREAM_BYTES_MAX, Held
from ._errors import Aborted, Error, Failure, Refused, Rejected, Vetoed, describe, leaves
from ._exchange import unchecked
from ._native import raise_for_status
from ._runtime import running_loop
from ._scope import extend_to
from ._token import DIGEST_HEADER, HELLO_PREFIX, RECEIPT_HEADER, TOKEN_HEADER
from .server import Call, Door
from .server._offspring import handler

__all__ = ["DIGEST_HEADER", "RECEIPT_HEADER", "TOKEN_HEADER", "Join", "joined", "unchecked"]

T = TypeVar("T")
_Message = MutableMapping[str, Any]
_Receive = Callable[[], Awaitable[_Message]]
_Send = Callable[[_Message], Awaitable[None]]
_App = Callable[[_Message, _Receive, _Send], Awaitable[None]]

_SCOPE_KEY = "amalgam"
_REOPENING_PAUSE_S = 0.5
#: Its file would be closed by the time that the response is sent.
_ZERO_COPY = "http.response.zerocopysend"
_NO_RESPONSE = "a handler gave no response"


def joined(request: Mapping[str, Any], door: Door[T]) -> AbstractContextManager[T | None]:
    """The block for all of a request's work: `with joined(request, door) as access:`.

    It gives what `door` gives, or `None` if the request has no token. The request can succeed only
    if the block ends without an exception, whatever its response says. A second block vetoes the
    transaction, and so does work after this one. Takes a scope, or Starlette's `Request`.
    """
    blocks: dict[Door[T], Block[T]] = request.get(_SCOPE_KEY, {})
    if blocks and door not in blocks:
        # `None` would say that there is no transaction, and the endpoint might commit by itself.
        raise Refused("this request has joined by another door: use one `Join`, and `call` others")
    return blocks.get(door, Block())


class Join:
    """Runs each request that has a token behind a door. One without passes untouched.

    The call ends with the last byte of the response, and none of that is sent earlier. So a
    streamed body works inside the transaction, and one over `stream_bytes_max` aborts it.

    A status below 400 vetoes the transaction unless the `joined` block has ended well. A status of
    4xx or a `Rejected` rejects the call, and 5xx or any other exception aborts the transaction.
    A token that is no good gets 403, and one that cannot be checked 503. The application sees
    neither, nor the handshake before a request.
    """

    def __init__(
        self, app: _App, door: Door[Any], stream_bytes_max: int = STREAM_BYTES_MAX
    ) -> None:
        self._app, self._door, self._stream_bytes_max = app, door, stream_bytes_max
        self._serving: asyncio.Task[Any] | None = None

    async def __call__(self, scope: _Message, receive: _Receive, send: _Send) -> None:
        if self._serving is None or self._serving.done():
            await self._start(scope, receive, send)
        if scope["type"] == "lifespan":
            try:
                return await self._app(scope, receive, send)
            finally:
                if self._serving:
                    self._serving.cancel()
                self._serving = None
        name = TOKEN_HEADER.encode()
        token = dict(scope["headers"]).get(name) if scope["type"] == "http" else None
        if token is None:
            # A server may start a request in the context of its connection's previous one.
            inherited = handler.set(handler.get() if _SCOPE_KEY in scope else None)
            try:
                return await self._app(scope, receive, send)
            finally:
                handler.reset(inherited)
        if token.startswith(HELLO_PREFIX.encode()):
            headers = [(RECEIPT_HEADER.encode(), token), (b"cache-control", b"no-store")]
            await send({"type": "http.response.start", "status": 204, "headers": headers})
            return await send({"type": "http.response.body", "body": b""})
        scope["headers"] = [header for header in scope["headers"] if header[0] != name]
        if _ZERO_COPY in (extensions := scope.get("extensions") or {}):
            scope["extensions"] = {it: extensions[it] for it in extensions if it != _ZERO_COPY}
        body = Held(self._stream_bytes_max)
        await _Visit(self._app, scope, receive, send, token, body).run(self._door)

    async def _start(self, scope: _Message, receive: _Receive, send: _Send) -> None:
        try:
            self._serving = running_loop().create_task(_keep_open(self._door))
        except RuntimeError as error:
            # A server takes a mere exception to mean that the application has no start-up.
            if scope["type"] == "lifespan":
                await receive()
                await send({"type": "lifespan.startup.failed", "message": str(error)})
            raise


class _Visit:
    """One request. Its application runs in a task of its own, which an abort can cancel."""

    def __init__(
        self, app: _App, scope: _Message, receive: _Receive, send: _Send, token: bytes, body: Held
    ) -> None:
        self._app, self._scope, self._receive, self._send = app, scope, receive, send
        self._token = token
        #: The response so far.
        self._head: _Message | None = None
        self._body = body
        self._tail: list[_Message] = []
        # A response may show what is not committed, and is true only within its transaction.
        self._ours = {RECEIPT_HEADER.encode(): token, b"cache-control": b"no-store"}
        # Until the handler has a response. This matches no run that had one.
        self._ours[DIGEST_HEADER.encode()] = b"none"
        self._context = contextvars.copy_context()
        self._task: asyncio.Task[None] | None = None
        #: Known once the response is complete.
        self._status: asyncio.Future[int] = asyncio.Future()
        self._has_replied = asyncio.Event()
        self._is_client_gone = False

    async def run(self, door: Door[Any]) -> None:
        try:
            try:
                await door._enter(self._token.decode("latin-1"), partial(self._work, door))
            except Error as error:
                return await self._answer(403 if isinstance(error, Refused) else 503, error, [])
            self._has_replied.set()
            if self._task and self._status.done() and not self._status.cancelled():
                await self._task
            else:
                await self._answer_in_its_place()
        finally:
            self._status.cancel()
            if self._task:
                self._task.cancel()

    async def _work(self, door: Door[Any], call: Call, given: object) -> None:
        block = Block(call, given)

        async def run_app() -> None:
            await self._app(self._scope, self._listen, partial(self._hold, call, block))

        if not self._status.cancelled():
            self._scope[_SCOPE_KEY] = {door: block}
            self._context.run(handler.set, handler.get())
            extend_to(self._context)
            self._task = asyncio.create_task(run_app(), context=self._context)
            either: list[asyncio.Future[Any]] = [self._task, self._status]
            try:
                await asyncio.wait(either, return_when="FIRST_COMPLETED")
            except asyncio.CancelledError:
                self._status.cancel()
                raise
            finally:
                # The server's `end` waits for this handler, and so for the application.
                if self._status.cancelled() and self._task.cancel():
                    await asyncio.wait([self._task])
        if self._task is None or self._status.cancelled():
            raise Failure("a request was cut short")
        if not self._status.done():
            self._digest(call, describe(self._stand_in()[1]).encode())
            if self._is_client_gone and self._stand_in()[0] == 500:
                raise Failure("a request was cut short")
            self._task.result()
            # An application stops its body without an error when its client has gone.
            raise Failure("a response was cut short") if self._head else Vetoed(_NO_RESPONSE)
        raise_for_status(self._status.result())

    async def _listen(self) -> _Message:
        """The application's `receive`."""
        message = await self._receive()
        self._is_client_gone |= message["type"] == "http.disconnect"
        return message

    async def _hold(self, call: Call, block: Block[Any], message: _Message) -> None:
        """The application's `send`. The last message waits until the call has ended."""
        if self._status.done():
            raise Refused("the response is over")
        try:
            is_last = self._add(message)
        except Refused as refusal:
            logging.getLogger("amalgam").error("a response is refused: %s", refusal)
            raise call._doom(Vetoed(str(refusal))) from None
        if not is_last or not (head := self._head):
            return
        if head["status"] < 400:
            block.ensure_success()
        call._flows.excuse()
        # A gateway may pass on the headers of another response, with that one's receipt.
        others = [it for it in head.get("headers", ()) if it[0].lower() not in self._ours]
        others += self._missing_length(head)
        rest = [{**it, "body": len(it.get("body", b""))} for it in self._tail]
        bodies = [it.get("body", b"") for it in self._tail]
        self._digest(call, b"".join([repr((head["status"], others, rest)).encode(), *bodies]))
        self._status.set_result(head["status"])
        await self._has_replied.wait()
        await self._send({**head, "headers": [*others, *self._ours.items()]})
        for held in self._tail:
            await self._send(held)

    def _missing_length(self, head: _Message) -> list[tuple[bytes, bytes]]:
        """Without one, a body that is cut short in HTTP/1.0 would pass for whole."""
        names = {name.lower() for name, _ in head.get("headers", ())}
        body = self._tail[0].get("body")
        if not body or head.get("trailers") or names & {b"content-length", b"transfer-encoding"}:
            return []
        return [(b"content-length", b"%d" % len(body))]

    def _digest(self, call: Call, response: bytes) -> None:
        self._ours[DIGEST_HEADER.encode()] = call.digest_response(response).encode()

    def _add(self, message: _Message) -> bool:
        """Returns whether the response is complete."""
        match message["type"]:
            case "http.response.start":
                if self._head:
                    raise Refused("a response began twice")
                self._head = message
                return False
            case "http.response.body":
                self._body.add(message.get("body", b""))
                if message.get("more_body"):
                    return False
                self._tail.append({**message, "body": bytes(self._body)})
            case "http.response.pathsend":
                self._tail.append(message)
            case "http.response.trailers":
                self._tail.append(message)
                return not message.get("more_trailers")
            case "http.response.zerocopysend":
                raise Refused("a response in a transaction cannot use zerocopysend")
            case _:
                return False  # Early hints and pushes are optional.
        return not (self._head and self._head.get("trailers"))

    async def _answer_in_its_place(self) -> None:
        """With the receipt, or the caller would take a veto for a lost response, and try again."""
        status, cause = self._stand_in()
        # A handler that outlives its cancellation must not answer too.
        self._status.cancel()
        if self._task:
            self._task.cancel()
        await self._answer(status, cause, list(self._ours.items()))

    def _stand_in(self) -> tuple[int, Error]:
        """The response for a handler that has given none."""
        task = self._task
        error = task.exception() if task and task.done() and not task.cancelled() else None
        cause = leaves(error)[0] if error else Failure("the transaction is over")
        if isinstance(cause, Rejected | Aborted):
            return 409 if isinstance(cause, Rejected) else 503, cause
        return 500, Vetoed("the handler failed")

    async def _answer(self, status: int, why: Error, headers: list[tuple[bytes, bytes]]) -> None:
        headers = [(b"content-type", b"text/plain; charset=utf-8"), *headers]
        await self._send({"type": "http.response.start", "status": status, "headers": headers})
        await self._send({"type": "http.response.body", "body": describe(why).encode()})


async def _keep_open(door: Door[Any]) -> None:
    """Nobody awaits this, so it must not give up. In a reload the old process keeps the name."""
    while True:
        try:
            await door.serve()
        except Exception:
            logging.getLogger("amalgam").exception("the door is shut, and is tried again")
        await asyncio.sleep(_REOPENING_PAUSE_S)
