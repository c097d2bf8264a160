"""Under load: the Debian package, and an upgrade from an earlier build.

Each host gets a private overlay of this machine's files, and the package is installed there. No systemd runs. In its place
the unit's command is started as the unit's user, with no capability, and with only the unit's own directories writable.
The unit's filters for system calls are not applied.
"""

import asyncio
import configparser
import os
import shutil
from pathlib import Path

from . import changes
from .cluster import DAEMON, Machine
from .harms import lose_power
from .hazards import hazard, loaded, stock
from .isolation import run

PROJECT = Path(__file__).resolve().parents[3]
# The maintainer scripts ask systemd for things only if it seems to run.
SYSTEMCTL = '#!/bin/sh\necho "$*" >>/systemctl.txt\ncase "$*" in *is-enabled*) echo enabled ;; esac\n'


def build_package(cluster):
    """Of the binary that is being checked, so the script's own build is skipped."""
    target = cluster.root / "backup-target"
    (target / "release").mkdir(parents=True)
    run("strip", "-o", target / "release/amalgam", cluster.binary)
    run(PROJECT / "deploy/build-deb", "--no-build", env=os.environ | {"CARGO_TARGET_DIR": str(target)})
    package = shutil.move(next(target.glob("deb/amalgam_*.deb")), cluster.root / "memory")
    shutil.rmtree(target)
    return package


class Installed(Machine):
    def __init__(self, cluster, host):
        super().__init__(cluster, host)
        self.root, upper, work = (self.memory.home / name for name in ("root", "upper", "work"))
        for directory in (self.root, upper, work):
            directory.mkdir()
        run("mount", "-t", "overlay", "-o", f"lowerdir=/,upperdir={upper},workdir={work}", "overlay", self.root)
        for name in ("dev", "proc"):
            run("mount", "--rbind", f"/{name}", self.root / name)
        shutil.copy(self.memory.home / "machine-id", self.root / "etc")
        (self.root / "usr/sbin/policy-rc.d").unlink(missing_ok=True)
        run("mount", "-t", "tmpfs", "-o", "mode=755", "run", self.root / "run")
        (self.root / "run/systemd/system").mkdir(parents=True, exist_ok=True)
        (self.root / "usr/bin/systemctl").write_text(SYSTEMCTL)
        shutil.copy(cluster.package, self.root / "amalgam.deb")
        self.inside("dpkg", "--install", "/amalgam.deb")
        shutil.copytree(self.directory, self.root / "host")
        self.inside("amalgam-install-host", "/host")
        self.socket = str(self.root / "run/amalgam/socket")
        self.unit = configparser.ConfigParser(strict=False, interpolation=None)
        self.unit.read(next(self.root.glob("usr/lib/systemd/system/amalgam.service")))

    def inside(self, *words):
        """What the command asked of systemd."""
        (self.root / "systemctl.txt").write_text("")
        run("chroot", self.root, *words)
        return (self.root / "systemctl.txt").read_text().split()

    def command(self, part):
        if part != DAEMON:
            return super().command(part)
        unit = self.unit["Service"]
        writable = [f"/var/lib/{each}" for each in unit["StateDirectory"].split()]
        writable += [f"/run/{each}" for each in unit["RuntimeDirectory"].split()]
        steps = [f"install -d -o {unit['User']} {each} && mount -n --bind {each} {each}" for each in writable]
        steps += [f"mount -n --bind {each} {each}" for each in unit.get("ReadWritePaths", "").split()]
        steps += ["mount -n -o remount,bind,ro /", "mount -n -t tmpfs -o mode=1777 tmpfs /dev/shm"]
        steps += [f"umask {unit['UMask']}", f"export RUNTIME_DIRECTORY=/run/{unit['RuntimeDirectory']}"]
        user = f"--reuid {unit['User']} --regid {unit['User']} --clear-groups --bounding-set -all --no-new-privs"
        script = " && ".join([*steps, f"exec setpriv {user} {unit['ExecStart']}"])
        return ["unshare", "--mount", "chroot", self.root, "sh", "-c", script]


def debian_package(seed):
    trace = loaded(seed, 4)

    async def prepare(cluster):
        cluster.package, cluster.new_machine = build_package(cluster), Installed

    async def script(cluster):
        for host, machine in cluster.machines.items():
            asked = await asyncio.to_thread(machine.inside, "dpkg", "--install", "/amalgam.deb")
            disruptive = [word for word in asked if word in ("start", "stop", "restart", "try-restart")]
            cluster.expect("what an upgrade does to the daemon", [], disruptive)
            await changes.restart(cluster, host)
        machine = cluster.machines[0]
        await asyncio.to_thread(machine.inside, "systemd-analyze", "verify", "--man=no", "amalgam.service")

        # Beside a dead host, daemons that are killed must come back by themselves.
        dead = asyncio.create_task(cluster.strike("kill", 3, 9))
        await asyncio.sleep(1)
        await asyncio.gather(*(cluster.strike("kill_manager", host, 0.05) for host in (0, 1)))
        await asyncio.sleep(5)
        shown = (await cluster.show())["hosts"]
        cluster.expect("the troubles of the three hosts that run", [None] * 3, [each["trouble"] for each in shown[:3]])
        await dead
        await cluster.settle()

        outage = await lose_power(cluster, trace.hosts)
        for machine in cluster.machines.values():
            asked = await asyncio.to_thread(machine.inside, "dpkg", "--purge", "amalgam")
            cluster.expect("whether a removal stops the daemon", True, "stop" in asked)
            await asyncio.to_thread(machine.inside, "dpkg", "--install", "/amalgam.deb")
            for path in (machine.root / "run/amalgam").iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        await outage.end()
        await asyncio.sleep(3)

    script.prepare = prepare
    return trace, script


if shutil.which("dh") and shutil.which("help2man"):
    hazard(debian_package)


def upgrade_in_a_crash(seed):
    """An earlier build loses power in mid-load, after a move, and this one starts on its disks."""
    trace = loaded(seed, 6, fleet_changes=True)
    stock(trace, 0, 200)

    async def prepare(cluster):
        cluster.later, cluster.binary = cluster.binary, Path(os.environ["AUDIT_EARLIER"]).resolve()

    async def script(cluster):
        await asyncio.sleep(6)
        await changes.move(cluster)
        await asyncio.sleep(2)
        outage, cluster.binary = await lose_power(cluster, trace.hosts), cluster.later
        await outage.end()
        for kind, host in (("kill_manager", 0), ("wipe", 0), ("wipe", 1)):
            await asyncio.sleep(1)
            await cluster.strike(kind, host, 0.05)
            await cluster.settle()
        await (await lose_power(cluster, trace.hosts)).end()
        await asyncio.sleep(2)

    script.prepare = prepare
    return trace, script


def upgrade_of_three_replicas_of_five(seed):
    """Only three have the earlier build's last commits. This one starts on two of those and the two laggards, and the third comes last."""
    trace = loaded(seed, 5, replicas=5, is_of_an_earlier_build=True)

    async def prepare(cluster):
        cluster.later, cluster.binary = cluster.binary, Path(os.environ["AUDIT_EARLIER"]).resolve()

    async def script(cluster):
        await asyncio.sleep(3)
        outage = await lose_power(cluster, [3, 4])
        await asyncio.sleep(4)
        await outage.begin([0, 1, 2])
        cluster.binary = cluster.later
        outage.start([1, 2, 3, 4])
        await asyncio.sleep(4)
        await outage.end()
        await asyncio.sleep(8)

    script.prepare = prepare
    return trace, script


if "AUDIT_EARLIER" in os.environ:
    hazard(upgrade_in_a_crash)
    hazard(upgrade_of_three_replicas_of_five)
