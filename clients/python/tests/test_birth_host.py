"""An owner that names the host on which its transactions are born."""

import asyncio
import os
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
from cluster import Cluster, eventually
from mock_daemon import daemon_for, txn

from amalgam import AsyncHost, Host, Plan, Refused
from amalgam._wire import local_pb2 as local


@pytest.mark.anyio
async def test_a_daemon_that_ignores_the_birth_host_is_not_asked_to_commit() -> None:
    told: asyncio.Queue[object] = asyncio.Queue()

    async def client(path: Path) -> None:
        async with AsyncHost(path) as host:
            running = host.with_birth_host(2).run_plan(Plan().call(1, "stock", "take tea"))
            told.put_nowait(*await asyncio.gather(running, return_exceptions=True))

    async with daemon_for(client) as daemon:
        begin = await daemon.hears("begin")
        assert begin.birth_host == 2
        daemon.tell(begun=local.Begun(tag=begin.tag, txn=txn(1), age=1, is_plan_proved=True))
        error = await told.get()
        assert isinstance(error, Refused)
        assert "another host" in str(error)


@pytest.mark.parametrize("birth_host", [-1, 2**32, "2", True])
def test_a_birth_host_is_a_number(birth_host: int) -> None:
    with pytest.raises(ValueError, match="the number of a host"):
        Host("nowhere").with_birth_host(birth_host)


GREEDY = """
import contextlib, os, amalgam

os.setuid(65534)
host = amalgam.Host(timeout=100).with_birth_host(0)
with contextlib.ExitStack() as held:
    with contextlib.suppress(amalgam.Overload):
        while True:
            held.enter_context(host.transaction())
    input()
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
@pytest.mark.settings(transactions_max=8)
def test_one_user_of_two_hosts_leaves_room_on_a_third(cluster: Cluster) -> None:
    def has_refused(edge: int) -> bool:
        """By the second edge, the user has its whole share of the birth host."""
        judges = [edge] if edge == 1 else [edge, 0]
        return any(cluster.status(it).counters.get("requests_refused") for it in judges)

    for folder in (cluster.directory.parent, cluster.directory):
        folder.chmod(0o755)
    for edge in (1, 2):
        (folder := cluster.socket(edge).parent).chmod(0o755)
        text = (folder / "amalgam.toml").read_text().replace("[access]", "")
        (folder / "amalgam.toml").write_text(f'{text}\n[access]\nclients = ["65534"]\n')
        cluster.command("reload", "--dir", str(folder))
        cluster.spawn(edge, sys.executable, "-c", GREEDY, stdin=subprocess.PIPE)
        eventually(partial(has_refused, edge))
    with Host(cluster.socket(0), timeout=6) as host, host.transaction() as tx:
        tx.call(1, "inventory", "count tea")
