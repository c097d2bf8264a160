"""Bad disks, wrong files and an operator's worst days, under load. Each kind has once lost a commit or stopped a group.

A group may wait while the harm lasts, and a daemon may refuse to run. Once the script has undone what can be undone, all
must work again, and the ordinary rules judge everything that was said meanwhile.
"""

import asyncio
import json
import os
import re
import shutil
import signal
import socket
import struct
from collections.abc import Callable
from typing import Any

import amalgam
from record import MS, SECOND
from traffic import SERVICES, Trace, add, at_once, bank, read, strangers

from . import changes, harms, isolation
from .cluster import DAEMON, Machine
from .harms import cut_off, lose_power, members, supervised
from .scenarios import LONG_ENOUGH, scenario

# These start at once, and none is volatile, since a daemon that stops by itself does so at no known time.
IN_RUST = [service | {"tower": True, "state": "recoverable"} for service in SERVICES]

Make = Callable[[str], Any]


def hazard(make: Make) -> Make:
    return scenario(make) if isolation.IS_ROOT else make


def loaded(seed, hosts, aloof=(), **header):
    """Besides transfers, each host has a cell that its own owners keep reading and changing, which needs no other group.

    The `aloof` hosts have only that, so their restarts wait for nobody else.
    """
    trace = Trace(seed, hosts, LONG_ENOUGH, services=IN_RUST, **{"needs": {"commits": 500}} | header)
    everybody, trace.hosts = trace.hosts, [host for host in trace.hosts if host not in aloof]
    bank(trace, 40, banks=12)
    strangers(trace, 30)
    trace.hosts = everybody
    for at in trace.arrivals(6 * hosts):
        cell = trace.random.choice(trace.hosts), 0, "own"
        trace.begin(at, [trace.random.choice([read(cell), add(cell, 1)])], cell[0], timeout_ms=2000)
    return trace


def with_little_calm(trace, script):
    """Too little is due outside its faults for the usual floor of commits. So nearly all of that must commit instead."""
    trace.header.update(needs={"commits": 200}, commits_in_calm=0.85)
    return trace, script


def stock(trace, host, count, start=0):
    """Values of 400 kB that are never written again. Returns their keys."""
    keys = [f"stock-{host}-{index}." for index in range(count)]
    for index, key in enumerate(keys):
        trace.begin(start + index * 25 * MS, [add((host, 1, key), 1) | {"bytes": 400_000}], host, retries=12, must_commit=True)
    return keys


@hazard
def two_restored_beside_a_silent_third(seed):
    """One replica misses commits, two go back to before them, and the one that has them stays down for a while."""
    trace = loaded(seed, 8)

    async def script(cluster):
        async with supervised(cluster):
            for ward in (0, 4):
                old, other, knowing, behind = await members(cluster, ward)
                await asyncio.sleep(1)
                outage = await lose_power(cluster, [behind])
                copies = {host: await harms.back_up_all(cluster, host) for host in (old, other)}
                await asyncio.sleep(2)
                await outage.begin([old, other, knowing])
                for host, copy in copies.items():
                    harms.restore(cluster.machines[host], copy)
                outage.start([old, other, behind])
                await asyncio.sleep(6)
                # Three disks without proof lack commits, which is what three restored ones would show.
                outage.start([knowing])
                shown = (await cluster.order("show", "--wait")).stdout
                cluster.expect("whether the group waits for an operator", True, "waits for an operator" in shown)
                await cluster.fleet("vouch", "--no-disk-was-restored", "--on", behind)
                await outage.end()

    return trace, script


@hazard
def restored_to_before_a_reopening(seed):
    """A survivor's whole directory is put back, and it meets the two hosts that were left out before any other."""
    trace = loaded(seed, 8, aloof=[0], fleet_changes=True)

    async def script(cluster):
        async with supervised(cluster):
            ward, _, *missing = await members(cluster, 0)
            await asyncio.sleep(2)
            copy, outage = await harms.back_up_all(cluster, ward), await lose_power(cluster, missing)
            await asyncio.sleep(2)
            await cluster.fleet("reopen", "--no-disk-was-restored", *harms.off(missing))
            await asyncio.sleep(3)
            await outage.begin([host for host in trace.hosts if host not in missing])
            harms.restore(cluster.machines[ward], copy)
            outage.start([ward, *missing])
            await asyncio.sleep(6)
            await outage.end()
            await asyncio.sleep(2)

    return trace, script


@hazard
def former_members_start_empty(seed):
    """After ordinary moves one host is restored, and meets only its former guardians, of which two have lost their disks."""
    trace = loaded(seed, 12, aloof=[0], fleet_changes=True)

    async def script(cluster):
        async with supervised(cluster):
            ward, *emptied, dead = await members(cluster, 0)
            await asyncio.sleep(2)
            copy, outage = await harms.back_up_all(cluster, ward), await lose_power(cluster, [dead])
            for each in (ward, *emptied):
                await cluster.fleet("move", each, "--from", dead)
            for each in emptied:
                await cluster.fleet("drain", each)
                await cluster.fleet("move", each, "--from", ward)
            for each in emptied:
                await cluster.fleet("resume", each)
            await asyncio.sleep(3)
            await outage.begin([host for host in trace.hosts if host != dead])
            harms.restore(cluster.machines[ward], copy)
            for each in emptied:
                harms.wipe(cluster.machines[each])
            outage.start([ward, *emptied, dead])
            await asyncio.sleep(6)
            # Two bad disks beside a laggard that has rebooted look like three. No other group may ask for a word.
            outage.start(trace.hosts)
            bad, shown = {ward, *emptied}, (await cluster.order("show", "--wait")).stdout
            if waiting := set(map(int, re.findall(r"log of host (\d+), it waits for an operator", shown))):
                groups = [set(group["members"]) for group in json.loads(shown)["groups"] if group["ward"] in waiting]
                cluster.expect("whether each group that waits has two bad disks", True, all(len(each & bad) > 1 for each in groups))
                sound = set().union(*groups) - bad
                await cluster.fleet("vouch", "--no-disk-was-restored", *(word for host in sound for word in ("--on", host)))
            await outage.end()
            await asyncio.sleep(2)

    return trace, script


@hazard
def old_copy_beside_an_empty_disk(seed):
    """A host is replaced in its sleep while a guardian sleeps too. They wake beside a guardian that has lost its disk."""
    trace = loaded(seed, 4, fleet_changes=True)

    async def script(cluster):
        async with supervised(cluster):
            ward, asleep, forgetful, knowing = await members(cluster, 0)
            await asyncio.sleep(2)
            old, decrees = cluster.machines[ward], await harms.back_up_all(cluster, forgetful)
            async with cut_off(cluster, [ward, asleep]):
                death = cluster.note("kill", ward, only_paused=True)
                await asyncio.sleep(3)
                # It may refuse while a guardian cannot hear of it.
                await cluster.order("replace", ward, "--address", changes.new_address(cluster))
                if is_replaced := (cluster.root / f"fleet/host-{ward}").exists():
                    cluster.machines[ward] = Machine(cluster, ward)
                    cluster.machines[ward].start()
                    cluster.old_copies[ward] = old
                    await asyncio.sleep(5)
                outage = await lose_power(cluster, [ward] * is_replaced + [forgetful, knowing])
                harms.restore(cluster.machines[forgetful], decrees)
                harms.wipe(cluster.machines[forgetful])
            outage.start([forgetful])
            await asyncio.sleep(6)
            if is_replaced:
                await cluster.old_copies.pop(ward).kill()
            await outage.end()
            cluster.end(death)
            await asyncio.sleep(2)

    return trace, script


@hazard
def a_host_returns_while_its_log_is_reopened(seed, calm=3):
    trace = loaded(seed, 8, fleet_changes=True)

    async def script(cluster):
        async with supervised(cluster):
            for ward in (0, 4):
                missing = (await members(cluster, ward))[2:]
                outage = await lose_power(cluster, missing)
                await asyncio.sleep(2)
                began = cluster.now()
                reopening = asyncio.create_task(cluster.order("reopen", ward, "--no-disk-was-restored", *harms.off(missing)))
                await asyncio.sleep(cluster.random.uniform(0, 0.2))
                outage.start(missing[:1])
                await reopening
                cluster.expect("whether reopen ran into its timeout", False, cluster.now() - began > 10 * SECOND)
                await outage.end()
                await asyncio.sleep(calm)

    return trace, script


@hazard
def a_host_returns_with_little_calm(seed):
    """The first form of that scenario, with its seed."""
    return with_little_calm(*a_host_returns_while_its_log_is_reopened(f"a_host_returns_while_its_log_is_reopened {seed.split()[-1]}", calm=1))


@hazard
def last_resort_beside_empty_replicas(seed):
    """Three disks are lost, and the operator does not wait for their hosts to fetch what the fourth has."""
    trace = loaded(seed, 4, fleet_changes=True)
    stock(trace, 0, 250)

    async def script(cluster):
        async with supervised(cluster):
            await asyncio.sleep(9)
            cluster.resting = True
            await asyncio.sleep(4)  # So that the fourth has everything.
            outage = await lose_power(cluster, [0, 1, 2])
            for host in (0, 1, 2):
                harms.wipe(cluster.machines[host])
            outage.start([0, 1, 2])
            await asyncio.sleep(0.2)
            for ward in trace.hosts * 2:  # It may refuse at first.
                await cluster.order("refound", ward, "--accept-data-loss")
            cluster.resting = False
            await outage.end()
            await asyncio.sleep(2)

    return trace, script


@hazard
def bits_rot_on_every_disk(seed):
    """Each in another value, so that every record is intact on three disks. Then the power fails."""
    trace = loaded(seed, 4)
    keys = stock(trace, 0, 240)

    async def script(cluster):
        async with supervised(cluster):
            await asyncio.sleep(10)
            for host, machine in cluster.machines.items():
                cluster.expect(f"whether a bit of host {host} could be flipped", True, harms.rot(machine, keys[15 + 25 * host]))
            await asyncio.sleep(1)
            await (await lose_power(cluster, trace.hosts)).end()
            await asyncio.sleep(3)

    return trace, script


@hazard
def last_pages_are_lost(seed, calm=6, may_vouch=True):
    """Two idle hosts lose their last page in a power loss, and the only other that has it comes back last."""
    trace = loaded(seed, 4)

    async def script(cluster):
        async with supervised(cluster):
            outage = await lose_power(cluster, [3])
            await asyncio.sleep(3)
            cluster.resting = True
            await asyncio.sleep(3)
            await outage.begin([0, 1, 2])
            for host in (0, 1):
                harms.lose_last_page(cluster.machines[host], mirror_too=may_vouch)
            cluster.resting = False
            outage.start([0, 1, 3])
            await asyncio.sleep(6)
            await outage.end(may_vouch)
            await asyncio.sleep(calm)

    return trace, script


@hazard
def last_pages_are_lost_with_little_calm(seed):
    """That scenario with its seed and its first length."""
    return with_little_calm(*last_pages_are_lost(f"last_pages_are_lost {seed.split()[-1]}", calm=3))


@hazard
def last_pages_are_lost_with_no_operator(seed):
    """Its very first form, in which the group must also come back by itself."""
    trace, script = last_pages_are_lost(f"last_pages_are_lost {seed.split()[-1]}", calm=3, may_vouch=False)
    trace.header.update(commits_in_calm=0.85)
    return trace, script


def three_disks_are_damaged(trace, rounds, damage):
    """The fourth replica is down, so each commit is whole only on the three together. No operator helps.

    A round is a time, and keys that are written from then on. The power fails when the last has been on the disks for 300 ms.
    """

    async def script(cluster):
        async with supervised(cluster):
            for at, keys in rounds:
                outage, machines = await lose_power(cluster, [3]), [cluster.machines[host] for host in (0, 1, 2)]
                await asyncio.sleep((at - cluster.now()) / SECOND)
                while not all(harms.holding(machine, key) for machine in machines for key in keys[-3:]):
                    await asyncio.sleep(0.02)
                await asyncio.sleep(0.3)
                await outage.begin([0, 1, 2])
                for index, machine in enumerate(machines):
                    damage(cluster, machine, keys[index * len(keys) // 3])
                await outage.end()
            await asyncio.sleep(5)

    return trace, script


@hazard
def newest_frames_rot_on_three_disks(seed):
    """Each in another of the last values. In some rounds no save comes between those and the power loss."""
    trace = loaded(seed, 4)
    rounds = [(at, [f"newest-{at}-{index}." for index in range(3)]) for at in range(4 * SECOND, 30 * SECOND, 6200 * MS)]
    for at, keys in rounds:
        for key in keys:  # They take turns at one lock, so that no two share a record or a force.
            trace.begin(at, [add((0, 1, "turn"), 1), add((0, 1, key), 1) | {"bytes": 5000}], 0, retries=30, must_commit=True)

    def damage(cluster, machine, key):
        cluster.expect(f"whether a bit of {key} could be flipped", True, harms.rot(machine, key))

    return three_disks_are_damaged(trace, rounds, damage)


@hazard
def files_vanish_from_three_disks(seed):
    """Each loses another file of the log, or the second half of one."""
    trace = loaded(seed, 4)

    def damage(cluster, machine, key):
        path = harms.holding(machine, key)
        os.truncate(path, path.stat().st_size // 2) if cluster.random.random() < 0.3 else path.unlink()

    return three_disks_are_damaged(trace, [(8 * SECOND, stock(trace, 0, 160, start=2 * SECOND))], damage)


def harms_at_random(seed, hosts, replicas=4, **header):
    """In each round one host falls behind, some stop, up to two of those get bad disks, and all come back in any order."""
    trace = loaded(seed, hosts, aloof=[0], fleet_changes=True, replicas=replicas, **header)
    draw = trace.random

    async def one_round(cluster, copies):
        if hosts > replicas and draw.random() < 0.6:
            await changes.move(cluster)
        behind, *bad = draw.sample(await members(cluster, draw.choice([0, *trace.hosts])), 3 if replicas > 3 else 2)
        outage = await lose_power(cluster, [behind], reboots=draw.random() < 0.5)
        for host in bad:
            if host not in copies or draw.random() < 0.6:
                copies[host] = await harms.back_up_all(cluster, host)
        await asyncio.sleep(draw.uniform(0.3, 2))
        stopped = [*bad, *(host for host in trace.hosts if host not in (behind, *bad) and draw.random() < 0.8)]
        await asyncio.gather(*(outage.begin([host], reboots=draw.random() < 0.7) for host in stopped))
        for host in bad:
            machine, copy = cluster.machines[host], copies[host]
            harm = draw.choice(["restore", "restore", "restore its log", "wipe", "last page", "lose a file"])
            cluster.history.append({"harm": harm, "host": host, "at_us": cluster.now()})
            if harm == "restore":
                harms.restore(machine, copy)
            elif harm == "last page":
                harms.lose_last_page(machine)
            elif harm == "lose a file":
                draw.choice(harms.segments(machine)).unlink()
            else:
                harms.wipe(machine)
                if harm != "wipe":
                    shutil.copytree(copy / "log", machine.directory / "log", dirs_exist_ok=True)
        for host in draw.sample([behind, *stopped], len(stopped) + 1):
            outage.start([host])
            await asyncio.sleep(draw.choice([0, 0, 0, 0.1, 0.1, 2.5]))
        await outage.end(may_vouch=True)

    async def script(cluster):
        copies = {}
        async with supervised(cluster):
            while cluster.now() < 60 * SECOND:
                await asyncio.sleep(1)
                await one_round(cluster, copies)

    return trace, script


@hazard
def harms_at_random_4(seed):
    return harms_at_random(seed, 4)


@hazard
def harms_at_random_9(seed):
    return harms_at_random(seed, 9)


@hazard
def harms_with_wrong_clocks(seed):
    return harms_at_random(seed, 5, wrong_clocks=True)


@hazard
def harms_with_three_replicas(seed):
    return harms_at_random(seed, 4, replicas=3)


@hazard
def harms_with_six_replicas(seed):
    return harms_at_random(seed, 7, replicas=6, settings="coordinator_log = false\n")


def crc32c(data, table=[]):
    for byte in range(len(table), 256):
        for _ in range(8):
            byte = byte >> 1 ^ 0x82F63B78 * (byte & 1)
        table.append(byte)
    crc = 0xFFFFFFFF
    for byte in data:
        crc = table[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def frame_headers():
    """Headers of format 4 for the first 300 segments, at each offset at which a large record tends to begin."""
    value = bytearray()
    for segment in range(1, 301):
        for start in range(70, 170):
            header = struct.pack("<III", 36, 0, 0)
            value += header + struct.pack("<I", crc32c(struct.pack("<QI", segment, start + len(value)) + header))
    return bytes(value)


@hazard
def values_look_like_the_log(seed):
    """A client stores and removes forged frames, and pieces of the logs themselves, which are right in any format."""
    trace, forged = loaded(seed, 4), frame_headers()

    async def script(cluster):
        files = await asyncio.create_subprocess_exec(cluster.binary, "freight", "files", "--socket", cluster.socket(0))
        owner = amalgam.AsyncHost(cluster.socket(0))
        try:
            await asyncio.sleep(0.5)
            cluster.resting = True  # A large record is then the first of its segment.
            for round in range(130):
                piece = cluster.random.choice(harms.segments(cluster.machines[round % 4])).read_bytes()[:480_000]
                for request in (b"append upload " + (piece if round < 30 else forged), b"remove upload"):
                    await owner.transact(lambda tx: tx.call(0, "files", request))
        finally:
            files.kill()
            await files.wait()
            await owner.close()
        cluster.resting = False
        await asyncio.sleep(2)
        outage = await lose_power(cluster, trace.hosts)
        for host, machine in cluster.machines.items():
            done = await cluster.amalgam("log", "verify", "--dir", machine.directory)
            cluster.expect(f"the exit code of log verify on host {host}", 0, done.returncode)
        await outage.end()
        await asyncio.sleep(5)

    return trace, script


@hazard
def another_clusters_files(seed):
    """One host gets the segments of a cluster with later terms, and another the decrees of one that was reopened."""
    trace = loaded(seed, 7)

    async def prepare(cluster):
        (cluster.root / "other").mkdir()
        (cluster.root / "other/memory").symlink_to(cluster.root / "memory/other")
        (cluster.root / "memory/other").mkdir()
        cluster.other = other = type(cluster)(cluster.binary, cluster.root / "other", Trace(seed, 7, 0, services=[]))
        try:
            await other.found()
            for _ in range(3):
                await (await lose_power(other, trace.hosts)).end()
            shutil.copytree(other.machines[1].directory / "log", other.root / "backup-log")
            await other.fleet("move", 0, "--from", (await members(other, 0))[1])
            await lose_power(other, missing := (await members(other, 0))[2:])
            await other.fleet("reopen", 0, "--no-disk-was-restored", *harms.off(missing))
        finally:
            await other.close()

    def segments_of_another(cluster, machine):
        for path in harms.segments(machine):
            path.unlink()
        for path in (cluster.other.root / "backup-log").glob("*.segment"):
            shutil.copy(path, machine.directory / "log")

    def decrees_of_another(cluster, machine):
        shutil.copy(cluster.other.machines[0].directory / "cluster.changes", machine.directory)

    async def script(cluster):
        async with supervised(cluster):
            for host, mistake in ((1, segments_of_another), (6, decrees_of_another)):
                await asyncio.sleep(2)
                outage, machine = await lose_power(cluster, [host]), cluster.machines[host]
                copy = await harms.back_up_all(cluster, host)
                mistake(cluster, machine)
                outage.start([host])
                await asyncio.sleep(5)
                async with cluster.busy[host]:
                    await outage.begin([host])
                    harms.restore(machine, copy)
                await outage.end()
            await asyncio.sleep(2)

    script.prepare = prepare
    return trace, script


def on_own_disks(script, megabytes, hosts):
    def new_machine(cluster, host):
        machine = Machine(cluster, host)
        if host in hosts:
            isolation.own_disk(machine.directory / "log", megabytes)
        return machine

    async def prepare(cluster):
        cluster.new_machine = new_machine

    script.prepare = prepare
    return script


@hazard
def one_disk_hangs(seed):
    """Its host only guards the 80 MB that others write meanwhile. Three replicas are sound, so all is decided in time."""
    trace = loaded(seed, 4)
    for host in (1, 2, 3):
        stock(trace, host, 67, start=2 * SECOND)
    for at in range(0, 20 * SECOND, 100 * MS):
        trace.begin(at, [at_once(add(trace.fresh_cell([host]), 1) for host in (2, 3))], 0)

    async def script(cluster):
        async with supervised(cluster):
            await asyncio.sleep(1.5)
            log, fault = cluster.machines[0].directory / "log", cluster.note("slow_disk", 0)
            await asyncio.to_thread(isolation.run, "fsfreeze", "--freeze", log)
            await asyncio.sleep(14)
            shown = await cluster.amalgam("fleet", "--dir", cluster.root / "fleet", "show")
            cluster.expect("the exit code of fleet show beside a hung disk", 1, shown.returncode)
            isolation.run("fsfreeze", "--unfreeze", log)
            cluster.end(fault)
            await asyncio.sleep(3)

    return trace, on_own_disks(script, 400, [0])


@hazard
def the_log_fills_its_disks(seed):
    """15 MB of data are overwritten again and again, on disks of 85 MB. Work may be refused, but not for good."""
    trace = loaded(seed, 4)
    for index, at in enumerate(range(0, 15 * SECOND, 15 * MS)):
        trace.begin(at, [add((0, 1, f"large {index % 60}"), 1) | {"bytes": 256 << 10}], 0)

    async def script(cluster):
        faults = [cluster.note("pause", host) for host in trace.hosts]  # Full disks may stall a group.
        await asyncio.sleep(18)
        await cluster.settle()
        for fault in faults:
            cluster.end(fault)

    return trace, on_own_disks(script, 85, trace.hosts)


def pass_a_lingering_socket(path):
    """Whoever closes this socket last waits in the kernel for 20 s."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket(socket.AF_UNIX) as line:
        stuck = socket.create_connection(listener.getsockname())
        stuck.setblocking(False)
        try:
            while True:
                stuck.send(bytes(1 << 16))
        except BlockingIOError:
            stuck.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 20))
        line.connect(path)
        try:
            socket.send_fds(line, [b"x"], [stuck.fileno()])
        except OSError:
            stuck.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 0, 0))
        stuck.close()
        yield


@hazard
def strangers_pester_a_daemon(seed):
    """Nothing is noted as a fault, so no rule excuses a daemon that stands still."""
    trace = loaded(seed, 4)

    async def script(cluster):
        await asyncio.sleep(1)
        machine, (ip, port) = cluster.machines[0], (await cluster.show())["hosts"][0]["address"].split(":")
        machine.processes[DAEMON].send_signal(signal.SIGSTOP)  # For a moment, so that ours is not the last copy.
        passing = pass_a_lingering_socket(machine.socket)
        next(passing)
        machine.processes[DAEMON].send_signal(signal.SIGCONT)
        for _ in range(200):
            for connect in (lambda: asyncio.open_unix_connection(machine.socket), lambda: asyncio.open_connection(ip, port)):
                _, writer = await connect()
                writer.write(cluster.random.choice([b"", b"\x16\x03\x01\xff\xff", b"\xff\xff\x7f\0"]) + os.urandom(2000))
                await asyncio.sleep(0.02)
                writer.transport.abort()
        passing.close()

    return trace, script
