# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""What HTTP clients do by themselves, and what an owner is told of a lost commit."""

import asyncio
import http.client
import io
from types import SimpleNamespace

import httpx
import pytest
from mock_daemon import daemon_for

from amalgam import AsyncHost, OutcomeUnknown, Vetoed
from amalgam._responses import receive
from amalgam._wire import local_pb2 as local
from amalgam._wire import txn_pb2
from amalgam.http import RECEIPT_HEADER, TOKEN_HEADER, unchecked
from amalgam.server import stateless_door


@pytest.mark.parametrize("status", [304, 404, 410])
def test_a_foreign_answer_is_vetoed_even_if_the_client_raises_for_it(host, status):
    cache = httpx.MockTransport(lambda _: httpx.Response(status))
    hooks = {"response": [httpx.Response.raise_for_status]}
    with httpx.Client(transport=cache, event_hooks=hooks) as client, pytest.raises(Vetoed):
        host.transact(lambda tx: tx.request(unchecked(client.get), "http://cache.invalid"))


@pytest.mark.parametrize(("chunks", "body"), [(b"2\r\n97\r\n", b"97"), (b"", b"")])
def test_a_chunked_response_is_not_taken_for_chunks_a_second_time(chunks, body):
    data = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks + b"0\r\n\r\n"
    plain = http.client.HTTPResponse(SimpleNamespace(makefile=lambda _: io.BytesIO(data)))
    plain.begin()
    like_urllib3 = SimpleNamespace(_fp=plain, chunked=True)
    receive(lambda: like_urllib3)
    assert (like_urllib3.chunked, plain.read()) == (False, body)


@pytest.mark.anyio
async def test_a_followed_redirect_is_vetoed_by_name_and_not_tried_again(cluster):
    door = stateless_door(socket=cluster.socket(1))
    serving = asyncio.create_task(door.serve())
    await asyncio.sleep(0)
    await door._is_open.wait()

    async def service(request):
        if request.url.path == "/new":
            return httpx.Response(403)
        await door.enter(token := request.headers[TOKEN_HEADER], lambda _: asyncio.sleep(0))
        return httpx.Response(307, headers={"location": "/new", RECEIPT_HEADER: token})

    async def get(headers):
        return await client.get("http://shop.invalid/old", headers=headers)

    client = httpx.AsyncClient(transport=httpx.MockTransport(service), follow_redirects=True)
    async with client, AsyncHost(cluster.socket(0), patience=0) as host:
        with pytest.raises(Vetoed, match="redirect to /new"):
            await host.transact(lambda tx: tx.request(unchecked(get)))
    serving.cancel()


@pytest.mark.anyio
@pytest.mark.parametrize("welcome", [{}, {"restored_in": 2}, {"rescued_in": 2}])
async def test_a_commit_that_may_have_been_lost_is_not_called_aborted(welcome):
    told = asyncio.Queue()

    async def client(path):
        async with AsyncHost(path) as host:
            told.put_nowait(*await asyncio.gather(host.resolve("0.1.1"), return_exceptions=True))

    async with daemon_for(client, **welcome) as daemon:
        tag, aborted = (await daemon.hears("ask_outcome")).tag, txn_pb2.OUTCOME_ABORTED
        daemon.tell(known=local.Known(tag=tag, outcome=aborted, may_be_lost=not welcome))
        assert isinstance(await told.get(), OutcomeUnknown)
