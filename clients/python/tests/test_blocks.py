# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""A request succeeds only by the end of its block, and goes only to a callee that joins."""

import functools
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import aiohttp
import httpx
import pytest
import requests
import urllib3
from helpers import once

from amalgam import Aborted, AsyncHost, Overload, Refused, Vetoed
from amalgam.http import unchecked

LOGIN = {"authorization": "secret"}
HELLO = ("OPTIONS", "/.amalgam-hello", b"")
BOTH = b"add debit 1; add credit 1"


@pytest.fixture(autouse=True)
def no_proxy(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")


@pytest.fixture
def url(cluster):
    url = cluster.uvicorn(1, "web_blocks:app")
    cluster.await_server(1, "books")
    return url


@pytest.fixture
def outsider():
    """A service without the middleware. It takes each order, and answers with `status`."""

    class Handler(BaseHTTPRequestHandler):
        def answer(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            server.seen.append((self.command, self.path, body))
            self.send_response(server.status)
            self.send_header("content-length", "0")
            self.end_headers()

        do_POST = do_OPTIONS = answer

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.seen, server.status, server.url = [], 200, f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


# Known issue: journal/bugs/catch-all-handler-works-for-the-handshake.md
@pytest.mark.xfail(raises=Stands, strict=True)
def test_a_handler_for_every_method_and_path_does_no_work_for_the_handshake(host, outsider):
    with pytest.raises(Vetoed, match="handshake"):
        post(host, f"{outsider.url}/orders/7/ship")
    if any(path.startswith("/orders/7/ship") for _, path, _ in outsider.seen):
        raise Stands


def books(host):
    return [int(once(host, 1, "books", f"count {side}")) for side in ("debit", "credit")]


def post(host, url):
    """Tries its best to commit."""
    with host.transaction() as tx, suppress(Aborted):
        return tx.request(httpx.post, url, headers=LOGIN).status_code


def test_an_exception_handler_that_redirects_commits_no_part_of_the_work(host, url):
    for path, why in [
        ("fails", "had raised KeyError"),
        ("does-nothing", "without a block.*`with joined"),
        ("has-no-block", "gives a block.*`with joined"),
        ("ends-late", 'scope="function"'),
        ("ends-early", "after its block.*`with joined"),
        ("has-two", "second block"),
    ]:
        with pytest.raises(Vetoed, match=why):
            post(host, f"{url}/{path}")
        assert books(host) == [0, 0], path
    with pytest.raises(Overload):
        post(host, f"{url}/is-overloaded")
    assert [post(host, f"{url}/{it}") for it in ("rejects", "finishes")] == [409, 200]
    assert books(host) == [1, 1]


def test_middleware_outside_join_cannot_change_how_a_call_has_ended(host, url):
    for path, why in [
        ("rejects?shown=303", "had rejected the call"),
        ("finishes?shown=409", "had done its work"),
        ("finishes?shown=502", "had done its work"),
    ]:
        with pytest.raises(Vetoed, match=why):
            post(host, f"{url}/{path}")
    assert (post(host, f"{url}/rejects?shown=422"), books(host)) == (422, [0, 0])
    assert (post(host, f"{url}/finishes?shown=303"), books(host)) == (303, [1, 1])


def test_the_handshake_has_the_query_only_if_a_login_is_wanted(host, url, outsider):
    with pytest.raises(Vetoed, match="handshake"), host.transaction() as tx:
        tx.request(httpx.post, outsider.url, params={"order": 7})
    assert outsider.seen == [HELLO]
    with host.transaction() as tx:
        tx.request(httpx.post, f"{url}/finishes", params=LOGIN).raise_for_status()
        tx.request(requests.post, f"{url}/finishes?authorization=secret").raise_for_status()
    assert books(host) == [2, 2]


def blocking_clients(url):
    def by_hand(method, headers, body):
        return httpx.request(method, url, headers=headers, content=body)

    sized = {**LOGIN, "Content-Length": str(len(BOTH))}
    return [
        functools.partial(httpx.post, url, content=BOTH, headers=sized),
        functools.partial(httpx.Client(headers=LOGIN).request, "POST", url=url, content=BOTH),
        functools.partial(requests.post, url, BOTH, headers=LOGIN),
        functools.partial(requests.Session().post, url, data=BOTH, headers=LOGIN),
        functools.partial(urllib3.request, "POST", url, body=BOTH, headers=LOGIN),
        functools.partial(urllib3.PoolManager().request, "POST", url, BOTH, headers=LOGIN),
        functools.partial(by_hand, "POST", headers=LOGIN, body=BOTH),
    ]


def test_each_blocking_client_sends_work_only_to_a_service_that_joins(host, url, outsider):
    for count, send in enumerate(blocking_clients(f"{url}/finishes"), 1):
        host.transact(lambda tx, send=send: tx.request(send))
        assert books(host) == [count, count]
    for send in blocking_clients(f"{outsider.url}/orders?n=1"):
        with pytest.raises(Vetoed, match="handshake"):
            host.transact(lambda tx, send=send: tx.request(send))
    # The last is a function that takes no `url`, and so decides by itself where it asks.
    paths = ["/orders/.amalgam-hello"] * (count - 1) + ["/orders?n=1"]
    assert outsider.seen == [("OPTIONS", path, b"") for path in paths]


@pytest.mark.anyio
async def test_each_async_client_sends_work_only_to_a_service_that_joins(cluster, url, outsider):
    async def order(send, to, **body):
        async with host.transaction() as tx:
            await tx.request(send, to, headers=LOGIN, **body)
            return await tx.call(1, "books", "count credit")

    host = AsyncHost(cluster.socket(0))
    async with host, aiohttp.ClientSession() as session, httpx.AsyncClient() as client:
        for send, name, count in [(session.post, "data", b"1"), (client.post, "content", b"2")]:
            assert await order(send, f"{url}/finishes", **{name: BOTH}) == count
            with pytest.raises(Vetoed, match="handshake"):
                await order(send, outsider.url, json={"crates": 1})
        with pytest.raises(Vetoed, match="redirect"):
            await order(session.post, f"{url}/redirects?to={outsider.url}")
    assert outsider.seen == [HELLO] * 2


@pytest.mark.parametrize("status", [204, 403, 404, 405, 500, 501])
def test_a_service_without_the_middleware_vetoes_whatever_it_answers(host, outsider, status):
    outsider.status = status
    with pytest.raises(Vetoed, match=f"answered {status} to the handshake"):
        post(host, outsider.url)
    assert outsider.seen == [HELLO]


def test_an_answer_that_says_to_log_in_or_to_wait_lets_the_transaction_go_on(host, url, outsider):
    outsider.status = 503
    with host.transaction() as tx:
        assert tx.request(httpx.post, outsider.url).status_code == 503
        assert tx.request(httpx.post, f"{url}/finishes").status_code == 401
        tx.request(httpx.post, f"{url}/finishes", headers=LOGIN)
    assert (books(host), outsider.seen) == ([1, 1], [HELLO])


def test_no_client_follows_a_redirect_with_the_work(host, url, outsider):
    for send in blocking_clients(f"{url}/redirects?to={outsider.url}")[2:6]:
        with pytest.raises(Vetoed, match="redirect"):
            host.transact(lambda tx, send=send: tx.request(send))
    assert post(host, f"{url}/redirects?to={outsider.url}") == 307
    assert (books(host), outsider.seen) == ([1, 1], [])


def test_a_function_that_cannot_ask_the_callee_is_refused_unless_it_is_unchecked(host, url):
    def send(headers):
        return httpx.post(f"{url}/finishes", headers=headers | LOGIN)

    with host.transaction() as tx:
        with pytest.raises(Refused, match="unchecked"):
            tx.request(send)
        tx.request(unchecked(send))
    assert books(host) == [1, 1]
