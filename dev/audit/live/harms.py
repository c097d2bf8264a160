"""Faults after which a group may wait or a daemon may refuse to run, and the supervisor that starts it again."""

import asyncio
import contextlib
import shutil
import signal

from . import isolation
from .cluster import DAEMON


@contextlib.asynccontextmanager
async def supervised(cluster, after=1):
    """Starts whatever stops by itself again after a second, as systemd would."""

    async def revive(host, machine, part):
        async with cluster.busy[host]:
            if part in machine.processes and machine.processes[part].poll() is not None:
                fault = cluster.note("kill_manager", host) if part == DAEMON else cluster.note("kill_service", host, service=part)
                fault["at_us"] -= 100_000  # It was last seen alive then.
                fault.update(exit_code=machine.processes.pop(part).returncode, noted_us=cluster.now())
                await asyncio.sleep(after)
                machine.start()
                cluster.end(fault)

    async def watch(host):
        while True:
            await asyncio.sleep(0.05)
            for part, process in list((machine := cluster.machines[host]).processes.items()):
                if process.poll() is not None:
                    await asyncio.shield(revive(host, machine, part))

    cluster.is_supervised, watches = True, [asyncio.create_task(watch(host)) for host in cluster.machines]
    try:
        yield
        await cluster.settle()
    finally:
        for each in watches:
            each.cancel()
    cluster.is_supervised = False


class Outage:
    """Hosts that have lost power. Each counts as away until `end`, since its group may rightly wait after it is back."""

    def __init__(self, cluster):
        self.cluster, self.faults = cluster, []

    async def begin(self, hosts, reboots=True):
        machines = [self.cluster.machines[host] for host in hosts]
        self.faults += [self.cluster.note("power_loss" if reboots else "kill", host) for host in hosts]
        for machine in machines:
            machine.signal(signal.SIGSTOP)
        await asyncio.gather(*(machine.kill() for machine in machines))
        for machine in machines if reboots else ():
            machine.memory.lose()
        return self

    def start(self, hosts):
        for host in hosts:
            self.cluster.machines[host].start()

    async def end(self, may_vouch=False):
        """With all hosts up and at most two bad disks in a group, an operator may truly say that the others are not old."""
        hosts = [fault["hosts"][0] for fault in self.faults]
        self.start(host for host in hosts if host not in self.cluster.shut_out)
        await readmit(self.cluster)
        self.start(hosts)
        if may_vouch and "waits for an operator" in (await self.cluster.order("show", "--wait")).stdout:
            await self.cluster.fleet("vouch", "--no-disk-was-restored")
        await self.cluster.settle()
        for fault in self.faults:
            self.cluster.end(fault)


def off(hosts):
    """The operator's word that the machines of these hosts are off."""
    return "--machines-off", ",".join(map(str, hosts))


async def readmit(cluster):
    """Gives each host that was shut out the certificate of a new directory. It keeps its log."""
    while cluster.shut_out:
        host = cluster.shut_out.pop()
        await cluster.fleet("replace", host, "--old-machine-is-off")
        for name in ("host.key", "host.pem"):
            (cluster.root / f"fleet/host-{host}" / name).replace(cluster.machines[host].directory / name)
        shutil.rmtree(cluster.root / f"fleet/host-{host}")


async def lose_power(cluster, hosts, reboots=True):
    return await Outage(cluster).begin(hosts, reboots)


@contextlib.asynccontextmanager
async def cut_off(cluster, hosts):
    """Each of them from everybody."""
    shown = (await cluster.show())["hosts"]
    faults = [cluster.note("cut", host) for host in hosts]
    with isolation.silenced([cluster.machines[host] for host in hosts], [shown[host]["address"].split(":")[1] for host in hosts]):
        yield
    for fault in faults:
        cluster.end(fault)


async def cut_links(cluster, host, others, lasting):
    """It still reaches the rest of the fleet."""
    ports = [each["address"].split(":")[1] for each in cluster.founders]
    faults = [cluster.note("cut_link", host, hosts=[host, other]) for other in others]
    pairs = [pair for other in others for pair in ((host, other), (other, host))]
    with isolation.parted([(cluster.machines[one], ports[other]) for one, other in pairs]):
        await (lasting() if callable(lasting) else asyncio.sleep(lasting))
    for fault in faults:
        cluster.end(fault)


async def members(cluster, ward):
    return next(group["members"] for group in (await cluster.settle())["groups"] if group["ward"] == ward)


async def back_up_all(cluster, host):
    """A copy of a running host's whole directory."""
    machine, fault = cluster.machines[host], cluster.note("pause", host)
    machine.signal(signal.SIGSTOP)
    await asyncio.sleep(0.03)
    ignore = shutil.ignore_patterns("socket", "control", "backup-*", "*.txt")
    copy = await asyncio.to_thread(shutil.copytree, machine.directory, machine.directory / f"backup-{cluster.now()}", ignore=ignore)
    machine.signal(signal.SIGCONT)
    cluster.end(fault)
    return copy


def restore(machine, copy):
    for path in machine.directory.iterdir():
        if not path.name.startswith(("backup-", "control")) and path.suffix != ".txt":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(copy, machine.directory, dirs_exist_ok=True)


def wipe(machine):
    shutil.rmtree(machine.directory / "log")
    (machine.directory / "log").mkdir(0o700)


def segments(machine):
    return sorted(machine.directory.glob("log/*.segment"))


def overwrite(path, offset, data):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


def holding(machine, key):
    """The first file of the log in which this key stands, if any."""
    with contextlib.suppress(FileNotFoundError):
        return next((path for path in segments(machine) if key.encode() in path.read_bytes()), None)


def rot(machine, key):
    """Flips a bit in the padding of the first value of this key. Says whether it found one."""
    for path in segments(machine):
        data = path.read_bytes()
        if (start := data.find(key.encode())) >= 0 and (padding := data.find(b" " * 4000, start)) >= 0:
            overwrite(path, padding + 2000, b"!")
            return True
    return False


def lose_last_page(machine, mirror_too=True):
    """Of the file that was written last, as far as its times tell. Its mirror is labelled for a later segment."""
    path = max(segments(machine), key=lambda each: (b"writer" in each.read_bytes(), each.stat().st_mtime_ns))
    offset = (len(path.read_bytes().rstrip(b"\0")) - 1) // 4096 * 4096
    page = slice(max(offset, 88), offset + 4096)
    copies = [each for each in segments(machine) if each.read_bytes()[page] == path.read_bytes()[page]]
    copies.sort(key=lambda each: int.from_bytes(each.read_bytes()[16:24], "little"))
    for each in copies if mirror_too else copies[:1]:
        overwrite(each, offset, bytes(4096))
