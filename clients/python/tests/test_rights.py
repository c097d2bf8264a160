"""Callers' rights, second processes, and the fixture for a user's own tests."""

import json
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import BUILD, eventually

import amalgam
from amalgam import Identity, server, store
from amalgam.testing import Cluster

MANUAL = Path(__file__).parents[3] / "docs" / "testing.md"
COUNTER = """
import asyncio, os, amalgam.store

async def handle(store, request):
    await store.add("n", 1)
    return f"{await store.count('n')} {os.getpid()}"

asyncio.run(amalgam.store.serve("counter", handle))
"""


@pytest.fixture
def empty(monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    monkeypatch.setenv("AMALGAM_BINARY", str(BUILD / "amalgam"))
    with Cluster(hosts=2) as cluster:
        yield cluster


def command(cluster: Cluster, *args: str) -> str:
    argv = [str(BUILD / "amalgam"), *args, f"--socket={cluster.socket(1)}"]
    return subprocess.check_output(argv, text=True)


def test_handlers_know_their_callers_and_readers_do_not_write(empty: Cluster) -> None:
    seen = []

    async def handle(access: store.Access, request: bytes) -> bytes:
        seen.append((access.tx.called_by, access.tx.owned_by, access.tx.is_read_only))
        if request == b"put":
            await access.put("k", "1")
        return await access.tx.call(0, request.decode(), "") if request in names else b""

    class Own(server.Server):
        async def handle(self, call: server.Call, request: bytes) -> bytes:
            seen.append((call.called_by, call.owned_by, call.is_read_only))
            return b""

    async def recover(_: server.Start) -> Own:
        return Own()

    names = {b"deaf": False, b"heeding": True}
    empty.serve("kv", store.serve("kv", handle, socket=empty.socket(1)), host=1)
    for key, heeds in names.items():
        name, style = key.decode(), server.Style.STANDARD
        serving = server.serve(name, style, recover, socket=empty.socket(), heeds_read_only=heeds)
        empty.serve(name, serving)
    with (empty.directory / "host-1" / "amalgam.toml").open("a") as config:
        config.write('\n[access.calls.kv]\nreaders = ["root"]\n')
    command(empty, "reload")

    owner, handler = Identity("root", os.geteuid(), 0), Identity("root", os.geteuid(), 1, "kv")
    with amalgam.Host(empty.socket()) as host:
        host.transact(lambda tx: tx.call(1, "kv", "heeding"))
        assert seen[-2:] == [(owner, owner, True), (handler, owner, True)]
        with pytest.raises(amalgam.Vetoed, match="would write"):
            host.transact(lambda tx: tx.call(1, "kv", "put"))
        with pytest.raises(amalgam.Vetoed, match="does not heed"):
            host.transact(lambda tx: tx.call(1, "kv", "deaf"))


def test_a_second_process_waits_and_takes_over(empty: Cluster) -> None:
    for _ in range(2):
        empty.run("counter", [sys.executable, "-c", COUNTER])
    eventually(lambda: json.loads(command(empty, "services", "--json"))[0]["successors"] == 1)
    with amalgam.Host(empty.socket()) as host:
        count, first = host.transact(lambda tx: tx.call(0, "counter", "")).split()
        os.kill(int(first), 9)
        next_count, second = host.transact(lambda tx: tx.call(0, "counter", "")).split()
    assert (count, next_count) == (b"1", b"2") and first != second


def test_a_server_that_fails_to_start_fails_the_test(empty: Cluster) -> None:
    async def broken() -> None:
        raise ValueError("no config")

    with pytest.raises(ValueError, match="no config"):
        empty.serve("broken", broken())


def test_the_manuals_test_passes(tmp_path: Path) -> None:
    [code] = re.findall(r"```python\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    (tmp_path / "test_berths.py").write_text(code)
    environment = os.environ | {"PATH": f"{BUILD}:{os.environ['PATH']}"}
    subprocess.run([sys.executable, "-m", "pytest"], cwd=tmp_path, env=environment, check=True)
