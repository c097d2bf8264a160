"""A connection ends with its process and with its last user, whoever else has a copy."""

import gc
import os
import signal
import subprocess
import sys

from cluster import Cluster, eventually
from helpers import once

from amalgam import Host

OWNER = """
import multiprocessing, sys, time
import amalgam

def work():
    assert host.transact(lambda tx: tx.call(1, "inventory", "count rum")) == b"0"
    print(multiprocessing.current_process().pid, flush=True)
    time.sleep(120)

host = amalgam.Host(sys.argv[1], timeout=120)
with host.transaction() as tx:
    tx.call(1, "inventory", "add tea 1")
    multiprocessing.get_context("fork").Process(target=work).start()
    time.sleep(120)
"""

POOLED = """
import asyncio, concurrent.futures, multiprocessing, os
from amalgam import store

pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))

async def handle(access, request):
    return str(await asyncio.get_running_loop().run_in_executor(pool, os.getpid))

asyncio.run(store.serve("pooled", handle))
"""


def test_a_dead_owner_frees_its_locks_although_it_had_forked(cluster: Cluster) -> None:
    argv = [sys.executable, "-c", OWNER, str(cluster.socket(0))]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as owner:
        assert owner.stdout
        worker = int(owner.stdout.readline())
        owner.kill()
    try:
        with Host(cluster.socket(2), timeout=6, patience=0) as other:
            assert once(other, 1, "inventory", "count tea") == "0"
    finally:
        os.kill(worker, signal.SIGKILL)


def test_a_dead_server_frees_its_name_although_it_had_a_pool(cluster: Cluster, host: Host) -> None:
    server = cluster.spawn(1, sys.executable, "-c", POOLED)
    cluster.await_server(1, "pooled")
    worker = int(once(host, 1, "pooled", ""))
    try:
        assert int(once(host, 1, "pooled", "")) == worker
        server.kill()
        eventually(lambda: "pooled" not in cluster.status(1).servers, 10)
    finally:
        os.kill(worker, signal.SIGKILL)


def test_a_host_that_nobody_holds_gives_its_connection_back(cluster: Cluster) -> None:
    before = len(os.listdir("/proc/self/fd"))
    for _ in range(50):
        once(Host(cluster.socket(0)), 1, "inventory", "count tea")
    gc.collect()
    eventually(lambda: len(os.listdir("/proc/self/fd")) - before < 10, 10)
