"""With root, a scenario has a network and mounts of its own, and each daemon a machine's memory that a power loss empties."""

import contextlib
import ctypes
import itertools
import os
import shutil
import subprocess
import uuid

IS_ROOT = os.geteuid() == 0
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
FIRST_GROUP = 62000

disks, tables = [], itertools.count()


def run(*words, check=True, **options):
    return subprocess.run([*map(str, words)], check=check, capture_output=True, text=True, **options)


@contextlib.contextmanager
def own_namespaces(root):
    """This process stays in them, which does a later scenario no harm."""
    if not IS_ROOT:
        yield
        return
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "unshare")
    run("mount", "--make-rprivate", "/")
    run("ip", "link", "set", "lo", "up")
    (root / "memory").mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=2g,mode=755", "memory", root / "memory")
    try:
        yield
    finally:
        run("umount", "--lazy", "--recursive", root / "memory")


class Memory:
    """What a daemon can know of its machine: an identity, and what lasts until the next boot.

    It knows nothing of where Amalgam keeps such things, so no proof can outlive a power loss by an oversight of ours.
    """

    def __init__(self, root, name, number):
        self.home, self.group, self.boots = root / "memory" / name, FIRST_GROUP + number, itertools.count()
        if IS_ROOT:
            self.home.mkdir()
            (self.home / "machine-id").write_text(uuid.uuid4().hex + "\n")
            self.lose()

    def lose(self):
        self.boot = self.home / f"boot-{next(self.boots)}"
        for name, mode in (("shm", 0o1777), ("run", 0o755)):
            (self.boot / name).mkdir(parents=True)
            (self.boot / name).chmod(mode)
        (self.boot / "id").write_text(f"{uuid.uuid4()}\n")

    def mounts(self):
        places = {"/dev/shm": self.boot / "shm", "/run": self.boot / "run", "/proc/sys/kernel/random/boot_id": self.boot / "id"}
        return places | {"/etc/machine-id": self.home / "machine-id"}

    def around(self, *command):
        if not IS_ROOT:
            return command
        binds = "".join(f"mount -n --bind {ours} {place} && " for place, ours in self.mounts().items() if os.path.exists(place))
        return ["unshare", "--mount", "sh", "-c", f'{binds}exec setpriv --regid {self.group} --clear-groups "$@"', "sh", *command]


WRONG_CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("WRONG_BY_S"));
    return failed;
}
"""


def wrong_clock(root, draw):
    """The words before a command whose calendar is wrong by up to 11 hours."""
    if not (library := root / "wrong_clock.so").exists():
        run("cc", "-shared", "-fPIC", "-xc", "-o", library, "-", input=WRONG_CLOCK)
    return ["env", f"LD_PRELOAD={library}", f"WRONG_BY_S={draw.randint(-40_000, 40_000)}"]


@contextlib.contextmanager
def silenced(machines, ports):
    """Drops all that these daemons send, which their groups give away, and all that is sent to their ports."""
    groups = ", ".join(str(machine.memory.group) for machine in machines)
    rules = f"meta skgid {{ {groups} }} drop; tcp dport {{ {', '.join(map(str, ports))} }} drop;"
    run("nft", f"table inet cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}")
    try:
        yield
    finally:
        run("nft", "delete table inet cut")


@contextlib.contextmanager
def parted(links):
    """Each link is a machine, and the port of another daemon that it cannot reach."""
    table = f"inet parted{next(tables)}"
    rules = "".join(f"meta skgid {machine.memory.group} tcp dport {port} drop; " for machine, port in links)
    run("nft", f"table {table} {{ chain out {{ type filter hook output priority 0; {rules}}}; }}")
    try:
        yield
    finally:
        run("nft", f"delete table {table}")


def own_disk(directory, megabytes):
    """Moves what is in the directory to a file system of this size."""
    image, first = directory.with_name("backup-disk") / "image", directory.with_name("backup-first")
    image.parent.mkdir()
    directory.rename(first)
    directory.mkdir()
    run("truncate", "--size", f"{megabytes}M", image)
    run("mkfs.ext4", "-q", "-m", 0, "-b", 4096, image)
    run("mount", "-o", "loop", image, directory)
    disks.append(directory)
    shutil.copytree(first, directory, dirs_exist_ok=True)


def unmount_disks():
    """A process cannot be killed while it waits for a frozen one."""
    while disks:
        run("fsfreeze", "--unfreeze", disks[-1], check=False)
        run("umount", "--lazy", disks.pop())
