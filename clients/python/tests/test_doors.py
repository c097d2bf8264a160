# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""A response leaves its door only once the daemon knows what it must."""

import asyncio
from contextlib import asynccontextmanager

import httpx
import pytest
from mock_daemon import daemon_for, txn

from amalgam import AsyncHost, Failure, Rejected, Vetoed, store
from amalgam._wire import local_pb2 as local
from amalgam._wire import txn_pb2
from amalgam.http import Join, joined
from amalgam.server import stateless_door

pytestmark = pytest.mark.anyio


@asynccontextmanager
async def visit(token, work):
    """Gives a daemon that has let the work in, and the task that awaits `enter`."""
    entered = asyncio.Queue()

    async def client(path):
        door = stateless_door(socket=path)
        serving = asyncio.create_task(door.serve())
        await asyncio.sleep(0)
        await door._is_open.wait()
        entered.put_nowait(asyncio.create_task(door.enter(token, work)))
        await serving

    async with daemon_for(client) as daemon:
        tag = (await daemon.hears("redeem")).tag
        daemon.tell(invoke=local.Invoke(call=1, txn=txn(1), tag=tag, timeout_ms=60_000))
        yield daemon, await entered.get()


async def test_a_response_does_not_overtake_its_veto():
    async def veto(call):
        call.digest_response(b"no")
        raise Vetoed("no")

    async with visit("token", veto) as (daemon, entering):
        assert (await daemon.result_of(1)).HasField("aborted")
        question = await daemon.hears("ask_first_host")
        assert not entering.done()
        daemon.tell(first_host=local.FirstHost(tag=question.tag, host=0))
        await entering


async def test_a_door_raises_the_rejection_of_its_work():
    async def reject(call):
        call.digest_response(b"taken")
        raise Rejected("too few")

    async with visit("token", reject) as (daemon, entering):
        assert (await daemon.result_of(1)).changed_nothing
        with pytest.raises(Rejected, match="too few"):
            await entering


@pytest.mark.parametrize(("gives", "compares"), [(True, False), (False, False), (False, True)])
async def test_without_a_digest_only_a_confirmed_run_responds(cluster, gives, compares):
    async def work(call):
        if gives:
            call.digest_response(b"of a second run")

    async def keep(token):
        return token

    async with AsyncHost(cluster.socket(0)) as host, host.transaction() as tx:
        token = await tx.carry(keep, lambda _: None, str if compares else None)
    async with visit(token, work) as (daemon, entering):
        tag = (await daemon.hears("confirm")).tag
        abort = txn_pb2.Abort(reason=txn_pb2.REASON_FAILURE, detail="rolled back")
        daemon.tell(returned=local.Returned(tag=tag, result=txn_pb2.CallResult(aborted=abort)))
        assert (await daemon.result_of(1)).aborted == abort
        tag = (await daemon.hears("ask_first_host")).tag
        daemon.tell(first_host=local.FirstHost(tag=tag, host=0))
        with pytest.raises(Failure, match="rolled back"):
            await entering


async def test_middleware_of_any_framework_cannot_commit_half_an_endpoint(cluster):
    door = store.door("kv", socket=cluster.socket(1))

    async def endpoint(scope, send):
        with joined(scope, door) as access:
            if scope["path"] == "/answers":
                await access.put("half", "1")
                raise KeyError
            await send({"type": "http.response.start", "status": 200})
            await send({"type": "http.response.body", "body": b"half", "more_body": True})
            await access.put("half", "1")
            if scope["path"] != "/sound":
                raise KeyError

    async def middleware(scope, receive, send):
        errors = []
        try:
            await endpoint(scope, send)
        except KeyError as error:
            if scope["path"] == "/answers":
                await send({"type": "http.response.start", "status": 200})
            if scope["path"] in ("/swallows", "/answers"):
                return await send({"type": "http.response.body"})
            errors.append(error)
        await send({"type": "http.response.body"})
        if errors and scope["path"] != "/hides":
            raise errors[0]

    join = Join(middleware, door)
    await join._start({"type": "http"}, None, None)
    await asyncio.to_thread(cluster.await_server, 1, "kv")
    client = httpx.AsyncClient(transport=httpx.ASGITransport(join), base_url="http://kv")
    async with client, AsyncHost(cluster.socket(0)) as host:
        for path in ["/swallows", "/raises-later", "/hides", "/answers"]:
            with pytest.raises(Vetoed, match="KeyError"):
                async with host.transaction() as tx:
                    await tx.request(client.post, path)
        assert (await host.transact(lambda tx: tx.request(client.post, "/sound"))).text == "half"
    join._serving.cancel()
