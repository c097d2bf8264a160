# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""Nothing that a handler has started changes its server after an abort."""

import asyncio
import contextvars
import functools
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import anyio
import httpx
import pytest
import uvloop
from cluster import eventually
from helpers import Interrupted, once_async, serving
from mock_daemon import daemon_for, txn

from amalgam import Aborted, AsyncHost, Vetoed
from amalgam._lineage import trace
from amalgam.http import Join, joined, unchecked
from amalgam.server import Server, Style, Vote, door, serve

pytestmark = pytest.mark.anyio


class Sign(Server):
    def __init__(self):
        self.events, self.ended, self.pool = [], asyncio.Event(), ThreadPoolExecutor()

    async def paint(self):
        await self.ended.wait()
        self.events.append("painted")

    async def paint_soon(self):
        await asyncio.sleep(0.5)
        self.events.append("painted")

    async def paint_twice(self):
        await asyncio.gather(self.paint_soon(), self.paint_soon())

    def paint_slowly(self):
        time.sleep(0.5)
        self.events.append("painted")

    async def handle(self, call, request):
        match request:
            case b"task":
                self.task = asyncio.create_task(self.paint())
            case b"gather":
                self.task = asyncio.gather(self.paint(), return_exceptions=True)
            case b"shared":
                self.task = asyncio.create_task(self.paint(), context=contextvars.Context())
            case b"thread":
                threading.Thread(target=self.paint_slowly).start()
            case b"timer":
                threading.Timer(3600, self.paint_slowly).start()
            case b"shield":
                self.task = asyncio.shield(self.paint_soon())
            case b"shielded-gather":
                self.task = asyncio.shield(self.paint_twice())
            case b"map":
                self.pool.map(Sign.paint_slowly, [self])
            case b"pool":
                self.pool.submit(self.paint_slowly)
            case b"veto":
                raise Vetoed("no")
        return b""

    async def vote(self, call):
        return Vote.VOLATILE

    def end(self, txn, committed):
        self.events.append("ended")
        self.ended.set()


@pytest.mark.parametrize(
    ("requests", "events"),
    [
        ("task veto", "ended"),
        ("gather veto", "ended"),
        ("thread veto", "painted ended"),
        ("timer veto", "ended"),
        ("shield veto", "painted ended"),
        ("shielded-gather veto", "painted painted ended"),
        ("map veto", "painted ended"),
        ("pool veto", "painted ended"),
        ("shared veto", "ended painted"),
        ("task", "ended painted"),
    ],
)
async def test_what_a_handler_leaves_behind_does_not_outlive_its_abort(cluster, requests, events):
    sign, host = Sign(), AsyncHost(cluster.socket(0))
    async with host, serving(cluster, 1, "sign", Style.TWO_PHASE, sign):
        with suppress(Vetoed):
            async with host.transaction() as tx:
                for request in requests.split():
                    await tx.call(1, "sign", request)
        await sign.ended.wait()
        if hasattr(sign, "task"):
            await asyncio.wait([sign.task])
        assert sign.events == events.split()


async def test_a_task_that_a_library_starts_for_itself_outlives_an_abort(cluster):
    library = {"__name__": "pool", "asyncio": asyncio}
    code = "def start(): return asyncio.create_task(asyncio.Event().wait())"
    exec(compile(code, "/lib/site-packages/pool.py", "exec"), library)

    async def start(_):
        return library["start"]()

    assert (await abort_after(cluster, start)).started.cancel()


@pytest.mark.parametrize("to_thread", [asyncio.to_thread, anyio.to_thread.run_sync])
async def test_an_endpoints_thread_does_not_outlive_its_abort(cluster, to_thread):
    sign, has_begun = Sign(), threading.Event()

    async def recover(_):
        return sign

    async def app(scope, receive, send):
        await to_thread(lambda: (has_begun.set(), sign.paint_slowly()))

    join = Join(app, door("sign", Style.TWO_PHASE, recover, socket=cluster.socket(1)))
    await join._start({"type": "http"}, None, None)
    await asyncio.to_thread(cluster.await_server, 1, "sign")
    requests = []

    async def outer(*arguments):
        requests.append(asyncio.current_task())
        await join(*arguments)

    client = httpx.AsyncClient(transport=httpx.ASGITransport(outer), base_url="http://sign")
    async with client, AsyncHost(cluster.socket(0)) as host:
        with suppress(Interrupted):
            async with host.transaction() as tx:
                request = asyncio.create_task(tx.request(unchecked(client.post), "/"))
                await asyncio.to_thread(has_begun.wait)
                requests[0].cancel()
                raise Interrupted
        await sign.ended.wait()
        with suppress(Aborted):
            await request
    join._serving.cancel()
    assert sign.events == ["painted", "ended"]


async def test_an_abort_does_not_wait_for_an_endpoints_background_work(cluster):
    sign, has_begun, may_end = Sign(), threading.Event(), threading.Event()

    async def recover(_):
        return sign

    async def app(scope, receive, send):
        with joined(scope, entrance):
            await send({"type": "http.response.start", "status": 200})
        await send({"type": "http.response.body", "body": b"done"})
        await anyio.to_thread.run_sync(lambda: (has_begun.set(), may_end.wait(60)))

    async def send(token):
        scope = {"type": "http", "headers": [(b"amalgam-token", token.encode())]}
        sign.task = asyncio.create_task(join(scope, None, asyncio.Queue().put))
        await asyncio.to_thread(has_begun.wait)

    entrance = door("sign", Style.TWO_PHASE, recover, socket=cluster.socket(1))
    join = Join(app, entrance)
    await join._start({"type": "http"}, None, None)
    await asyncio.to_thread(cluster.await_server, 1, "sign")
    async with AsyncHost(cluster.socket(0), patience=0) as host:
        with pytest.raises(Aborted):
            await host.transact(lambda tx: tx.carry(send, lambda _: None))
        await sign.ended.wait()
    assert not sign.task.done()
    may_end.set()
    await sign.task
    join._serving.cancel()


async def test_an_abort_without_a_reason_stops_a_handlers_task():
    sign = Sign()

    async def recover(_):
        return sign

    async with daemon_for(lambda it: serve("s", Style.TWO_PHASE, recover, socket=it)) as daemon:
        await daemon.attach()
        daemon.invoke(1, txn(1), b"task")
        await daemon.result_of(1)
        daemon.tell(end={"txn": txn(1), "committed": False})
        await asyncio.wait([sign.task])
    assert "painted" not in sign.events


async def abort_after(cluster, start):
    class Starter(Sign):
        async def handle(self, call, request):
            self.started = await start(self)
            raise Vetoed("no")

    server, host = Starter(), AsyncHost(cluster.socket(0))
    async with host, serving(cluster, 1, "sign", Style.TWO_PHASE, server):
        with pytest.raises(Vetoed):
            await once_async(host, 1, "sign", "")
        await server.ended.wait()
    return server


async def test_an_abort_leaves_marked_helpers_and_child_processes_alone(cluster):
    outside = contextvars.Context()

    def report():
        while True:
            time.sleep(3600)

    async def flush():
        while True:
            await asyncio.Event().wait()

    async def start(_):
        outside.run(threading.Thread(target=report, daemon=True).start)
        tasks = asyncio.create_task(flush(), context=outside), asyncio.create_task(flush())
        return *tasks, await asyncio.create_subprocess_exec("sleep", "150")

    marked, own, child = (await abort_after(cluster, start)).started
    child.kill()
    await child.wait()
    assert marked.cancel() and own.cancelled()


async def test_an_abort_cancels_a_handlers_timers_unless_they_are_marked(cluster):
    loop = asyncio.get_running_loop()

    def tick():
        loop.call_later(3600, tick)

    async def start(sign):
        return (
            loop.call_at(loop.time() + 3600, sign.paint_slowly),
            loop.call_later(3600, sign.paint_slowly),
            loop.call_later(3600, tick),
            loop.call_later(3600, tick, context=contextvars.Context()),
        )

    timers = (await abort_after(cluster, start)).started
    assert [it.cancelled() for it in timers] == [True, True, True, False]


async def test_an_abort_does_not_wait_for_a_timer_that_is_seconds_away(cluster, monkeypatch):
    monkeypatch.setattr("amalgam.server._offspring._PATIENCE_S", 3600)

    async def start(sign):
        return asyncio.get_running_loop().call_later(600, lambda: sign.events.append("expired"))

    server = await abort_after(cluster, start)
    assert server.events == ["ended"] and server.started.cancelled()


def test_a_handler_may_set_a_timer_that_is_due_at_once_under_uvloop(cluster):
    async def start(sign):
        loop = asyncio.get_running_loop()
        loop.call_later(0, lambda: sign.events.append("later"))
        loop.call_at(loop.time(), lambda: sign.events.append("at"))

    assert uvloop.run(abort_after(cluster, start)).events == ["later", "at", "ended"]


async def test_a_shielded_task_keeps_no_locks_for_ever(cluster, monkeypatch):
    monkeypatch.setattr("amalgam.server._offspring._PATIENCE_S", 0)

    async def start(sign):
        return asyncio.shield(sign.paint())

    assert (await abort_after(cluster, start)).events == ["ended"]


async def test_a_handler_cannot_start_a_daemon_thread(cluster):
    class Starter(Sign):
        async def handle(self, call, request):
            self.thread = threading.Thread(target=self.paint_slowly, daemon=True)
            with suppress(Vetoed):
                self.thread.start()
            return b""

    sign, host = Starter(), AsyncHost(cluster.socket(0))
    async with host, serving(cluster, 1, "sign", Style.TWO_PHASE, sign):
        with pytest.raises(Vetoed, match=r"daemon thread.*contextvars.Context"):
            await once_async(host, 1, "sign", "")
    assert sign.thread.ident is None


@pytest.mark.parametrize("says_done", [False, True])
@pytest.mark.parametrize("kind", [asyncio.Queue, queue.Queue])
async def test_an_abort_waits_for_its_item_in_a_workers_queue(cluster, kind, says_done):
    jobs = kind()

    async def work():
        while sign := await jobs.get():
            await sign.paint_soon()
            if says_done:
                jobs.task_done()

    def work_in_thread():
        for sign in iter(jobs.get, None):
            sign.paint_slowly()
            if says_done:
                jobs.task_done()

    async def start(sign):
        jobs.put_nowait(sign)

    is_async = kind is asyncio.Queue
    worker = asyncio.create_task(work() if is_async else asyncio.to_thread(work_in_thread))
    await asyncio.to_thread(
        eventually, lambda: jobs._getters if is_async else jobs.not_empty._waiters
    )
    try:
        assert (await abort_after(cluster, start)).events == ["painted", "ended"]
    finally:
        jobs.put_nowait(None)
        await worker


async def test_an_abort_waits_for_a_worker_that_takes_items_by_a_task(cluster, monkeypatch):
    monkeypatch.setattr("amalgam.server._offspring._PATIENCE_S", 3600)
    jobs = asyncio.Queue()

    async def work():
        # So does `asyncio.wait_for` before Python 3.12.
        while sign := await asyncio.create_task(jobs.get()):
            await sign.paint_soon()

    async def start(sign):
        jobs.put_nowait(sign)

    trace(asyncio.get_running_loop())  # As a server does before it calls `recover`.
    worker = asyncio.create_task(work())
    await asyncio.to_thread(eventually, lambda: jobs._getters)
    try:
        assert (await abort_after(cluster, start)).events == ["painted", "ended"]
    finally:
        worker.cancel()


async def test_an_abort_waits_for_the_task_that_a_worker_starts_for_its_item(cluster, monkeypatch):
    monkeypatch.setattr("amalgam.server._offspring._PATIENCE_S", 3600)
    jobs = asyncio.Queue()

    async def work():
        async with asyncio.TaskGroup() as group:
            group.create_task(asyncio.sleep(3600))  # It is older than the item.
            while sign := await jobs.get():
                group.create_task(sign.paint_soon())

    async def start(sign):
        jobs.put_nowait(sign)

    trace(asyncio.get_running_loop())
    worker = asyncio.create_task(work())
    await asyncio.to_thread(eventually, lambda: jobs._getters)
    try:
        assert (await abort_after(cluster, start)).events == ["painted", "ended"]
    finally:
        worker.cancel()


async def test_an_abort_waits_for_a_worker_that_takes_a_batch_and_then_says_that_it_is_done(
    cluster,
):
    jobs = asyncio.Queue()

    async def work():
        while True:
            batch = [await jobs.get()]
            batch += [jobs.get_nowait() for _ in range(jobs.qsize())]
            for step in batch:
                await step()
            for _ in batch:
                jobs.task_done()

    async def start(sign):
        await jobs.put(functools.partial(asyncio.sleep, 0))
        await jobs.join()
        jobs.put_nowait(sign.paint_soon)
        contextvars.Context().run(jobs.put_nowait, functools.partial(asyncio.sleep, 0))

    worker = asyncio.create_task(work())
    try:
        assert (await abort_after(cluster, start)).events == ["painted", "ended"]
    finally:
        worker.cancel()


async def test_an_abort_does_not_wait_at_a_queue_without_a_worker(cluster, monkeypatch):
    monkeypatch.setattr("amalgam.server._offspring._PATIENCE_S", 3600)

    async def start(sign):
        await asyncio.Queue().put(sign)

    assert (await abort_after(cluster, start)).events == ["ended"]


class Stands(Exception):
    pass


# Known issue: journal/bugs/shared-helper-writes-after-an-abort.md
@pytest.mark.xfail(raises=Stands, strict=True)
async def test_work_in_a_plain_list_does_not_outlive_its_abort(cluster):
    jobs = []

    async def start(sign):
        jobs.append(sign.paint)

    sign = await abort_after(cluster, start)
    await jobs.pop()()  # As a worker would.
    if sign.events == ["ended", "painted"]:
        raise Stands
