"""A FastAPI service for the tests. `desk` has a store of its own, and `relay` only calls others."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable

import httpx
from fastapi import BackgroundTasks, FastAPI, Request, Response
from fastapi.responses import StreamingResponse
from services import bank
from starlette.types import ASGIApp, Receive, Scope, Send

import amalgam
from amalgam import store
from amalgam.http import Join, joined
from amalgam.server import stateless_door

desk_door = store.door("desk", bank)
desk = FastAPI()
desk.add_middleware(Join, door=desk_door)


@desk.post("/")
async def run(request: Request, status: int = 200, pause: float = 0) -> Response:
    access = joined(request, desk_door)
    if access is None:
        return Response("no transaction")
    reply = await bank(access, await request.body())
    await asyncio.sleep(pause)
    return Response(reply, status)


relay_door = stateless_door()
relay = FastAPI()
relay.add_middleware(Join, door=relay_door)
client = httpx.AsyncClient(trust_env=False)


@relay.post("/")
def call_from_a_thread(request: Request, sku: str) -> Response:
    call = joined(request, relay_door)
    assert call
    return Response(amalgam.Caller(call).call(call.host, "inventory", f"add {sku} 1"))


@relay.post("/forward")
async def forward(request: Request, url: str) -> Response:
    call = joined(request, relay_door)
    assert call
    response = await call.request(client.post, url, content=await request.body())
    return Response(response.content, response.status_code)


@relay.post("/mirror")
async def forward_with_headers(request: Request, url: str) -> Response:
    call = joined(request, relay_door)
    assert call
    response = await call.request(client.post, url, content=await request.body())
    return Response(response.content, response.status_code, response.headers)


layered_door = store.door("layered", bank)
layered = FastAPI()


@layered.middleware("http")
async def pass_on(request: Request, inner: Callable[[Request], Awaitable[Response]]) -> Response:
    """This runs the application in a task of its own, which goes on past its head."""
    return await inner(request)


def hiding_errors(inner: ASGIApp) -> ASGIApp:
    async def app(scope: Scope, receive: Receive, send: Send) -> None:
        try:
            await inner(scope, receive, send)
        except ValueError:
            if scope["path"] != "/hidden":
                raise

    return app


layered.add_middleware(hiding_errors)
layered.add_middleware(Join, door=layered_door)


@layered.post("/")
async def stream(request: Request, late: bool) -> Response:
    access = joined(request, layered_door)
    assert access

    async def body() -> AsyncIterator[str]:
        if late:
            await bank(access, b"add debit 1")
            while not access.tx._is_over:  # noqa: ASYNC110
                await asyncio.sleep(0.01)
            await bank(access, b"add credit 1")
        yield "done"

    return StreamingResponse(body())


@layered.post("/background")
async def go_on_for_ever(request: Request, tasks: BackgroundTasks) -> str:
    access = joined(request, layered_door)
    assert access
    await bank(access, b"add debit 1")
    tasks.add_task(asyncio.Event().wait)
    return "done"


@layered.post("/{how}")
async def stop_halfway(request: Request, how: str) -> Response:
    access = joined(request, layered_door)
    assert access

    async def body() -> AsyncIterator[str]:
        await bank(access, b"add debit 1")
        if how in ("raises", "hidden"):
            raise ValueError("a bug")
        if how == "rejects":
            raise amalgam.Rejected("no such account")
        if how == "length":
            yield "ok"
        await asyncio.sleep(0.3)
        await bank(access, b"add credit 1")

    headers = {"content-length": "2"} if how == "length" else {}
    return StreamingResponse(body(), 204 if how == "empty" else 200, headers)
