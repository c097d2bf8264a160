"""Joins Django's requests to their callers' transactions, through `amalgam postgres`.

Django takes the `COMMIT` that ends a join for the real one, although the transaction's owner has
yet to decide. So `on_commit` hooks are held until the outcome is known. See docs/django.md.
"""

import functools
import logging
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar, cast

from asgiref.sync import iscoroutinefunction, sync_to_async
from django.conf import settings
from django.core.exceptions import ImproperlyConfigured
from django.db import DEFAULT_DB_ALIAS, connections, transaction
from django.db import Error as DatabaseError
from django.http import HttpRequest, HttpResponse, HttpResponseBase, StreamingHttpResponse
from django.utils.cache import add_never_cache_headers

from ._bodies import Held
from ._django_caches import without_cached_pages
from ._django_guard import note_joining
from ._django_hooks import ask, commit_and_hold_hooks
from ._django_rollbacks import Rollbacks
from ._errors import Vetoed, describe
from ._hooks import delay_sigterm
from ._scope import entered
from ._sql_call import NO_DIGEST, SqlCall, joining_options, patiently, status_for
from ._token import DIGEST_HEADER, HELLO_PREFIX, RECEIPT_HEADER, TOKEN_HEADER

__all__ = ["Join", "join", "joined"]

View = TypeVar("View", bound=Callable[..., Any])

_logger = logging.getLogger("amalgam")
_current: ContextVar["_Part | None"] = ContextVar("amalgam_django", default=None)

delay_sigterm()


class Join:
    """Middleware that runs all SQL of a request with a token in its caller's transaction.

    List it first in `MIDDLEWARE`. A request without a token passes untouched.
    """

    def __init__(self, get_response: Callable[[HttpRequest], HttpResponseBase]) -> None:
        self._get_response = get_response

    def __call__(self, request: HttpRequest) -> HttpResponseBase:
        token = request.headers.get(TOKEN_HEADER)
        if token is None:
            return self._get_response(request)
        if token.startswith(HELLO_PREFIX):
            return _with_receipt(HttpResponse(status=204), token)
        with ExitStack() as stack:
            try:
                part = stack.enter_context(_joining(token))
            except DatabaseError as error:
                _logger.warning("a request could not join: %s", error)
                return _plain(status_for(error), "this request could not join")
            try:
                response = _with_whole_body(self._get_response(request))
                head = [*response.items()], response.cookies
                response[DIGEST_HEADER] = part.end_as(response.status_code, head, response.content)
            except Exception as error:
                _logger.exception("a joined request has failed")
                part.veto(describe(error) if isinstance(error, Vetoed) else repr(error))
                response = _plain(500, "the handler failed")
                response[DIGEST_HEADER] = NO_DIGEST
        return _with_receipt(response, token)


def joined(view: View) -> View:
    """Marks the view, or its method, that does all of a request's work.

    A request with a token can succeed only if this returns, whatever its response says.
    """

    @functools.wraps(view)
    def run(*args: Any, **kwargs: Any) -> Any:
        if (part := _current.get()) is None:
            _refuse_a_token(args)
            return view(*args, **kwargs)
        with part.block():
            return _never_cached(_with_whole_body(view(*args, **kwargs)))

    @functools.wraps(view)
    async def run_async(*args: Any, **kwargs: Any) -> Any:
        if (part := _current.get()) is None:
            _refuse_a_token(args)
            return await view(*args, **kwargs)
        with part.block():
            response = await view(*args, **kwargs)
            return _never_cached(await sync_to_async(_with_whole_body)(response))

    return cast(View, run_async if iscoroutinefunction(view) else run)


def _refuse_a_token(args: tuple[Any, ...]) -> None:
    """Without `Join` the view would commit by itself, and would do so for the handshake too."""
    # A method's request comes second. Frameworks wrap it in types of their own.
    if any(TOKEN_HEADER in getattr(it, "headers", ()) for it in args[:2]):
        raise ImproperlyConfigured(
            "a request with a token has not joined: list `amalgam.django.Join` first in MIDDLEWARE"
        )


@contextmanager
def join(token: str) -> Iterator[None]:
    """Like `transaction.atomic`, within the transaction of a token that came by another way.

    Return the token as the receipt only if this ends without an exception.
    """
    with _joining(token) as part, part.ending():
        yield


class _Part(SqlCall):
    """One call's share of a transaction, on a connection of its own."""

    errors = (DatabaseError,)
    complaints = (
        "a success was sent by a view that lacks `@joined`",
        "a success was sent for a `@joined` view that had not returned",
        "two `@joined` functions ran in turn: mark only the view",
    )

    def __init__(self, connection: Any, token: str) -> None:
        self._connection = connection
        self._rollbacks = Rollbacks(connection)
        super().__init__(token)

    @contextmanager
    def block(self) -> Iterator[None]:
        with super().block():
            yield
        if not self._depth:
            self._rollbacks.note_return()

    def commit(self) -> None:
        if loss := self._rollbacks.loss():
            raise Vetoed(loss)
        connection = self._connection
        with connection.wrap_database_errors:
            commit_and_hold_hooks(connection, self._txn, connection.connection.commit)

    def reject(self) -> None:
        with self._connection.wrap_database_errors:
            self._connection.connection.rollback()

    def _ask(self, query: str, *values: str) -> str:
        return ask(self._connection, query, *values)


@contextmanager
def _joining(token: str) -> Iterator[_Part]:
    """Puts a joined connection in the place of this thread's own, within an atomic block."""
    alias = getattr(settings, "AMALGAM_DATABASE", DEFAULT_DB_ALIAS)
    own = connections[alias]
    # A pool is shared by its alias, and its connections have not declared that they join.
    options = {name: it for name, it in own.settings_dict["OPTIONS"].items() if name != "pool"}
    options["options"] = joining_options(options)
    if own.timezone_name:
        # Django would otherwise set it before the join, in a transaction that may abort.
        options["options"] += f" -c TimeZone={own.timezone_name}"
    connection = type(own)({**own.settings_dict, "OPTIONS": options}, alias)
    note_joining(connection)
    with ExitStack() as stack:
        connections[alias] = connection
        stack.callback(connections.__setitem__, alias, own)
        stack.callback(connection.close)
        patiently(connection.ensure_connection)
        # A receiver of `connection_created` may have added some of them already.
        added = connection.execute_wrappers
        added[:0] = [it for it in own.execute_wrappers if it not in added]
        stack.enter_context(transaction.atomic(alias))
        # `_Part` ends the call. Django itself must neither commit nor run a hook.
        stack.callback(setattr, connection, "needs_rollback", True)
        stack.enter_context(without_cached_pages())
        part = _Part(connection, token)
        stack.callback(_current.reset, _current.set(part))
        stack.enter_context(entered(part.scope))
        yield part


def _with_whole_body(response: Any) -> Any:
    """A streamed body may run SQL or fail, so it is read while that still counts."""
    if not isinstance(response, StreamingHttpResponse):
        return response
    body = Held()
    for piece in response:
        body.add(piece)
    whole = HttpResponse(bytes(body), status=response.status_code, headers=dict(response.items()))
    whole.cookies = response.cookies
    cast(Any, whole)._resource_closers += cast(Any, response)._resource_closers
    return whole


def _never_cached(response: Any) -> Any:
    """For a cache of any make that lies between the view and `Join`."""
    if isinstance(response, HttpResponseBase):
        add_never_cache_headers(response)
    return response


def _plain(status: int, text: str) -> HttpResponse:
    return HttpResponse(text, status=status, content_type="text/plain")


def _with_receipt(response: HttpResponseBase, token: str) -> HttpResponseBase:
    response[RECEIPT_HEADER] = token
    # It may show what is not committed, and is true only within its transaction.
    response["cache-control"] = "no-store"
    if isinstance(response, HttpResponse) and response.content:
        # Without one, a body that is cut short in HTTP/1.0 would pass for whole.
        response.setdefault("content-length", str(len(response.content)))
    return response
