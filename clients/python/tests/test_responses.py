# mypy: allow-untyped-defs, allow-untyped-calls, allow-incomplete-defs, no-check-untyped-defs
"""An HTTP request counts as answered only when its whole response has come."""

import asyncio
import socket
import tempfile
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from cluster import eventually

from amalgam import AsyncHost, Failure, Host, Timeout, Vetoed
from amalgam.http import unchecked


@pytest.fixture
def client(cluster):
    url = cluster.uvicorn(1, "web_faults:app")
    with httpx.Client(base_url=url, trust_env=False, timeout=60) as client:
        yield client


def test_a_body_that_breaks_off_after_the_client_has_returned_aborts(host, client):
    class Broken(httpx.SyncByteStream):
        def __iter__(self):
            raise httpx.ReadError("cut")

    def send(headers):
        whole = client.post("/stream", headers=headers)
        return httpx.Response(200, headers=whole.headers, stream=Broken())

    with pytest.raises(Failure), host.transaction() as tx:
        tx.request(unchecked(send))


def test_a_streamed_response_has_its_length_and_can_be_read_as_a_stream(host, client):
    def send(headers):
        request = urllib.request.Request(f"{client.base_url}/stream", b"", headers)
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)

    with host.transaction() as tx, tx.request(unchecked(send)) as response:
        assert (response.headers["content-length"], response.read()) == ("2", b"ab")


def test_a_repeated_header_keeps_all_its_values(host, client):
    headers = [("x-tag", "cold"), ("x-tag", "fragile")]
    response = host.transact(lambda tx: tx.request(client.post, "/stream", headers=headers))
    assert response.request.headers.get_list("x-tag") == ["cold", "fragile"]


def test_a_client_that_raises_for_a_rejection_lets_the_transaction_go_on(host, client):
    client.event_hooks = {"response": [httpx.Response.raise_for_status]}
    with host.transaction() as tx, pytest.raises(httpx.HTTPStatusError):
        tx.request(client.post, "/add")


def test_an_event_stream_that_fails_halfway_is_vetoed(host, client):
    with pytest.raises(Vetoed), host.transaction() as tx:
        tx.request(client.post, "/events")


def test_an_upload_that_breaks_off_is_a_failure(cluster, host, client):
    def send(headers):
        with socket.create_connection((client.base_url.host, client.base_url.port)) as line:
            fields = {**headers, "host": "h", "content-length": 9, "expect": "100-continue"}
            head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
            line.sendall(f"POST /upload HTTP/1.1\r\n{head}\r\n".encode())
            line.recv(100)
        eventually(lambda: not cluster.status(1).transactions)
        return httpx.Response(502)

    with pytest.raises(Failure), host.transaction() as tx:
        tx.request(unchecked(send))


def test_a_temporary_file_has_no_limit(host, client):
    with tempfile.NamedTemporaryFile() as file, host.transaction() as tx:
        file.write(b"x" * 16_000_000 + b"\n" + b"x" * 999_999)
        file.seek(0)
        assert tx.request(client.post, "/upload", content=file).json() == 17_000_000


def test_a_second_door_does_not_pass_for_no_transaction(host, client):
    with pytest.raises(Vetoed, match="another door"), host.transaction() as tx:
        tx.request(client.post, "/other-door")


def test_a_blocking_request_ends_at_its_deadline(cluster):
    given_up, waits = threading.Event(), []
    host = Host(cluster.socket(0), timeout=1)
    with host, pytest.raises(Timeout), host.transaction() as tx:
        tx.request(unchecked(lambda headers: waits.append(given_up.wait(20))))
    assert not waits
    given_up.set()


def test_the_holder_of_a_lock_gets_a_thread_although_its_waiters_have_all(cluster, host, client):
    def add(tx, sku):
        return tx.request(client.post, "/add", params={"sku": sku}).status_code

    cluster.serve(1, "bank")
    client.post("/one-thread")
    with ThreadPoolExecutor() as threads, host.transaction() as holder:
        add(holder, "tea")
        waiter = threads.submit(host.transact, lambda tx: add(tx, "tea"))
        eventually(lambda: "tea" in cluster.command("waits", "--dir", str(cluster.directory)))
        assert add(holder, "figs") == 200
    assert waiter.result() == 200


@pytest.mark.anyio
async def test_a_timeout_of_a_requests_own_body_is_not_the_deadline(cluster):
    async def body():
        yield b"half"
        raise TimeoutError

    async with AsyncHost(cluster.socket(0)) as host, host.transaction() as tx:
        with pytest.raises(TimeoutError):
            await tx.request(None, content=body())


@pytest.mark.anyio
async def test_an_error_that_cancels_a_parallel_request_is_not_retried(cluster, client):
    sent, tries = asyncio.Queue(), []

    async def stall(headers):
        sent.put_nowait(await asyncio.to_thread(client.post, "/stream", headers=headers))
        await asyncio.Future()

    async def work(tx):
        tries.append(tx.id)
        assert len(tries) == 1
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(tx.request(unchecked(stall)))
            await sent.get()
            raise KeyError

    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(ExceptionGroup):
            await host.transact(work)
