# mypy: ignore-errors
"""A dependency or a middleware of FastAPI that owns a transaction."""

import asyncio
import re
from typing import Annotated

import httpx
import pytest
from cluster import ROOT
from fastapi import Depends, FastAPI, Request
from fastapi.responses import StreamingResponse
from helpers import once_async

from amalgam import AsyncHost, Vetoed

pytestmark = pytest.mark.anyio


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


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


# Known issue: journal/bugs/owning-dependency-answers-before-its-commit.md
@pytest.mark.xfail(raises=Stands, strict=True)
async def test_no_success_is_sent_before_the_commit_without_that_scope(host):
    if await status_of_an_abort(host, None) == 200:
        raise Stands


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
