"""Sends no success before the commit of a transaction that lies around a web request's endpoint.

FastAPI ends a dependency only after the response, unless that has `scope="function"`. A plain ASGI
middleware always ends after it. An owner has no middleware of ours, so this hooks into the
frameworks and uvicorn as they are imported. It also gives an endpoint the scope of a `def`
dependency.
"""

import functools
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, MutableMapping
from contextlib import AbstractContextManager, asynccontextmanager, contextmanager
from typing import Any

from ._bodies import STREAM_BYTES_MAX
from ._errors import Refused, Timeout
from ._imports import after_import
from ._scope import Scope, borrowed, innermost

_Message = MutableMapping[str, Any]
_Send = Callable[[_Message], Awaitable[None]]
_App = Callable[[_Message, Any, _Send], Awaitable[None]]

#: In a request's ASGI scope: the `_Response` outside the middleware that it is passing.
_ENCLOSING = "amalgam.response"
_STREAM = (
    "a streamed response waits for the commit, and {}: end the transaction before the response, "
    'as by `Depends(.., scope="function")`, or begin it within the stream'
)


class _Response:
    """Holds what an application sends while one of its own transactions is open."""

    def __init__(self, send: _Send, looks_at_sender: bool) -> None:
        self._send = send
        self._around = innermost()
        self._looks_at_sender = looks_at_sender
        self._owners: list[Scope] = []
        self._held: list[_Message] = []
        self._bytes = 0
        self._has_begun = False

    def note_owners(self) -> None:
        """The running code is within these blocks. Those of other tasks are no part of it."""
        scope = innermost()
        while scope and scope is not self._around:
            if scope.is_owner and not scope.has_ended:
                self._owners.append(scope)
            scope = scope.outer

    async def send(self, message: _Message) -> None:
        if message["type"] == "http.response.start":
            if self._looks_at_sender:
                self.note_owners()
            # A middleware may have caught an abort, and then answer anew or try again.
            self._owners = [it for it in self._owners if not it.has_ended]
            # The server refuses a second response, and must do so before that one's commit.
            must_wait = message["status"] < 400 and self._owners and not self._has_begun
            self._held, self._bytes = [message] if must_wait else [], 0
            if not must_wait:
                self._has_begun = True
                await self._send(message)
        elif not self._held:
            await self._send(message)
        else:
            self._hold(message)

    def _hold(self, message: _Message) -> None:
        size = len(message.get("body", b""))
        if size and self._bytes and self._bytes + size > STREAM_BYTES_MAX:
            raise Refused(_STREAM.format(f"is over {STREAM_BYTES_MAX} bytes"))
        # An endless stream of small events would take days to get that far.
        if message.get("more_body") and any(map(_is_overdue, self._owners)):
            raise Timeout(_STREAM.format("has outlasted the transaction's deadline"))
        self._bytes += size
        self._held.append(message)

    async def run(self, app: _App, scope: _Message, receive: Any) -> None:
        try:
            await app(scope, receive, self.send)
        except Exception:
            # Whoever made up an error for a commit would have its client repeat the work.
            if all(it.has_committed for it in self._owners):
                await self._release()
            raise
        if self._held:
            for owner in self._owners:
                if owner.failure:
                    raise owner.failure  # It was caught, but the response knows nothing of it.
            await self._release()

    async def _release(self) -> None:
        for message in self._held:
            await self._send(message)


def _is_overdue(owner: Scope) -> bool:
    return not owner.has_ended and owner.deadline < time.monotonic()


def _hold_for_dependencies(routing: Any) -> None:
    """Within the exception handlers, so that those can answer for a commit that fails."""
    wrap = routing.wrap_app_handling_exceptions

    def wrap_holding(app: _App, request: Any) -> Any:
        def holding(scope: _Message, receive: Any, send: _Send) -> Awaitable[None]:
            return _Response(send, looks_at_sender=True).run(app, scope, receive)

        _note_owners(request.scope)
        return wrap(holding if request.scope["type"] == "http" else app, request)

    routing.wrap_app_handling_exceptions = wrap_holding


def _note_owners(scope: _Message) -> None:
    """For a place that lies within middleware, and before any stream that begins a transaction."""
    if response := scope.get(_ENCLOSING):
        response.note_owners()


def _holding(app: _App) -> _App:
    """Holds for the middleware in `app`."""

    async def holding(scope: _Message, receive: Any, send: _Send) -> None:
        if scope["type"] != "http":
            return await app(scope, receive, send)
        _note_owners(scope)
        outer, response = scope.get(_ENCLOSING), _Response(send, looks_at_sender=False)
        scope[_ENCLOSING] = response
        try:
            await response.run(app, scope, receive)
        finally:
            scope[_ENCLOSING] = outer

    return holding


def _hold_for_wrappers(protocol: Any) -> None:
    """Only the server lies outside a middleware that wraps the whole application."""
    serve = protocol.RequestResponseCycle.run_asgi

    @functools.wraps(serve)
    async def serve_holding(self: Any, app: _App) -> None:
        await serve(self, _holding(app))

    protocol.RequestResponseCycle.run_asgi = serve_holding


def _hold_for_middleware(errors: Any) -> None:
    serve = errors.ServerErrorMiddleware.__call__

    @functools.wraps(serve)
    async def serve_holding(self: Any, scope: _Message, receive: Any, send: _Send) -> None:
        # Tracing libraries look for `app`, so it must stay as it is.
        twin = object.__new__(type(self))
        vars(twin).update(vars(self), app=_holding(self.app))
        await serve(twin, scope, receive, send)

    errors.ServerErrorMiddleware.__call__ = serve_holding


def _note_middleware(exceptions: Any) -> None:
    """That class lies within an application's own middleware, also for a route of plain ASGI."""
    serve = exceptions.ExceptionMiddleware.__call__

    @functools.wraps(serve)
    async def serve_noting(self: Any, scope: _Message, receive: Any, send: _Send) -> None:
        _note_owners(scope)
        await serve(self, scope, receive, send)

    exceptions.ExceptionMiddleware.__call__ = serve_noting


def _note_route(routing: Any) -> None:
    """A route, a router or a mount may have middleware of its own."""
    wrap = routing.wrap_app_handling_exceptions

    def wrap_noting(app: _App, request: Any) -> Any:
        _note_owners(request.scope)
        return wrap(app, request)

    routing.wrap_app_handling_exceptions = wrap_noting


def _lend_scopes(utils: Any) -> None:
    """A `def` dependency runs in a copy of the request's context, which is then thrown away."""
    in_thread = utils.contextmanager_in_threadpool

    @contextmanager
    def with_its_scope(dependency: AbstractContextManager[Any]) -> Iterator[tuple[Any, Any]]:
        with dependency as value:
            yield value, innermost()

    @asynccontextmanager
    async def lending(dependency: AbstractContextManager[Any]) -> AsyncIterator[Any]:
        async with in_thread(with_its_scope(dependency)) as (value, scope):
            with borrowed(scope):
                yield value

    utils.contextmanager_in_threadpool = lending


#: Each module, the name in it that is replaced, and what does that.
_HOOKS = {
    "fastapi.dependencies.utils": ("contextmanager_in_threadpool", _lend_scopes),
    "fastapi.routing": ("wrap_app_handling_exceptions", _hold_for_dependencies),
    "starlette.middleware.errors": ("ServerErrorMiddleware", _hold_for_middleware),
    "starlette.middleware.exceptions": ("ExceptionMiddleware", _note_middleware),
    "starlette.routing": ("wrap_app_handling_exceptions", _note_route),
} | {
    f"uvicorn.protocols.http.{it}_impl": ("RequestResponseCycle", _hold_for_wrappers)
    for it in ("h11", "httptools", "zttp", "zttp_h2")
}


def _hook(module: str) -> None:
    name, hook = _HOOKS[module]
    # FastAPI 0.106 to 0.117 lacks its name, and ends each dependency before the response.
    if hasattr(sys.modules[module], name):
        hook(sys.modules[module])


after_import([*_HOOKS], _hook)
