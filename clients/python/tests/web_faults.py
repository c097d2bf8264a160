# mypy: allow-untyped-defs, allow-untyped-calls, allow-incomplete-defs, no-check-untyped-defs
"""A FastAPI service for the tests of responses that fail, stall or break off."""

import asyncio
from collections.abc import AsyncIterable

from anyio.to_thread import current_default_thread_limiter
from fastapi import FastAPI, Request
from fastapi.responses import StreamingResponse
from fastapi.sse import EventSourceResponse

import amalgam
from amalgam.http import Join, joined
from amalgam.server import stateless_door

door, other_door = stateless_door(), stateless_door()
app = FastAPI()
app.add_middleware(Join, door=other_door)
app.add_middleware(Join, door=door)


@app.post("/stream")
async def stream(request: Request):
    with joined(request, door):
        return StreamingResponse(iter(["a", "b"]))


@app.post("/events", response_class=EventSourceResponse)
async def events(request: Request) -> AsyncIterable[str]:
    with joined(request, door):
        yield "first"
        await asyncio.sleep(0.02)
        raise ValueError("halfway")


@app.post("/upload")
async def upload(request: Request):
    with joined(request, door):
        return len(await request.body())


@app.post("/other-door")
async def by_the_other_door(request: Request):
    with joined(request, other_door) as call:
        return call is None


@app.post("/one-thread")
async def keep_one_thread():
    current_default_thread_limiter().total_tokens = 1


@app.post("/add")
def add(request: Request, sku: str):
    with joined(request, door) as call:
        assert call
        amalgam.Caller(call).call(1, "bank", f"add {sku} 1")
