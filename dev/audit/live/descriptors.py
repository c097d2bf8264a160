"""What the kernel holds for a halted process, and how to make that again for its copy."""

import contextlib
import ctypes
import fcntl
import os
import re
import select
import socket
import struct
import termios
from dataclasses import dataclass
from pathlib import Path

PIDFD_GETFD = 438
SO_SNDBUFFORCE = 32
CONTROL_FD = 1000  # As in snapshot.c.
libc = ctypes.CDLL(None, use_errno=True)


def borrow(pid: int, number: int) -> int:
    """A duplicate of another process's descriptor."""
    process = os.pidfd_open(pid)
    try:
        if (fd := int(libc.syscall(PIDFD_GETFD, process, number, 0))) < 0:
            raise OSError(ctypes.get_errno(), "pidfd_getfd")
        return fd
    finally:
        os.close(process)


def open_in(pid: int) -> dict[int, str]:
    """The name of what each descriptor is open on, but for the standard three."""
    numbers = set(map(int, os.listdir(f"/proc/{pid}/fd"))) - {0, 1, 2, CONTROL_FD}
    return {number: os.readlink(f"/proc/{pid}/fd/{number}") for number in sorted(numbers)}


def watched_by(pid: int, epoll: int) -> list[tuple[int, int, int]]:
    """The descriptor, the events and the token of each member of an epoll set."""
    text = Path(f"/proc/{pid}/fdinfo/{epoll}").read_text()
    members = re.findall(r"tfd: +(\d+) events: +(\w+) data: +(\w+)", text)
    return [(int(fd), int(events, 16), int(token, 16)) for fd, events, token in members]


def queued(stream: socket.socket, request: int) -> int:
    return int(struct.unpack("i", fcntl.ioctl(stream, request, bytes(4)))[0])


def progress(stream: socket.socket) -> tuple[int, int]:
    """How many bytes its process has written to a TCP connection, and read from it."""
    info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136)
    acknowledged, received = struct.unpack_from("QQ", info, 120)
    unsent, unread = queued(stream, termios.TIOCOUTQ), queued(stream, termios.FIONREAD)
    return acknowledged + unsent, received - unread


def other_end(stream: socket.socket) -> str | None:
    """The name of a Unix socket's peer, from the kernel's sock_diag."""
    inode, show_peer, peer_attribute = os.fstat(stream.fileno()).st_ino, 4, 2
    request = struct.pack("BBHIIIii", socket.AF_UNIX, 0, 0, 0xFFFFFFFF, inode, show_peer, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 4) as kernel:
        kernel.send(struct.pack("IHHII", 16 + len(request), 20, 1, 0, 0) + request)
        answer = kernel.recv(1024)
    _, attribute, peer = struct.unpack_from("HHI", answer, 32)
    return f"socket:[{peer}]" if attribute == peer_attribute else None


@dataclass
class Connection:
    """One end of it, as it was at a snapshot."""

    unread: bytes
    is_blocking: bool
    peer: str | None  # Of a Unix socket.
    progress: tuple[int, int] | None  # Of a TCP socket.

    @classmethod
    def of(cls, stream: socket.socket) -> "Connection":
        unread = b""
        with contextlib.suppress(OSError):
            if count := queued(stream, termios.FIONREAD):
                unread = stream.recv(count, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        is_blocking = os.get_blocking(stream.fileno())
        if stream.family == socket.AF_UNIX:
            return cls(unread, is_blocking, other_end(stream), None)
        return cls(unread, is_blocking, None, progress(stream))

    def refill(self, end: socket.socket, far_end: socket.socket) -> None:
        far_end.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 64 << 20)
        far_end.sendall(self.unread)
        os.set_blocking(end.fileno(), self.is_blocking)


class Descriptors:
    """Those of all processes of one machine. Files, pipes and listeners are shared with the copies.

    A connection within the machine is made again with the bytes that were under way. One to
    another machine lives on only if nothing was read or written since, as with real TCP. Otherwise
    it gives the bytes that had arrived at the snapshot once more, and then nothing.
    """

    def __init__(self, pids: list[int]) -> None:
        self.names = {pid: open_in(pid) for pid in pids}
        self.shared: dict[tuple[int, int], int] = {}
        self.watched: dict[tuple[int, int], list[tuple[int, int, int]]] = {}
        self.connections: dict[str, Connection] = {}
        self.ends: dict[str, socket.socket] = {}
        self.broken: list[socket.socket] = []  # Both sides hear nothing until these are closed.
        for pid, names in self.names.items():
            for number, name in names.items():
                self.note(pid, number, name)

    def note(self, pid: int, number: int, name: str) -> None:
        if name == "anon_inode:[eventpoll]":
            self.watched[pid, number] = watched_by(pid, number)
        elif not name.startswith("socket:"):
            self.shared[pid, number] = borrow(pid, number)
        else:
            with socket.socket(fileno=borrow(pid, number)) as stream:
                if stream.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                    self.shared[pid, number] = stream.detach()
                else:
                    self.connections[name] = Connection.of(stream)

    def take_links_from(self, pid: int) -> None:
        """The process is stopped, and is about to be killed."""
        for number, name in open_in(pid).items():
            if (then := self.connections.get(name)) and then.progress:
                stream = socket.socket(fileno=borrow(pid, number))
                if progress(stream) == then.progress:
                    self.ends[name] = stream
                else:
                    self.broken.append(stream)

    def reconnect(self) -> None:
        for name, connection in self.connections.items():
            if name not in self.ends:
                self.ends[name], far_end = socket.socketpair()
                connection.refill(self.ends[name], far_end)
                if connection.peer in self.connections:
                    self.ends[connection.peer] = far_end
                    self.connections[connection.peer].refill(far_end, self.ends[name])
                else:
                    self.broken.append(far_end)

    def for_copy_of(self, pid: int) -> dict[int, int]:
        """Our descriptor for each of its numbers. Duplicates of an epoll set get one set."""
        ours, sets = {}, dict[str, int]()
        for number, name in self.names[pid].items():
            if (members := self.watched.get((pid, number))) is not None:
                if repr(members) not in sets:
                    with select.epoll() as epoll:
                        sets[repr(members)] = self.shared[pid, number] = os.dup(epoll.fileno())
                else:
                    del self.watched[pid, number]
                ours[number] = sets[repr(members)]
            elif name in self.connections:
                ours[number] = self.ends[name].fileno()
            else:
                ours[number] = self.shared[pid, number]
                if name == "anon_inode:[eventfd]":  # The original may have taken a wake-up.
                    os.eventfd_write(ours[number], 1)
        return ours

    def let_go(self) -> None:
        while self.shared:
            os.close(self.shared.popitem()[1])
        while self.ends:
            self.ends.popitem()[1].close()

    def reset_broken(self) -> None:
        while self.broken:
            self.broken.pop().close()
