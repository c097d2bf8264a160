"""A real cluster from `amalgam up`, and Python processes on its hosts."""

import asyncio
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx

from amalgam import Disconnected
from amalgam._link import Link, answer
from amalgam._wire import local_pb2 as local

TESTS = Path(__file__).parent
ROOT = TESTS.parents[2]
BUILD = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "debug"
#: And as many replicas. scripts/test runs the tests of faults once more with six, which users get.
HOSTS = 6 if "SIX_REPLICAS" in os.environ else 3
#: The page of a VMClock device whose machine has never been set back.
VM_GENERATION = struct.pack("<4s20xQ80x", b"VCLK", 1 << 8)


def eventually(condition: Callable[[], object], seconds: float = 30) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(0.01)


class Cluster:
    """Hosts that each have the Rust services of examples/freight."""

    def __init__(self, directory: Path, settings: dict[str, int | str]) -> None:
        self.directory = directory
        self._children: list[subprocess.Popen[bytes]] = []
        self._services: dict[tuple[int, str], subprocess.Popen[bytes]] = {}
        self._listeners: dict[tuple[int, str], socket.socket] = {}
        size = ["--hosts", str(HOSTS), "--replicas", str(HOSTS)]
        # Three replicas need this or the word on rollbacks, which would skip the proofs.
        device = directory.with_name("vmclock")
        device.write_bytes(VM_GENERATION)
        self.command("init", *size, "--set", f"vmclock={device}", "--dir", str(directory))
        for host in range(HOSTS):
            text = self._config(host).read_text()
            lines = "".join(f"{name} = {value}\n" for name, value in settings.items())
            self._config(host).write_text(text.replace("[settings]\n", f"[settings]\n{lines}"))

    def start(self) -> None:
        # Until `up` has said that all is ready, a daemon's death makes it stop the whole cluster.
        report = self.directory / "up.out"
        with report.open("wb") as out:
            argv = [str(BUILD / "amalgam"), "up", "--foreground", "--dir", str(self.directory)]
            self._children.append(subprocess.Popen(argv, stdout=out, cwd=self.directory))
        eventually(lambda: report.read_text().endswith("\n\n"))
        for host in range(HOSTS):
            self.await_server(host, "inventory")

    def stop(self) -> None:
        for child in reversed(self._children):
            child.kill()  # What `up` has started does not outlive it.
            child.wait()
        for listener in self._listeners.values():
            listener.close()

    def command(self, *args: str) -> str:
        return subprocess.check_output([BUILD / "amalgam", *args], text=True, timeout=60)

    def set_limits(self, host: int, limits: str) -> None:
        text = self._config(host).read_text().replace("[limits]", "")
        self._config(host).write_text(f"{text}\n[limits]\n{limits}\n")
        self.command("reload", "--dir", str(self._config(host).parent))

    def socket(self, host: int) -> Path:
        return self.directory / f"host-{host}" / "socket"

    def spawn(
        self, host: int, *argv: str | Path, stdin: int | None = None
    ) -> subprocess.Popen[bytes]:
        env = {**os.environ, "AMALGAM_SOCKET": str(self.socket(host))}
        self._children.append(subprocess.Popen(argv, stdin=stdin, env=env, cwd=self.directory))
        return self._children[-1]

    def serve(self, host: int, name: str) -> None:
        """Starts one of services.py, and waits until it has recovered."""
        self._services[host, name] = self.spawn(host, sys.executable, TESTS / "services.py", name)
        self.await_server(host, name)

    def serve_http(self, host: int, name: str, *argv: str | Path) -> str:
        """Starts a web server whose standard input is its socket, and returns its URL.

        The socket outlives the process, as a proxy's would, so a successor has the same URL.
        """
        if (host, name) not in self._listeners:
            self._listeners[host, name] = socket.create_server(("127.0.0.1", 0))
        listener = self._listeners[host, name]
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._services[host, name] = self.spawn(host, *argv, stdin=listener.fileno())
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        httpx.get(f"{url}/started", timeout=60, trust_env=False)
        return url

    def uvicorn(self, host: int, app: str, directory: Path = TESTS) -> str:
        options = ["--fd", "0", "--app-dir", str(directory), "--log-level", "warning"]
        argv = [sys.executable, "-m", "uvicorn", app, *options]
        return self.serve_http(host, app.partition(":")[2], *argv)

    def kill_service(self, host: int, name: str) -> None:
        process = self._services.pop((host, name))
        assert process.poll() is None, f"{name} has ended by itself"
        process.kill()
        process.wait()
        eventually(lambda: name not in self.status(host).servers)

    def signal_daemon(self, host: int, number: signal.Signals) -> int:
        with socket.socket(socket.AF_UNIX) as probe:
            probe.connect(str(self.socket(host)))
            peer = probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        pid: int = struct.unpack("3i", peer)[0]
        os.kill(pid, number)
        return pid

    def restart_daemon(self, host: int, after: float = 0.0) -> None:
        servers = self.status(host).servers
        pid = self.signal_daemon(host, signal.SIGKILL)
        eventually(lambda: _is_dead(pid))
        time.sleep(after)
        self.spawn(host, BUILD / "amalgam", "daemon", self._config(host))
        for name in servers:
            self.await_server(host, name)

    def await_server(self, host: int, name: str) -> None:
        eventually(lambda: (status := self.status(host)).open and name in status.servers)

    def await_idle(self) -> None:
        """No transaction, and so no lock, is left anywhere."""
        eventually(lambda: not any(self.status(host).transactions for host in range(HOSTS)), 8)

    def status(self, host: int) -> local.Status:
        """Empty while the daemon is away."""

        async def ask() -> local.Status:
            link = await Link.open(str(self.socket(host)))
            try:
                status: local.Status = await answer(link.ask(local.AskStatus()))
                return status
            finally:
                link.close()

        try:
            with ThreadPoolExecutor(1) as thread:
                return thread.submit(asyncio.run, ask()).result()
        except Disconnected:
            return local.Status()

    def _config(self, host: int) -> Path:
        return self.directory / f"host-{host}" / "amalgam.toml"


def _is_dead(pid: int) -> bool:
    """Its last thread has ended, so its files are closed. Its parent may not have noticed."""
    try:
        threads = os.listdir(f"/proc/{pid}/task")
        return len(threads) == 1 and ") Z " in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return True
