"""A request is complete before its token, and a response before its call ends."""

import itertools
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress

import httpx
import pytest
from cluster import Cluster
from helpers import once, once_async, storing

import amalgam
from amalgam import AsyncHost, Host, store
from amalgam.http import unchecked


def transfer(host: Host, url: str) -> httpx.Response:
    """Commits unless the package itself raises."""
    with httpx.Client(trust_env=False) as client, host.transaction() as tx:
        return tx.request(client.post, url)


def books(host: Host) -> list[int]:
    return [int(once(host, 1, "books", f"count {side}")) for side in ("debit", "credit")]


def start(cluster: Cluster, app: str) -> str:
    url = cluster.uvicorn(1, f"web_streams:{app}")
    cluster.await_server(1, "books")
    return url


@pytest.mark.parametrize(
    "app", ["alone", "innermost", "wrapped", "outermost", "wrapped_around_others"]
)
def test_a_streamed_response_commits_all_of_its_work_or_none(
    cluster: Cluster, host: Host, app: str
) -> None:
    url = start(cluster, app)
    for how in ["raises", "rejects", "endless"]:
        with pytest.raises(amalgam.Vetoed):
            transfer(host, f"{url}/{how}")
        assert books(host) == [0, 0], how
    for count, (how, text) in enumerate([("finishes", "ok"), ("length", "ok"), ("empty", "")], 1):
        assert transfer(host, f"{url}/{how}").text == text
        assert books(host) == [count, count], how


def test_a_response_does_not_wait_for_the_end_of_a_background_task(
    cluster: Cluster, host: Host
) -> None:
    assert transfer(host, f"{start(cluster, 'innermost')}/background").json() == "done"
    assert books(host) == [1, 1]


def test_a_mounted_applications_middleware_cannot_hide_a_broken_body(
    cluster: Cluster, host: Host
) -> None:
    url = start(cluster, "mounting")
    with pytest.raises(amalgam.Vetoed, match="had raised ValueError"):
        transfer(host, f"{url}/mounted/raises")
    assert books(host) == [0, 0]


def test_a_streamed_request_is_complete_before_it_gets_its_token(
    cluster: Cluster, host: Host
) -> None:
    url = cluster.uvicorn(1, "web:desk")
    cluster.await_server(1, "desk")

    def body() -> Iterator[bytes]:
        yield b"add a "
        yield tx.call(2, "inventory", "add tea 7")

    def post(content: bytes, headers: dict[str, str]) -> httpx.Response:
        assert content == b"add a 7"
        return httpx.post(url, content=content, headers=headers, trust_env=False)

    with host.transaction() as tx:
        with pytest.raises(amalgam.Refused, match="limit"):
            tx.request(httpx.post, url, content=itertools.repeat(bytes(1 << 20)), trust_env=False)
        assert tx.request(unchecked(post), content=body()).text == "7"  # type: ignore[call-arg, arg-type]


@pytest.mark.anyio
async def test_an_async_stream_is_complete_before_it_gets_its_token(cluster: Cluster) -> None:
    async def body() -> AsyncIterator[bytes]:
        yield b"tea: "
        yield await tx.call(2, "inventory", "add tea 7")

    async def post(*args: object, **_: object) -> httpx.Response:
        assert args == ("url", b"tea: 7")
        return httpx.Response(502)

    async with AsyncHost(cluster.socket(0)) as host, host.transaction() as tx:
        await tx.request(unchecked(post), "url", body())


@pytest.mark.anyio
async def test_the_send_of_carry_can_neither_call_nor_read(cluster: Cluster) -> None:
    async def handle(access: store.Access, _: bytes) -> bytes:
        with suppress(amalgam.Refused):
            await access.tx.carry(lambda _: access.get("a"), lambda _: None)
            return b"it read"
        with suppress(amalgam.Refused):
            await access.tx.carry(lambda _: access.tx.call(1, "inventory", ""), lambda _: None)
            return b"it called"
        return await access.get("a") or b"refused"

    async with storing(cluster, 0, "reader", handle), AsyncHost(cluster.socket(0)) as host:
        assert await once_async(host, 0, "reader", "") == "refused"


def test_the_send_of_a_blocking_carry_cannot_call(host: Host) -> None:
    with host.transaction() as tx:
        with pytest.raises(amalgam.Refused, match="complete before it gets its token"):
            tx.carry(lambda _: tx.call(1, "inventory", "add tea 1"), lambda _: None)
        assert tx.call(1, "inventory", "count tea") == b"0"
