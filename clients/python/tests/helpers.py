"""What several tests do."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from cluster import Cluster

from amalgam import AsyncHost, Host, store
from amalgam.server import Server, Start, Style, serve


def once(host: Host, at: int, service: str, request: str) -> str:
    return host.transact(lambda tx: tx.call(at, service, request)).decode()


async def once_async(host: AsyncHost, at: int, service: str, request: str) -> str:
    return (await host.transact(lambda tx: tx.call(at, service, request))).decode()


@asynccontextmanager
async def serving(
    cluster: Cluster, host: int, name: str, style: Style, server: Server, **traits: bool
) -> AsyncIterator[None]:
    """Runs a server in the test's own event loop."""

    async def recover(_: Start) -> Server:
        return server

    task = asyncio.create_task(serve(name, style, recover, socket=cluster.socket(host), **traits))
    try:
        await asyncio.to_thread(cluster.await_server, host, name)
        yield
    finally:
        task.cancel()


@asynccontextmanager
async def storing(
    cluster: Cluster, host: int, name: str, handler: store.Handler
) -> AsyncIterator[None]:
    """Runs a store in the test's own event loop."""
    task = asyncio.create_task(store.serve(name, handler, socket=cluster.socket(host)))
    try:
        await asyncio.to_thread(cluster.await_server, host, name)
        yield
    finally:
        task.cancel()


class Interrupted(BaseException):
    """Aborts its block at once. An `Exception` would first be confirmed."""
