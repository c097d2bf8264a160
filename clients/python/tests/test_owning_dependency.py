# mypy: ignore-errors
"""A dependency or a middleware of FastAPI that owns a transaction."""

import asyncio
import re
from contextlib import asynccontextmanager, suppress
from typing import Annotated

import httpx
import pytest
from cluster import ROOT
from fastapi import Depends, FastAPI, Request
from fastapi.middleware.gzip import GZipMiddleware
from fastapi.responses import Response, StreamingResponse
from helpers import once, once_async
from starlette.applications import Starlette
from starlette.middleware import Middleware
from starlette.routing import Mount, Route
from web_owners import order, owning

from amalgam import AsyncHost, Conflict, Refused, Timeout, Vetoed

pytestmark = pytest.mark.anyio


async def status_of_an_abort(host, scope):
    app = FastAPI()

    def transaction():
        with host.transaction() as tx:
            yield tx.shared()

    @app.post("/")
    def order(tx: Annotated[object, Depends(transaction, scope=scope)]):
        tx._caller._doom(Vetoed("as if a server had voted against it"))

    transport = httpx.ASGITransport(app, raise_app_exceptions=False)
    async with httpx.AsyncClient(transport=transport, base_url="http://shop") as client:
        return (await client.post("/")).status_code


async def test_no_success_is_sent_before_the_commit(host):
    manual = (ROOT / "docs/python.md").read_text()
    (scope,) = re.findall(r'`Depends\(transaction, scope="(\w+)"\)`', manual)
    assert await status_of_an_abort(host, scope) == 500


async def test_no_success_is_sent_before_the_commit_without_that_scope(host):
    assert await status_of_an_abort(host, None) == 500


def shop_of(host, owner, on_abort):
    """Its transactions lie around its endpoint, and end only after that has sent its response."""
    app = FastAPI()

    async def transaction(request: Request):
        with suppress(*[Vetoed] * (on_abort == "is caught")):
            async with host.transaction() as request.state.tx:
                yield

    def own(inner):
        async def owning(scope, receive, send):
            try:
                async with asynccontextmanager(transaction)(Request(scope)):
                    await inner(scope, receive, send)
            except Vetoed:
                if on_abort != "is answered":
                    raise
                await Response(status_code=409)(scope, receive, send)

        return owning

    if owner == "middleware":
        app.add_middleware(own)
    elif on_abort == "is answered":
        app.add_exception_handler(Vetoed, lambda *_: Response(status_code=409))

    @app.post("/{fate}", dependencies=[Depends(transaction)] * (owner == "dependency"))
    async def order(request: Request, fate: str):
        tx = request.state.tx.shared()

        async def body():
            yield b"stock: "
            yield await tx.call(1, "inventory", "add tea 1")
            if fate == "aborts":
                tx._doom(Vetoed("as if a server had voted against it"))

        return StreamingResponse(body())

    return httpx.AsyncClient(transport=httpx.ASGITransport(app, raise_app_exceptions=False))


@pytest.mark.parametrize("owner", ["dependency", "middleware"])
async def test_a_response_waits_for_the_transaction_around_it(cluster, owner):
    async with AsyncHost(cluster.socket(0)) as host:
        for n, (on_abort, status) in enumerate(
            [("is raised", 500), ("is caught", 500), ("is answered", 409)], 1
        ):
            async with shop_of(host, owner, on_abort) as client:
                assert (await client.post("http://shop/aborts")).status_code == status
                assert (await client.post("http://shop/commits")).text == f"stock: {n}"


async def test_a_response_waits_for_no_transaction_of_a_task_or_of_its_own_stream(cluster):
    app, host, tasks = FastAPI(), AsyncHost(cluster.socket(0)), []
    has_begun, has_heard = asyncio.Event(), asyncio.Event()
    app.add_middleware(GZipMiddleware, minimum_size=0)

    async def work():
        async with host.transaction():
            has_begun.set()
            await has_heard.wait()

    async def body():
        async with host.transaction():
            yield b"begun"
            await has_heard.wait()

    @app.get("/")
    async def begin():
        tasks.append(asyncio.create_task(work()))
        await has_begun.wait()
        return StreamingResponse(body())

    async def hear(message):
        if message.get("body"):
            has_heard.set()

    request = {"type": "http", "method": "GET", "path": "/", "query_string": b""}
    async with host:
        await app(request | {"headers": [(b"accept-encoding", b"gzip")]}, asyncio.Future, hear)
        await tasks[0]
    assert has_heard.is_set()


@pytest.mark.parametrize("layers", [0, 1])
async def test_a_middleware_commits_once_its_endpoint_has_a_whole_response(cluster, layers):
    app, host = FastAPI(), AsyncHost(cluster.socket(0))
    for _ in range(layers):
        app.middleware("http")(lambda request, call_next: call_next(request))

    @app.middleware("http")
    async def own(request, call_next):
        async with host.transaction() as request.state.tx:
            response = await call_next(request)
            await request.state.tx.confirm()  # Meanwhile the inner tasks get as far as they can.
            return response

    async def more_work():
        yield b""
        await asyncio.Event().wait()

    @app.post("/{is_streamed}")
    async def order(request: Request, is_streamed: bool):
        await request.state.tx.call(1, "inventory", "add tea 1")
        return StreamingResponse(more_work()) if is_streamed else "ordered"

    async with host, httpx.AsyncClient(transport=httpx.ASGITransport(app)) as client:
        assert (await client.post("http://shop/false")).status_code == 200
        with pytest.raises(Vetoed, match="still running"):
            await client.post("http://shop/true")
        assert await once_async(host, 1, "inventory", "count tea") == "1"


def retrying_shop(host, first_try):
    """Its middleware runs the endpoint under `transact`, and the first try aborts."""
    app, tries = FastAPI(), []

    def retrying(inner):
        return lambda scope, *ends: host.transact(lambda tx: inner(scope | {"tx": tx}, *ends))

    app.add_middleware(retrying)

    @app.post("/")
    async def order(request: Request):
        tries.append(tx := request.scope["tx"])
        stock = await tx.call(1, "inventory", "add tea 1")
        if len(tries) == 1:
            abort = tx._doom(Conflict("as if it had met another"))
            if first_try == "raises":
                raise abort
            return Response(status_code=first_try)
        return Response(stock)

    return httpx.AsyncClient(transport=httpx.ASGITransport(app, raise_app_exceptions=False))


@pytest.mark.parametrize(
    ("first_try", "answer", "stock"),
    [("raises", (200, "1"), "1"), (200, (200, "1"), "1"), (409, (409, ""), "0")],
)
async def test_a_middleware_that_retries_answers_as_it_has_ended(cluster, first_try, answer, stock):
    async with AsyncHost(cluster.socket(0)) as host, retrying_shop(host, first_try) as client:
        response = await client.post("http://shop/")
        assert (response.status_code, response.text) == answer
        assert await once_async(host, 1, "inventory", "count tea") == stock


@pytest.mark.parametrize("place", ["route", "mount of routes", "mount of FastAPI"])
async def test_a_response_waits_for_the_middleware_of_a_route_or_a_mount(cluster, place):
    async with AsyncHost(cluster.socket(0)) as host:
        own, inner = [Middleware(owning, host)], FastAPI()
        inner.get("/{fate}")(order)
        route = {
            "route": Route("/{fate}", order, middleware=own),
            "mount of routes": Mount("", routes=inner.routes, middleware=own),
            "mount of FastAPI": Mount("", inner, middleware=own),
        }[place]
        transport = httpx.ASGITransport(FastAPI(routes=[route]), raise_app_exceptions=False)
        async with httpx.AsyncClient(transport=transport) as client:
            assert (await client.get("http://shop/aborts")).status_code == 500
            assert (await client.get("http://shop/commits")).text == "1"


def test_under_uvicorn_a_response_waits_for_a_middleware_around_its_application(cluster, host):
    url = cluster.uvicorn(0, "web_owners:app")
    assert httpx.get(f"{url}/order/aborts", timeout=60, trust_env=False).status_code == 500
    assert httpx.get(f"{url}/order/commits", timeout=60, trust_env=False).text == "1"
    assert once(host, 1, "inventory", "count tea") == "1"


@pytest.mark.parametrize("event", [b"data: tick\n\n", bytes(1 << 20)], ids=["small", "large"])
async def test_an_endless_stream_that_waits_for_a_commit_is_refused(cluster, event):
    is_small = len(event) < 100
    app, host = FastAPI(), AsyncHost(cluster.socket(0), timeout=5 if is_small else 60)

    async def transaction():
        async with host.transaction():
            yield

    async def events():
        while True:
            yield event
            await asyncio.sleep(0.01)

    app.get("/", dependencies=[Depends(transaction)])(lambda: StreamingResponse(events()))
    async with host, httpx.AsyncClient(transport=httpx.ASGITransport(app)) as client:
        with pytest.raises(Timeout if is_small else Refused, match="streamed response"):
            await client.get("http://shop/")


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


# Known issue: journal/bugs/unhooked-server-answers-before-its-commit.md
@pytest.mark.xfail(raises=Stands, strict=True)
async def test_under_any_server_a_response_waits_for_a_middleware_around_its_application(cluster):
    async with AsyncHost(cluster.socket(0)) as host:
        app = owning(Starlette(routes=[Route("/{fate}", order)]), host)
        transport = httpx.ASGITransport(app, raise_app_exceptions=False)
        async with httpx.AsyncClient(transport=transport) as client:
            response = await client.get("http://shop/aborts")
        assert await once_async(host, 1, "inventory", "count tea") == "0"
        if response.is_success:
            raise Stands
