import asyncio
import sys
import time
from collections.abc import Iterator
from contextlib import suppress

import httpx
import pytest
from cluster import BUILD, TESTS, Cluster, eventually
from helpers import once, once_async

import amalgam
from amalgam import AsyncHost, Host, Transaction, store
from amalgam.http import DIGEST_HEADER, RECEIPT_HEADER, TOKEN_HEADER, unchecked


@pytest.fixture
def desk(cluster: Cluster) -> str:
    url = cluster.uvicorn(1, "web:desk")
    cluster.await_server(1, "desk")
    return url


@pytest.fixture
def client() -> Iterator[httpx.Client]:
    with httpx.Client(trust_env=False) as client:
        yield client


def test_requests_commit_and_abort_with_their_transaction(
    cluster: Cluster, host: Host, client: httpx.Client, desk: str
) -> None:
    relay = cluster.uvicorn(2, "web:relay")

    def work(tx: Transaction) -> None:
        tx.request(client.post, relay, params={"sku": "tea"}).raise_for_status()
        url = f"{relay}/forward?url={desk}"
        tx.request(client.post, url, content="add a 1", headers={"a": "b"}).raise_for_status()

    host.transact(work)
    with pytest.raises(KeyError), host.transaction() as tx:
        work(tx)
        raise KeyError
    cluster.restart_daemon(2)
    host.transact(work)
    assert once(host, 1, "desk", "count a") == once(host, 2, "inventory", "count tea") == "2"
    assert client.post(desk, content="add a 1").text == "no transaction"


def test_what_a_response_means(host: Host, client: httpx.Client, desk: str) -> None:
    def post(request: str, status: int = 200) -> int:
        with host.transaction() as tx:
            url = f"{desk}?status={status}"
            return tx.request(client.post, url, content=request).status_code

    assert post("count a", 404) == 404
    assert post("nonsense") == 409
    for request, status in [("add a 1", 404), ("count a", 500), ("add a 1; raise Bug", 200)]:
        with pytest.raises(amalgam.Vetoed):
            post(request, status)

    def crash(token: str) -> None:
        response = client.post(desk, content="raise Bug", headers={TOKEN_HEADER: token})
        # Without the receipt, the veto would race with a lost response, which is retried.
        crashes.append((response.status_code, response.headers.get(RECEIPT_HEADER) == token))

    crashes: list[tuple[int, bool]] = []
    with pytest.raises(amalgam.Aborted), host.transaction() as tx:
        tx.carry(crash, lambda _: None)
    assert crashes == [(500, True)]
    with pytest.raises(amalgam.Overload):
        post("add a 1; raise Overload")
    assert once(host, 1, "desk", "count a") == "0"


def test_a_token_is_good_once_and_only_in_its_time(
    cluster: Cluster, host: Host, client: httpx.Client, desk: str
) -> None:
    def post(token: str) -> httpx.Response:
        return client.post(desk, content="add a 1", headers={TOKEN_HEADER: token})

    def post_with_echoes(token: str) -> httpx.Response:
        forged = token[:-1] + ("1" if token.endswith("0") else "0")
        assert post(forged).status_code == post("nonsense").status_code == 403
        first = post(token)
        assert post(token).status_code == 403
        return first

    with host.transaction() as tx:
        tx.carry(post_with_echoes, lambda response: response.headers[RECEIPT_HEADER])
        recalled = tx.carry(lambda token: token, lambda _: None)
        assert post(recalled).status_code == 403

    def post_too_late(token: str) -> None:
        time.sleep(0.5)
        statuses.append(post(token).status_code)

    statuses: list[int] = []
    with pytest.raises(amalgam.Timeout), Host(cluster.socket(0), timeout=0.2).transaction() as tx:
        tx.carry(post_too_late, lambda _: None)
    assert statuses == [403]
    assert once(host, 1, "desk", "count a") == "1"
    cluster.await_idle()


def test_a_lost_response_aborts_and_an_unsent_request_does_not(
    host: Host, client: httpx.Client, desk: str
) -> None:
    with pytest.raises(amalgam.Failure, match="lost"), host.transaction() as tx:
        tx.request(client.post, f"{desk}?pause=60", content="add a 1", timeout=1)
    with host.transaction() as tx:
        with pytest.raises(httpx.ConnectError):
            tx.request(client.post, "http://127.0.0.1:1")
        assert tx.request(client.post, desk, content="add a 1").text == "1"


@pytest.mark.anyio
async def test_a_deadlock_through_http_is_broken(cluster: Cluster, desk: str) -> None:
    both_hold, client = asyncio.Barrier(2), httpx.AsyncClient(trust_env=False)

    async def run(tx: amalgam.AsyncTransaction, desk_first: bool) -> None:
        for at_desk in (desk_first, not desk_first):
            if at_desk:
                await tx.request(client.post, desk, content="add a 1")
            else:
                await tx.call(2, "inventory", "add tea 1")
            if at_desk == desk_first:
                await both_hold.wait()

    async with (
        AsyncHost(cluster.socket(0), patience=0) as host,
        client,
    ):
        runs = (host.transactional(run)(desk_first) for desk_first in (True, False))
        [victim] = filter(None, await asyncio.gather(*runs, return_exceptions=True))
        assert isinstance(victim, amalgam.Deadlock)
        assert sorted(wait.server for wait in victim.cycle) == ["desk", "inventory"]
        assert await once_async(host, 1, "desk", "count a") == "1"


def test_rust_and_python_are_on_either_end_of_a_hop(
    cluster: Cluster, host: Host, client: httpx.Client, desk: str
) -> None:
    """Python calls axum, which adds tea on its own host and then calls FastAPI."""
    hop = cluster.serve_http(2, "hop", BUILD / "examples/hop", desk)
    with host.transaction() as tx:
        assert tx.request(client.post, hop, content="add a 5").text == "5"
    with pytest.raises(amalgam.Vetoed), host.transaction() as tx:
        tx.request(client.post, hop, content="add a 5; raise Bug")
    with pytest.raises(KeyError), host.transaction() as tx:
        assert tx.request(client.post, hop, content="add a 5").text == "10"
        raise KeyError
    assert once(host, 1, "desk", "count a") == "5"
    assert once(host, 2, "inventory", "count tea") == "1"


def test_a_request_takes_no_step_after_its_abort(
    cluster: Cluster, host: Host, client: httpx.Client
) -> None:
    url = cluster.uvicorn(1, "web_tally:tally")
    cluster.await_server(1, "tally")
    with pytest.raises(amalgam.Timeout), Host(cluster.socket(0), timeout=1).transaction() as tx:
        tx.request(client.post, url, content=str(10**9))
    assert once(host, 1, "tally", "0") == "0"


def test_a_gateway_may_pass_on_the_headers_and_the_rejection_of_a_response(
    cluster: Cluster, host: Host, client: httpx.Client, desk: str
) -> None:
    url = f"{cluster.uvicorn(2, 'web:relay')}/mirror?url={desk}"
    with host.transaction() as tx:
        assert tx.request(client.post, url, content="add a 1").text == "1"
        assert tx.request(client.post, url, content="nonsense").status_code == 409


def test_only_an_error_is_passed_on_without_the_receipt(
    host: Host, client: httpx.Client, desk: str
) -> None:
    def answer_with(response: httpx.Response) -> None:
        with host.transaction() as tx, suppress(amalgam.Vetoed):
            tx.request(unchecked(lambda **_: response))

    with host.transaction() as tx:
        cached = [tx.request(client.post, desk, content=it) for it in ("count a", "nonsense")]
    for response in (*cached, *map(httpx.Response, (200, 304, 404))):
        with pytest.raises(amalgam.Vetoed):
            answer_with(response)
    answer_with(httpx.Response(502))
    assert cached[0].headers["cache-control"] == "no-store"


def test_a_door_opens_once_its_predecessor_has_gone(
    cluster: Cluster, host: Host, client: httpx.Client
) -> None:
    """In a graceful reload the new process starts while the old one finishes its requests."""
    old = cluster.spawn(1, sys.executable, TESTS / "services.py", "desk")
    cluster.await_server(1, "desk")
    url = cluster.uvicorn(1, "web:desk")
    time.sleep(3)
    old.kill()
    old.wait()

    def is_open() -> bool:
        with host.transaction() as tx:
            return tx.request(client.post, url, content="count a").status_code == 200

    eventually(is_open, 15)


@pytest.mark.anyio
async def test_a_request_that_is_given_up_just_after_its_response_came_aborts(
    cluster: Cluster,
) -> None:
    """As by a timeout, whose client would take it that no handler has run, and try again."""

    async def send(token: str) -> str:
        await door.enter(token, lambda access: access.put("tea", "1"))
        return token

    def time_out(receipt: str) -> str:
        request.cancel()
        return receipt

    door = store.door("till", socket=cluster.socket(1))
    serving = asyncio.create_task(door.serve())
    await asyncio.to_thread(cluster.await_server, 1, "till")
    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(amalgam.Failure):
            async with host.transaction() as tx:
                request = asyncio.create_task(tx.carry(send, time_out))
                await asyncio.wait([request])
                assert request.cancelled()
    serving.cancel()


@pytest.mark.anyio
async def test_a_commit_that_waits_for_a_request_heeds_its_veto(cluster: Cluster) -> None:
    is_sent = asyncio.Event()

    async def cache(**_: object) -> httpx.Response:
        is_sent.set()
        await asyncio.sleep(0.05)
        return httpx.Response(200)

    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(amalgam.Vetoed):
            async with host.transaction() as tx:
                request = asyncio.create_task(tx.request(unchecked(cache)))
                await is_sent.wait()
        with pytest.raises(amalgam.Vetoed):
            await request


@pytest.mark.anyio
@pytest.mark.parametrize("is_answered", [True, False])
async def test_an_abort_lets_a_client_take_its_response_before_it_is_cancelled(
    cluster: Cluster, is_answered: bool
) -> None:
    """One that is cancelled as it gives its connection back may lose that."""
    response, sendings = asyncio.Event(), []

    async def veto(_: store.Access) -> None:
        raise amalgam.Vetoed("no")

    async def send(token: str) -> str:
        sendings.append(asyncio.current_task())
        await door.enter(token, veto)
        await response.wait()
        return token

    door = store.door("till", socket=cluster.socket(1))
    serving = asyncio.create_task(door.serve())
    await asyncio.to_thread(cluster.await_server, 1, "till")
    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(amalgam.Vetoed):
            async with host.transaction() as tx:
                try:
                    await tx.carry(send, lambda receipt: receipt)
                finally:
                    if is_answered:
                        response.set()
    [sending] = filter(None, sendings)
    await asyncio.wait([sending])
    assert sending.cancelled() != is_answered
    serving.cancel()


@pytest.mark.anyio
async def test_so_does_a_cancellation(cluster: Cluster) -> None:
    """An abort cancels a handler, and a task group its other requests, as they are answered."""
    is_sent, response, sendings = asyncio.Event(), asyncio.Event(), []

    async def send(_: str) -> None:
        sendings.append(asyncio.current_task())
        is_sent.set()
        await response.wait()

    async with AsyncHost(cluster.socket(0)) as host, host.transaction() as tx:
        request = asyncio.create_task(tx.carry(send, lambda _: None))
        await is_sent.wait()
        request.cancel()
        await asyncio.wait([request])
        response.set()
    [sending] = filter(None, sendings)
    await asyncio.wait([sending])
    assert request.cancelled()
    assert not sending.cancelled()


def test_a_response_from_another_run_of_the_handler_aborts(
    host: Host, client: httpx.Client, desk: str
) -> None:
    """To its issuer, a bearer that is rolled back looks like this."""

    def swap(first: str, second: str, keeps_digest: bool = True) -> type[Exception] | None:
        with suppress(KeyError), host.transaction() as forgotten:
            response = forgotten.request(client.post, desk, content=first)
            raise KeyError
        if not keeps_digest:
            del response.headers[DIGEST_HEADER]

        def run_again(headers: dict[str, str]) -> httpx.Response:
            client.post(desk, content=second, headers=headers)
            response.headers[RECEIPT_HEADER] = headers[TOKEN_HEADER]
            return response

        try:
            with host.transaction() as tx, suppress(amalgam.Aborted):
                tx.request(unchecked(run_again), headers={})
        except amalgam.Aborted as abort:
            return type(abort)
        return None

    assert swap("add a 1", "add a 2") is amalgam.Failure
    assert swap("add a 1", "nonsense") is amalgam.Failure
    assert swap("nonsense", "add a 1") is amalgam.Failure
    assert swap("add a 1", "add a 1", keeps_digest=False) is amalgam.Vetoed
    assert swap("nonsense", "nonsense") is None
    assert swap("add a 1", "add a 1") is None
    assert host.transact(lambda tx: tx.call(1, "desk", "add a 0")) == b"1"
