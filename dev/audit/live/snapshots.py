"""Reverts a running machine to a snapshot, with its memory, and tells it nothing. It needs root.

The daemon, the services and the resident owners go back together, with their threads, the bytes
between them, the log and the marker. Each runs under snapshot.c, which forks the copy.
"""

import contextlib
import os
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from . import isolation
from .cluster import DAEMON, Machine
from .descriptors import Descriptors, libc

SNAPSHOT_SIGNAL = 50
INSTALL, WATCH, GO_ON = range(3)
PIECE = 1 << 16
LEFT_AS_IT_IS = "backup-", "postgres"  # The database counts as being on another machine.


class Files:
    """A directory as it was. Its files are mended in place, since the copies hold them open."""

    def __init__(self, directory: Path, links: Path) -> None:
        self.directory, self.links = directory, links
        links.mkdir()
        self.contents = {path: path.read_bytes() for path in self.paths()}
        for index, path in enumerate(self.contents):
            os.link(path, links / str(index))

    def paths(self) -> list[Path]:
        tops = (top for top in self.directory.iterdir() if not top.name.startswith(LEFT_AS_IT_IS))
        paths = (path for top in tops for path in ([*top.rglob("*")] if top.is_dir() else [top]))
        return [path for path in paths if path.is_file() and path.suffix != ".txt"]

    def restore(self) -> None:
        for path in self.paths():
            path.unlink()
        for index, (path, content) in enumerate(self.contents.items()):
            path.parent.mkdir(parents=True, exist_ok=True)
            os.link(self.links / str(index), path)
            with open(path, "r+b", buffering=0) as file:
                for start in range(0, len(content), PIECE):
                    piece = content[start : start + PIECE]
                    if os.pread(file.fileno(), len(piece), start) != piece:
                        os.pwrite(file.fileno(), piece, start)
                file.truncate(len(content))

    def discard(self) -> None:
        shutil.rmtree(self.links)


class Halted:
    """A process that waits in snapshot.c for orders."""

    def __init__(self, control: socket.socket) -> None:
        self.control = control
        credentials = control.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        self.pid: int = struct.unpack("iii", credentials)[0]
        self.original: int = struct.unpack("i", control.recv(4))[0]

    def order(self, verb: int, fd: int = 0, epoll: int = 0, events: int = 0, data: int = 0) -> None:
        self.control.send(struct.pack("iiiIQ", verb, fd, epoll, events, data))

    def install(self, number: int, ours: int) -> None:
        socket.send_fds(self.control, [struct.pack("iiiIQ", INSTALL, number, 0, 0, 0)], [ours])

    def go_on(self, clocks_back_ns: int = 0) -> None:
        self.order(GO_ON, data=clocks_back_ns)
        self.control.close()


class Adopted(subprocess.Popen[bytes]):
    """A copy is our child too, but we did not start it."""

    def __init__(self, pid: int) -> None:
        self.adopted = pid
        super().__init__(["copy"])

    def _execute_child(self, *_: object) -> None:
        self.pid = self.adopted


def await_stop(pid: int) -> None:
    """Or its end."""
    os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


class Revertible(Machine):
    def __init__(self, cluster: Any, host: int) -> None:
        super().__init__(cluster, host)
        self.library = cluster.root / "snapshot.so"
        if not self.library.exists():
            source = Path(__file__).with_name("snapshot.c")
            flags = ["-O1", "-U_FORTIFY_SOURCE", "-shared", "-fPIC", "-Wl,-z,now"]
            isolation.run("cc", *flags, "-o", self.library, source)
        self.control = self.directory / "control"
        self.listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.listener.bind(str(self.control))
        self.listener.listen()
        self.listener.settimeout(20)

    def preloaded(self, command: list[Any]) -> list[Any]:
        return ["env", f"LD_PRELOAD={self.library}", f"AUDIT_SNAPSHOTS={self.control}", *command]

    def command(self, part: str | int) -> Any:
        if part == DAEMON:
            daemon = [self.cluster.binary, "daemon", self.directory / "amalgam.toml"]
            return self.memory.around(*self.preloaded(daemon))
        return self.preloaded(super().command(part))

    def can_be_copied(self) -> bool:
        """Every process runs, and has loaded the library."""
        with contextlib.suppress(OSError, KeyError):
            for part in self.parts:
                status = Path(f"/proc/{self.processes[part].pid}/status").read_text()
                caught = int(status.split("SigCgt:")[1].split()[0], 16)
                if "State:\tZ" in status or not caught >> (SNAPSHOT_SIGNAL - 1) & 1:
                    return False
            return True
        return False


class Snapshot:
    """It can be reverted to once. Both that and taking it block for some tens of milliseconds."""

    def __init__(self, machine: Revertible) -> None:
        self.machine = machine
        self.parts = {process.pid: part for part, process in machine.processes.items()}
        for pid in self.parts:
            libc.tgkill(pid, pid, SNAPSHOT_SIGNAL)
        halted = [Halted(machine.listener.accept()[0]) for _ in range(2 * len(self.parts))]
        self.taken_ns = time.monotonic_ns()
        self.copies = [each for each in halted if each.pid != each.original]
        self.descriptors = Descriptors(list(self.parts))
        self.files = [
            Files(machine.directory, machine.directory / "backup-links"),
            Files(machine.memory.boot, machine.memory.home / "links"),
        ]
        for original in (each for each in halted if each.pid == each.original):
            original.go_on()

    def revert(self, with_clocks: bool, between_lives: Callable[[], None]) -> None:
        """Broken connections stay silent until `descriptors.reset_broken`."""
        processes = self.machine.processes
        running = [process for process in processes.values() if process.poll() is None]
        for process in running:
            os.kill(process.pid, signal.SIGSTOP)
        for process in running:
            await_stop(process.pid)
            self.descriptors.take_links_from(process.pid)
        for process in running:
            process.kill()
        for process in running:
            process.wait()
        between_lives()
        for files in self.files:
            files.restore()
            files.discard()
        self.descriptors.reconnect()
        for copy in self.copies:
            self.furnish(copy)
        self.descriptors.let_go()
        for copy in self.copies:
            part = self.parts[copy.original]
            processes[part] = Adopted(copy.pid)
            hides_time = with_clocks and part == DAEMON  # The others note times for the history.
            copy.go_on(time.monotonic_ns() - self.taken_ns if hides_time else 0)

    def furnish(self, copy: Halted) -> None:
        for number, ours in self.descriptors.for_copy_of(copy.original).items():
            copy.install(number, ours)
        for (pid, epoll), members in self.descriptors.watched.items():
            for fd, events, token in members if pid == copy.original else ():
                copy.order(WATCH, fd, epoll, events, token)
