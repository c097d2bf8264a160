"""The fixture `amalgam_cluster`, as a user's own run of pytest meets it."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import BUILD

import amalgam
import amalgam.store
import amalgam.testing

TESTS = """
import os

import pytest

import amalgam
import amalgam.store

hosts = [amalgam.Host(), amalgam.Host(os.environ["AMALGAM_SOCKET"])]
hosts[0].transact(lambda tx: tx.call(0, "till", "0"))


async def till(store, request):
    await store.add("sum", int(request))
    return str(await store.count("sum"))


@pytest.mark.parametrize("run", range(2))
def test_each_host_uses_the_empty_cluster(amalgam_cluster, run):
    amalgam_cluster.serve("till", amalgam.store.serve("till", till))
    hosts.append(amalgam.Host())
    sums = [int(host.transact(lambda tx: tx.call(0, "till", "1"))) for host in hosts]
    assert sums == list(range(1, len(hosts) + 1))
"""


async def till(store: amalgam.store.Access, request: bytes) -> str:
    await store.add("sum", int(request))
    return str(await store.count("sum"))


def test_a_host_that_was_made_at_an_import_commits_nothing_outside_the_fixture(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("AMALGAM_BINARY", str(BUILD / "amalgam"))
    (tmp_path / "test_shop.py").write_text(TESTS)
    with amalgam.testing.Cluster() as real:
        real.serve("till", amalgam.store.serve("till", till, socket=real.socket()))
        env = os.environ | {"AMALGAM_SOCKET": str(real.socket())}
        command = [sys.executable, "-m", "pytest", "-q"]
        said = subprocess.run(
            command, cwd=tmp_path, env=env, capture_output=True, text=True, check=False
        )
        assert "2 passed" in said.stdout, said.stdout
        with amalgam.Host(real.socket()) as host:
            assert host.transact(lambda tx: tx.call(0, "till", "0")) == b"0"


@pytest.mark.parametrize("name", ["quay", "db"])
def test_a_key_whose_store_is_a_services_name_is_told_to_name_a_host(name: str) -> None:
    with pytest.raises(TypeError, match="give its first host"):
        amalgam.Host().run_plan(amalgam.Plan(), key="order 1", at=name)  # type: ignore[arg-type]
