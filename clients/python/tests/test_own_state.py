# mypy: allow-untyped-defs, allow-untyped-calls, allow-incomplete-defs, no-check-untyped-defs
"""A server with its own state keeps nothing of a call that is rejected or aborted."""

import asyncio
import threading
from contextlib import asynccontextmanager

import pytest
from cluster import eventually
from helpers import once_async, serving

from amalgam import AsyncHost, Rejected, Vetoed
from amalgam.server import Server, Style, Vote, serve

pytestmark = pytest.mark.anyio


class Books(Server):
    async def handle(self, call, request):
        if request.startswith(b"log"):
            self.log.write(call.id, request)
        if request.endswith(b"reject"):
            raise Rejected("no")
        return self.recovered

    async def vote(self, call):
        return Vote.RECOVERABLE


class CarefulBooks(Books):
    def may_reject(self, txn):
        return True


@asynccontextmanager
async def keeping(cluster, books):
    async def recover(start):
        books.log = start.log
        books.recovered = b",".join([it.data async for it in start.log.scan()])
        return books

    task = asyncio.create_task(serve("books", Style.TWO_PHASE, recover, socket=cluster.socket(1)))
    await asyncio.to_thread(cluster.await_server, 1, "books")
    try:
        async with AsyncHost(cluster.socket(0)) as host:
            yield host
    finally:
        task.cancel()
        await asyncio.to_thread(eventually, lambda: "books" not in cluster.status(1).servers)


async def test_a_rejection_is_a_veto_unless_the_server_allows_it_and_has_logged_nothing(cluster):
    for books, request, error in [
        (CarefulBooks(), "reject", Rejected),
        (CarefulBooks(), "log and reject", Vetoed),
        (Books(), "reject", Vetoed),
    ]:
        async with keeping(cluster, books) as host:
            with pytest.raises(error):
                await once_async(host, 1, "books", request)


async def test_recovery_is_shown_no_aborted_record(cluster):
    async with keeping(cluster, Books()) as host:
        with pytest.raises(KeyError):
            async with host.transaction() as tx:
                await tx.call(1, "books", "log aborted")
                raise KeyError
        await once_async(host, 1, "books", "log committed")
    async with keeping(cluster, Books()) as host:
        assert await once_async(host, 1, "books", "read") == "log committed"


async def test_an_abort_ends_only_after_the_handlers_thread(cluster):
    began, may_write, steps = threading.Event(), threading.Event(), []

    def write():
        began.set()
        may_write.wait()
        steps.append("write")

    class Sign(Server):
        async def handle(self, call, request):
            try:
                await asyncio.to_thread(write)
            finally:
                asyncio.get_running_loop().call_later(0.2, may_write.set)

        def end(self, txn, committed):
            steps.append("end")

    host = AsyncHost(cluster.socket(0))
    async with host, serving(cluster, 1, "sign", Style.TWO_PHASE, Sign()):
        with pytest.raises(KeyError):
            async with host.transaction() as tx:
                call = asyncio.create_task(tx.call(1, "sign", ""))
                await asyncio.to_thread(began.wait)
                call.cancel()
                raise KeyError
        await asyncio.to_thread(eventually, lambda: len(steps) == 2)
    assert steps == ["write", "end"]


async def test_a_server_that_cannot_reach_its_daemon_says_so(tmp_path, caplog):
    task = asyncio.create_task(serve("books", Style.STATELESS, None, socket=tmp_path / "typo"))
    await asyncio.to_thread(eventually, lambda: "typo" in caplog.text)
    task.cancel()
