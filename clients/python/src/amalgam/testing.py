"""An empty cluster for a test of your own services. docs/testing.md has an example.

It runs the `amalgam` that `AMALGAM_BINARY` names, or else the one on the `PATH`, which needs
`amalgam-lab` beside it. With pytest, ask for the fixture `amalgam_cluster`.
"""

import asyncio
import json
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Self

_PATIENCE_S = 30.0
_PAUSE_S = 0.01


class Cluster:
    """Real daemons, in a temporary directory. Closing it stops them and deletes that."""

    def __init__(self, hosts: int = 1) -> None:
        self._binary = os.environ.get("AMALGAM_BINARY", "amalgam")
        #: Each raises if its server has ended.
        self._checks: list[Callable[[], None]] = []
        with ExitStack() as stack:
            self.directory = Path(
                stack.enter_context(tempfile.TemporaryDirectory(prefix="amalgam-"))
            )
            options = "--empty", "--foreground", "--until-input-ends", f"--hosts={hosts}"
            command = [self._binary, "up", *options, f"--dir={self.directory}"]
            try:
                # It stops the daemons when its input ends, and so also if the test is killed.
                up = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            except FileNotFoundError:
                why = "`amalgam` must be on the PATH, or be named by AMALGAM_BINARY"
                raise RuntimeError(why) from None
            stack.enter_context(up)
            # A process that the test has forked may keep that input open.
            stack.callback(up.terminate)
            if b"\n" not in (up.stdout or ()):
                raise RuntimeError("`amalgam up` has failed, and has said why on standard error")
            self._stack = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._stack.close()

    def socket(self, host: int = 0) -> Path:
        """The socket of a host's daemon."""
        return self.directory / f"host-{host}" / "socket"

    def serve(self, name: str, serving: Coroutine[Any, Any, object], host: int = 0) -> None:
        """Runs a server, such as `amalgam.store.serve(..)`, on a thread until the cluster closes.

        Returns once it takes calls.
        """
        stop, ended = Future[None](), Future[None]()

        async def serve_until_stopped() -> None:
            task, stopped = asyncio.create_task(serving), asyncio.wrap_future(stop)
            either: list[asyncio.Future[Any]] = [task, stopped]
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            if task.done():
                ended.set_exception(task.exception() or RuntimeError(f"{name} has returned"))

        thread = threading.Thread(target=asyncio.run, args=[serve_until_stopped()], daemon=True)
        thread.start()
        self._stack.callback(thread.join, _PATIENCE_S)
        self._stack.callback(stop.set_result, None)
        self._checks.append(lambda: ended.result() if ended.done() else None)
        self.wait_for(name, host)

    def run(self, name: str, command: Sequence[str | Path], host: int = 0) -> None:
        """The same for a program, which finds its daemon by `AMALGAM_SOCKET`."""
        environment = os.environ | {"AMALGAM_SOCKET": str(self.socket(host))}
        process = self._stack.enter_context(subprocess.Popen(command, env=environment))
        self._stack.callback(process.kill)

        def check() -> None:
            if process.poll() is not None:
                raise RuntimeError(f"the process of {name} has exited with {process.returncode}")

        self._checks.append(check)
        self.wait_for(name, host)

    def wait_for(self, name: str, host: int = 0) -> None:
        """Waits until this server takes calls."""
        deadline = time.monotonic() + _PATIENCE_S
        while not self._is_running(name, host):
            for check in self._checks:
                check()
            if time.monotonic() > deadline:
                raise TimeoutError(f"no server {name!r} has started on host {host}")
            time.sleep(_PAUSE_S)

    def force_retry(self, host: int = 0) -> None:
        """The next transaction that asks this host to commit aborts, so that it is tried again."""
        if (done := self._amalgam(host, "abort", "--next-commit")).returncode:
            raise RuntimeError(done.stderr)

    def _is_running(self, name: str, host: int) -> bool:
        with suppress(json.JSONDecodeError):
            rows = json.loads(self._amalgam(host, "services", "--json").stdout)
            return (name, host, "running") in {
                (it["server"], it["host"], it["state"]) for it in rows
            }
        return False

    def _amalgam(self, host: int, *args: str) -> subprocess.CompletedProcess[str]:
        command = [self._binary, *args, f"--socket={self.socket(host)}"]
        return subprocess.run(command, capture_output=True, text=True, check=False)
