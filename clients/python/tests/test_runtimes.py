"""However a program is run, the package works or fails at once with the true reason."""

import asyncio
import os
import socket
import subprocess
import sys
import textwrap
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import httpx
import pytest
from cluster import Cluster
from fastapi import FastAPI, Request
from fastapi.testclient import TestClient
from helpers import once, once_async

import amalgam
from amalgam import AsyncHost, Host
from amalgam.http import Join, joined
from amalgam.server import stateless_door

PRELUDE = """
import asyncio, multiprocessing, os, sys
import amalgam

host, async_host = amalgam.Host(), amalgam.AsyncHost()

def add(tx):
    return tx.call(1, "inventory", "add tea 1")

def attempt(work, *args):
    try:
        work(*args)
    except Exception as error:
        print(f"{type(error).__name__}: {error}", flush=True)

def in_child(work, *args, method="fork"):
    child = multiprocessing.get_context(method).Process(target=attempt, args=[work, *args])
    child.start()
    child.join()
    assert child.exitcode == 0
"""
GEVENT = "from gevent import monkey; monkey.patch_all()\n"


def run(cluster: Cluster, program: str, first: str = "") -> str:
    """Returns what the program has printed. It must end well, and without a complaint."""
    path = cluster.directory / "program.py"
    path.write_text(first + PRELUDE + textwrap.dedent(program))
    argv = [sys.executable, "-W", "ignore::DeprecationWarning", str(path)]
    env = {**os.environ, "AMALGAM_SOCKET": str(cluster.socket(0))}
    ended = subprocess.run(argv, env=env, capture_output=True, text=True, timeout=60)
    assert (ended.returncode, ended.stderr) == (0, "")
    return ended.stdout


def stock(host: Host) -> int:
    return int(once(host, 1, "inventory", "count tea"))


@pytest.mark.parametrize("is_patched_late", [False, True])
def test_greenlets_run_while_one_waits_for_a_lock(
    cluster: Cluster, host: Host, is_patched_late: bool
) -> None:
    program = """
        import gevent

        with host.transaction() as tx:
            add(tx)
            waiters = [gevent.spawn(host.transact, add) for _ in range(20)]
            with gevent.Timeout(0.3, False):
                host.transact(add)
        gevent.joinall(waiters, raise_error=True)
        in_child(host.transact, add)
        # Django refuses to use its database wherever a loop is running.
        assert asyncio._get_running_loop() is None
    """
    late = "host.transact(lambda tx: None)\n" + GEVENT + textwrap.dedent(program)
    assert (run(cluster, late) if is_patched_late else run(cluster, program, GEVENT)) == ""
    assert stock(host) == 22


def test_eventlet_is_refused_by_name(cluster: Cluster) -> None:
    first = "import logging, warnings; logging.disable(); warnings.simplefilter('ignore')\n"
    first += "import eventlet; eventlet.monkey_patch()\n"
    assert "eventlet" in run(cluster, "attempt(host.transact, add)", first)


def test_a_forked_child_is_refused_its_parents_transaction(cluster: Cluster, host: Host) -> None:
    program = """
        def leave_the_block():
            with host.transaction() as tx:
                add(tx)
                in_child(add, tx)
                if os.fork():
                    os.wait()

        async def main():
            async with async_host.transaction() as tx:
                await add(tx)
                in_child(lambda: asyncio.run(add(tx)))
                in_child(lambda: asyncio.run(async_host.transact(lambda tx: tx.confirm())))

        parent = os.getpid()
        attempt(leave_the_block)
        if os.getpid() == parent:
            asyncio.run(main())
    """
    lines = run(cluster, program).splitlines()
    assert [it.startswith("Refused") and "forked" in it for it in lines] == [True] * 3, lines
    assert stock(host) == 2


def test_a_host_works_after_a_fork_that_runs_no_hooks(cluster: Cluster, host: Host) -> None:
    """That is how uWSGI starts its workers."""
    program = """
        import ctypes, time

        host.transact(add)
        time.sleep(0.5)  # Such a fork is safe only while no other thread wants the interpreter.
        if ctypes.PyDLL(None).fork() == 0:
            attempt(host.transact, add)
            os._exit(0)
        os.wait()
        host.transact(add)
    """
    assert run(cluster, program) == ""
    assert stock(host) == 3


def test_a_host_and_its_errors_pass_to_a_spawned_process(cluster: Cluster, host: Host) -> None:
    program = """
        if __name__ == "__main__":
            host.transact(add)
            in_child(host.transact, add, method="spawn")
            with host.transaction() as tx:
                attempt(lambda: in_child(add, tx, method="spawn"))
            with multiprocessing.get_context("forkserver").Pool(1) as pool:
                attempt(pool.apply, amalgam.Host(patience=0).resolve, [tx.id])
    """
    copied, resolved = run(cluster, program).splitlines()
    assert "hand_over" in copied
    assert resolved.startswith("OutcomeUnknown: the outcome of 0.")
    assert stock(host) == 2


def test_an_async_host_works_on_one_loop_after_another(cluster: Cluster, host: Host) -> None:
    program = """
        import uvloop

        for run in [asyncio.run, uvloop.run] * 20:
            run(async_host.transact(add))
        assert len(os.listdir("/proc/self/fd")) < 15
    """
    assert run(cluster, program) == ""
    assert stock(host) == 40


def test_threads_share_a_host_of_either_kind(cluster: Cluster, host: Host) -> None:
    shared = AsyncHost(cluster.socket(0))

    async def add() -> None:
        async with shared:
            await once_async(shared, 1, "inventory", "add tea 1")

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda _: asyncio.run(add()), range(16)))
        list(threads.map(lambda _: once(host, 1, "inventory", "add tea 1"), range(16)))
    assert stock(host) == 32


@pytest.mark.anyio
async def test_a_transaction_is_refused_on_another_loop(cluster: Cluster) -> None:
    async with AsyncHost(cluster.socket(0)) as host, host.transaction() as tx:
        with pytest.raises(amalgam.Refused, match="another event loop"):
            await asyncio.to_thread(asyncio.run, tx.call(1, "inventory", "add tea 1"))
        assert await tx.call(1, "inventory", "count tea") == b"0"


def test_trio_is_told_to_use_a_thread_and_that_works(cluster: Cluster, host: Host) -> None:
    program = """
        import trio
        from amalgam import store

        attempt(trio.run, async_host.transact, add)
        attempt(trio.run, store.serve, "name", add)
        trio.run(trio.to_thread.run_sync, host.transact, add)
    """
    assert ["trio.to_thread" in it for it in run(cluster, program).splitlines()] == [True] * 2
    assert stock(host) == 1


def test_a_program_can_commit_at_exit_and_never_hangs_there(cluster: Cluster, host: Host) -> None:
    program = """
        import atexit, threading

        class Late:
            def __del__(self, host=host, add=add, write=os.write, error=amalgam.Refused):
                try:
                    host.transact(add)
                except error as refusal:
                    write(1, str(refusal).encode())
                host.close()

        def unfinished():
            with host.transaction() as tx:
                yield tx.call(2, "inventory", "add tea 1")

        late, left_open = Late(), unfinished()
        next(left_open)
        atexit.register(host.transact, add)
        threading.Timer(0.2, host.transact, [add]).start()
    """
    assert "the interpreter is exiting" in run(cluster, program)
    assert (stock(host), once(host, 2, "inventory", "count tea")) == (2, "0")


def test_an_interrupt_ends_a_wait_and_aborts_its_transaction(cluster: Cluster, host: Host) -> None:
    program = """
        import signal

        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with host.transaction() as holder:
            add(holder)
            try:
                with host.transaction() as tx:
                    tx.call(2, "inventory", "add tea 1")
                    signal.setitimer(signal.ITIMER_REAL, 0.2)
                    add(tx)
            except KeyboardInterrupt:
                print(holder.call(2, "inventory", "count tea").decode())
    """
    assert run(cluster, program) == "0\n"
    assert stock(host) == 1


@contextmanager
def gunicorn(cluster: Cluster, *options: str) -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        bound = ["--bind", "fd://0", "--preload", "--workers", "2", "--no-control-socket"]
        argv = [sys.executable, "-m", "gunicorn", *bound, *options]
        master = cluster.spawn(0, *argv, stdin=listener.fileno())
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            master.terminate()
            master.wait()


@pytest.mark.parametrize("worker", ["sync", "gthread", "gevent"])
def test_workers_share_a_host_that_was_used_before_they_were_forked(
    cluster: Cluster, host: Host, worker: str
) -> None:
    application = """
        host.transact(add)

        def app(environment, respond):
            host.transact(add)
            respond("200 OK", [])
            return []
    """
    (cluster.directory / "shop.py").write_text(PRELUDE + textwrap.dedent(application))
    with (
        gunicorn(cluster, "shop:app", "--worker-class", worker) as url,
        ThreadPoolExecutor(4) as threads,
    ):
        answers = threads.map(lambda _: httpx.get(url, trust_env=False, timeout=60), range(12))
        assert [it.status_code for it in answers] == [200] * 12
    assert stock(host) == 13


def test_a_second_worker_says_that_a_store_runs_in_one(cluster: Cluster, host: Host) -> None:
    cluster.serve(1, "desk")
    url = cluster.uvicorn(1, "web:desk")
    with host.transaction() as tx:
        response = tx.request(httpx.post, url, content="count a", trust_env=False)
    assert response.status_code == 503
    assert "one worker process" in response.text


def test_an_application_works_on_one_loop_after_another(cluster: Cluster, host: Host) -> None:
    """Outside of a `with` block, the test client starts a loop for each request."""
    app, door = FastAPI(), stateless_door(socket=cluster.socket(1))
    app.add_middleware(Join, door=door)

    @app.post("/")
    async def add(request: Request) -> None:
        with joined(request, door) as call:
            assert call
            await call.call(1, "inventory", "add tea 1")

    for options in [{}, {"use_uvloop": True}]:
        client = TestClient(app, backend_options=options)
        with host.transaction() as tx:
            for _ in range(2):
                tx.request(client.post, "/").raise_for_status()
    assert stock(host) == 4
    with pytest.raises(RuntimeError, match="needs asyncio"), TestClient(app, backend="trio"):
        pass
