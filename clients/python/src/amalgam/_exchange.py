"""One HTTP request of a transaction, and the handshake before it.

A service that does not join would do the work where no abort undoes it. So the caller first sends
`OPTIONS` with a nonce as its token, and sends the request only if that comes back as the receipt.

It asks at a reserved path, since many handlers work for any method. That path lies below the
request's own, so that proxies route it alike.
"""

import functools
import inspect
import secrets
import sys
from collections.abc import Callable
from typing import Any, Generic, ParamSpec, TypeVar
from urllib.parse import urlsplit, urlunsplit

from ._errors import Aborted, Refused, Vetoed
from ._responses import Received, receive, receive_async
from ._token import HELLO_PREFIX, RECEIPT_HEADER, status_of, with_token

P = ParamSpec("P")
R = TypeVar("R")

_LAST_SEGMENT = ".amalgam-hello"
#: The answers after which the question is repeated with the query, which may hold a login.
_WANTS_LOGIN = (401, 403)
_VERBS = ("get", "head", "post", "put", "patch", "delete", "options")
#: The clients that are known here, each with its argument for following redirects.
_REDIRECT_SWITCHES = {
    "httpx": "follow_redirects",
    "requests": "allow_redirects",
    "aiohttp": "allow_redirects",
    "urllib3": "redirect",
}
_REDIRECTS = (301, 302, 303, 307, 308)
_BODY_ARGUMENTS = ("content", "data", "body", "json", "files", "fields", "chunked", "compress")
_BODY_HEADERS = ("content-length", "content-encoding", "transfer-encoding", "expect")


class _Unchecked(Generic[P, R]):
    def __init__(self, send: Callable[P, R]) -> None:
        self.send = send

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> R:
        return self.send(*args, **kwargs)


def unchecked(send: Callable[P, R]) -> Callable[P, R]:
    """Skips the handshake: `tx.request(unchecked(send), ..)`. You vouch that the callee joins.

    If it does not, the transaction cannot undo its work, and may repeat it.
    """
    return _Unchecked(send)


class Exchange:
    """`send` with its arguments. `doom` aborts the transaction."""

    def __init__(
        self,
        send: Callable[..., Any],
        args: list[Any],
        kwargs: dict[str, Any],
        doom: Callable[[Aborted], Aborted],
    ) -> None:
        self._doom = doom
        self._nonce = HELLO_PREFIX + secrets.token_hex(8)
        is_checked = not isinstance(send, _Unchecked)
        # A partial of a partial is flat.
        self._request = functools.partial(
            send.send if isinstance(send, _Unchecked) else send, *args, **kwargs
        )
        self._would_follow = self._stop_redirects()
        self._hellos = _hellos_for(self._request, self._nonce) if is_checked else []

    def run(self, token: str) -> Received:
        answer = None
        for hello in self._hellos:
            if status_of((answer := receive(hello)).response) not in _WANTS_LOGIN:
                break
        if answer and not self._has_agreed(answer):
            return answer
        return self._unless_redirected(receive(self._with(token)))

    async def run_async(self, token: str) -> Received:
        answer = None
        for hello in self._hellos:
            if status_of((answer := await receive_async(hello)).response) not in _WANTS_LOGIN:
                break
        if answer and not self._has_agreed(answer):
            return answer
        return self._unless_redirected(await receive_async(self._with(token)))

    def _with(self, token: str) -> Callable[[], Any]:
        return functools.partial(self._request, **with_token(self._request.keywords, token))

    def _has_agreed(self, answer: Received) -> bool:
        """False for an answer that says to log in or to try later. It stands for the request's."""
        receipt = answer.response.headers.get(RECEIPT_HEADER)
        if receipt == self._nonce:
            return True
        status = status_of(self._unless_redirected(answer).response)
        if not receipt and (status in (401, 407, 408, 429) or status >= 502):
            return False
        why = (
            f"the callee answered {status} to the handshake, so the request was not sent. It needs "
            "the middleware around all of its routes, and each proxy must pass on OPTIONS to "
            f"PATH/{_LAST_SEGMENT} and the amalgam-* headers"
        )
        raise self._doom(Vetoed(why))

    def _stop_redirects(self) -> bool:
        """Returns whether the client would have taken the request to one that was never asked."""
        send = self._request.func
        library = _library_of(send)
        if not library or send.__name__ not in (*_VERBS, "request", "urlopen"):
            return False
        switch = _REDIRECT_SWITCHES[library]
        follows_unasked = library != "httpx" and send.__name__ != "head"
        default = getattr(getattr(send, "__self__", None), switch, follows_unasked)
        would_follow = self._request.keywords.get(switch, default)
        self._request = functools.partial(self._request, **{switch: False})
        return bool(would_follow)

    def _unless_redirected(self, received: Received) -> Received:
        if self._would_follow and status_of(received.response) in _REDIRECTS:
            to = received.response.headers.get("location")
            why = f"a client would follow a redirect to {to}: use that URL, or turn redirects off"
            raise self._doom(Vetoed(why))
        return received


def _library_of(send: object) -> str | None:
    homes = type(send.__self__).__mro__ if inspect.ismethod(send) else (send,)
    names = (str(getattr(it, "__module__", "")).partition(".")[0] for it in homes)
    return next((it for it in names if it in _REDIRECT_SWITCHES), None)


def _hellos_for(request: functools.partial[Any], nonce: str) -> list[Callable[[], Any]]:
    """The same request by the same client, but with `OPTIONS`, the reserved path and no body.

    The first leaves out the query too, which may hold the work's arguments. A second has it.
    """
    send = request.func
    parameters = inspect.signature(send).parameters
    by_position = (it.name for it in parameters.values() if it.kind is it.POSITIONAL_OR_KEYWORD)
    named = dict(zip(by_position, request.args, strict=False))
    general = send if "method" in parameters else _request_method_beside(send)
    if general is None or len(named) < len(request.args):
        raise Refused(
            "`send` cannot ask the callee whether it joins: pass a client's own method, give "
            "`send` the parameters `method` and `url`, or wrap it in `amalgam.http.unchecked`"
        )
    named |= request.keywords
    named |= {name: None for name in _BODY_ARGUMENTS if name in named} | {"method": "OPTIONS"}
    hello = functools.partial(general, **with_token(named, nonce, without=_BODY_HEADERS))
    if "url" not in named:
        return [hello]
    url = urlsplit(str(named["url"]))
    url = url._replace(path=f"{url.path.rstrip('/')}/{_LAST_SEGMENT}")
    no_params = {"params": None} if named.get("params") else {}
    bare = functools.partial(hello, url=urlunsplit(url._replace(query="")), **no_params)
    has_query = url.query or no_params
    return [bare, functools.partial(hello, url=urlunsplit(url))] if has_query else [bare]


def _request_method_beside(send: Callable[..., Any]) -> Callable[..., Any] | None:
    """`client.request` for `client.post`, and `httpx.request` for `httpx.post`."""
    if getattr(send, "__name__", None) not in _VERBS:
        return None
    client = send.__self__ if inspect.ismethod(send) else sys.modules.get(_library_of(send) or "")
    return getattr(client, "request", None)
