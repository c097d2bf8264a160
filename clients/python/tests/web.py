"""A FastAPI service for the tests. `desk` has a store of its own, and `relay` only calls others."""

import asyncio

import httpx
from fastapi import FastAPI, Request, Response
from services import bank

import amalgam
from amalgam import store
from amalgam.http import Join, joined
from amalgam.server import stateless_door

desk_door = store.door("desk", bank)
desk = FastAPI()
desk.add_middleware(Join, door=desk_door)


@desk.post("/")
async def run(request: Request, status: int = 200, pause: float = 0) -> Response:
    with joined(request, desk_door) as access:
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
    with joined(request, relay_door) as call:
        assert call
        return Response(amalgam.Caller(call).call(call.host, "inventory", f"add {sku} 1"))


@relay.post("/forward")
async def forward(request: Request, url: str) -> Response:
    with joined(request, relay_door) as call:
        assert call
        response = await call.request(client.post, url, content=await request.body())
        return Response(response.content, response.status_code)


@relay.post("/mirror")
async def forward_with_headers(request: Request, url: str) -> Response:
    with joined(request, relay_door) as call:
        assert call
        response = await call.request(client.post, url, content=await request.body())
        return Response(response.content, response.status_code, response.headers)
