"""Disks and whole machines that go back in time, beyond what the fault model bears. One commit, outside the history, must outlive that.

A group may wait instead. Then the true disks are put back, so that the run can end.
"""

import asyncio
import shutil

from traffic import Trace, add, read, strangers

from . import harms
from .harms import lose_power, supervised
from .hazards import IN_RUST, hazard
from .odd_requests import alone
from .scenarios import LONG_ENOUGH

CELL = 0, 1, "confirmed"


async def snapshot(cluster, host):
    """Its disk, and what it keeps until the next boot. Its processes are not in it, as if they had just been killed."""
    memory = cluster.machines[host].memory
    kept = shutil.copytree(memory.boot, memory.home / f"snapshot-{cluster.now()}")
    return await harms.back_up_all(cluster, host), kept


def revert(machine, disk, memory):
    harms.restore(machine, disk)
    machine.memory.boot = memory


async def confirm(cluster):
    for _ in range(20):
        if await alone(cluster, 0, add(CELL, 1)) is not None:
            return
        await asyncio.sleep(0.5)
    raise RuntimeError("nothing commits before the harm")


async def expect_it_or_nothing(cluster):
    await asyncio.sleep(5)
    seen = await alone(cluster, 0, read(CELL), timeout=3)
    cluster.expect("whether a committed read misses the confirmed commit", False, seen == 0)


def at_rest(seed, hosts, harm):
    """The load rests from before the harm, which returns an outage and the snapshots that are true."""
    trace = Trace(seed, hosts, LONG_ENOUGH, services=IN_RUST, replicas=hosts, needs={"commits": 10})
    strangers(trace, 20)

    async def script(cluster):
        await asyncio.sleep(2)
        cluster.resting = True
        await asyncio.sleep(2)
        outage, truth = await harm(cluster)
        await outage.begin(trace.hosts, reboots=False)
        for host, image in truth.items():
            revert(cluster.machines[host], *image)
        async with supervised(cluster):
            await outage.end(may_vouch=True)

    return trace, script


async def all_as_they_are(cluster, outage, down):
    """Those that are up stop for it, without a reboot."""
    await outage.begin([host for host in cluster.machines if host not in down], reboots=False)
    return {host: await snapshot(cluster, host) for host in cluster.machines}


def goes_back(seed, hosts, old, wiped, reboots):
    """As many of the last hosts miss the commit as can. Those that have it and are neither old nor wiped stay down."""

    async def harm(cluster):
        behind = list(range(hosts // 2 + 1, hosts))
        outage = await lose_power(cluster, behind, reboots=False)
        images = {host: await snapshot(cluster, host) for host in old}
        await confirm(cluster)
        truth = await all_as_they_are(cluster, outage, behind)
        for host in (*old, *wiped, *behind):
            machine = cluster.machines[host]
            machine.memory.boot = shutil.copytree(machine.memory.boot, machine.memory.home / "later")
        for host, image in images.items():
            revert(cluster.machines[host], *image)
            if reboots:
                cluster.machines[host].memory.lose()
        for host in wiped:
            harms.wipe(cluster.machines[host])
        outage.start([*old, *wiped, *behind])
        await expect_it_or_nothing(cluster)
        return outage, truth

    return at_rest(seed, hosts, harm)


@hazard
def three_backups_start_after_reboots(seed):
    return goes_back(seed, 4, old=[0, 1, 2], wiped=[], reboots=True)


@hazard
def a_machine_goes_back_beside_an_empty_disk(seed):
    return goes_back(seed, 4, old=[0], wiped=[1], reboots=False)


@hazard
def a_machine_of_six_goes_back_beside_an_empty_disk(seed):
    """Six replicas bear it."""
    return goes_back(seed, 6, old=[0], wiped=[1], reboots=False)


@hazard
def a_machine_of_three_goes_back(seed):
    return goes_back(seed, 3, old=[0], wiped=[], reboots=False)


@hazard
def a_machine_of_four_goes_back(seed):
    """The control, which the fault model bears."""
    return goes_back(seed, 4, old=[0], wiped=[], reboots=False)
