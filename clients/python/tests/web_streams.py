"""A streamed body that debits, and credits after its first piece, among other middleware."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable

from fastapi import APIRouter, BackgroundTasks, FastAPI, Request, Response
from fastapi.responses import StreamingResponse
from services import bank
from starlette.types import ASGIApp, Receive, Scope, Send

import amalgam
from amalgam import store
from amalgam.http import Join, joined

door = store.door("books", bank)
routes = APIRouter()


@routes.post("/background")
async def go_on_for_ever(request: Request, tasks: BackgroundTasks) -> str:
    with joined(request, door) as access:
        assert access
        await bank(access, b"add debit 1; add credit 1")
        tasks.add_task(asyncio.Event().wait)
        return "done"


@routes.post("/{how}")
async def transfer(request: Request, how: str) -> Response:
    async def body() -> AsyncIterator[str]:
        with joined(request, door) as access:
            assert access
            await bank(access, b"add debit 1")
            if how != "empty":
                yield "ok"
            await asyncio.sleep(0.1)
            if how == "raises":
                raise ValueError("a bug")
            if how == "rejects":
                raise amalgam.Rejected("no such account")
            while how == "endless":
                yield "x" * 100
            await bank(access, b"add credit 1")

    headers = {"content-length": "2"} if how == "length" else {}
    return StreamingResponse(body(), 204 if how == "empty" else 200, headers)


async def pass_on(request: Request, inner: Callable[[Request], Awaitable[Response]]) -> Response:
    """This runs the application in a task of its own, and ends its body cleanly if that fails."""
    return await inner(request)


def hiding_errors(inner: ASGIApp) -> ASGIApp:
    async def app(scope: Scope, receive: Receive, send: Send) -> None:
        try:
            await inner(scope, receive, send)
        except ValueError:
            if scope["type"] != "http":
                raise

    return app


def application(*layers: str) -> FastAPI:
    """Takes the innermost middleware first."""
    app = FastAPI()
    app.include_router(routes)
    for layer in layers:
        if layer == "join":
            app.add_middleware(Join, door=door, stream_bytes_max=1000)
        elif layer == "hide":
            app.add_middleware(hiding_errors)
        else:
            app.middleware("http")(pass_on)
    return app


alone = application("join")
innermost = application("join", "pass", "hide")
wrapped = Join(application(), door, stream_bytes_max=1000)
outermost = application("pass", "hide", "join")
wrapped_around_others = Join(application("pass", "hide"), door, stream_bytes_max=1000)
mounting = application("join")
mounting.mount("/mounted", application("pass", "hide"))
