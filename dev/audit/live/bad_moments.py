"""Faults that come at the worst moment: at a log's last page, on a small disk, in a reopening, and while a service moves."""

import asyncio
import contextlib
import json
import os
import re
import subprocess

import amalgam
from record import MS, SECOND
from traffic import add, read

from . import harms
from .harms import lose_power, members, supervised
from .hazards import harms_at_random, hazard, loaded, on_own_disks, three_disks_are_damaged
from .odd_requests import alone, through_postgres
from .scenarios import SQL, scenario


@hazard
def five_replicas_lose_each_host(seed):
    """One at a time, and for longer than a decision may take."""
    trace = loaded(seed, 5, replicas=5)

    async def script(cluster):
        for host in cluster.random.sample(trace.hosts, 3):
            await asyncio.sleep(2)
            outage = await lose_power(cluster, [host])
            await asyncio.sleep(1)
            cell = (host + 1) % 5, 0, f"without {host}"
            cluster.expect("whether four of five commit in 5 s", 0, await alone(cluster, (host + 2) % 5, add(cell, 1), timeout=5))
            await asyncio.sleep(5)
            await outage.end()

    return trace, script


@hazard
def five_replicas_lose_two_hosts(seed):
    """The three that stay are a majority, and none of them has stopped."""
    trace = loaded(seed, 5, replicas=5)

    async def script(cluster):
        await asyncio.sleep(5)
        outage = await lose_power(cluster, [3, 4])
        await asyncio.sleep(1)
        cluster.expect("whether three of five commit in 5 s", 0, await alone(cluster, 0, add((1, 0, "without two"), 1), timeout=5))
        await outage.end()
        await asyncio.sleep(8)

    return trace, script


@hazard
def harms_with_five_replicas(seed):
    return harms_at_random(seed, 6, replicas=5)


@hazard
def last_writes_vanish_from_three_disks(seed):
    """In mid-load, each loses the last page of one file that has the newest commits, or the whole of that file."""
    trace = loaded(seed, 4)
    rounds = [(at, [f"last-{at}."]) for at in range(4 * SECOND, 36 * SECOND, 6200 * MS)]
    for at, [key] in rounds:
        trace.begin(at, [add((0, 1, key), 1)], 0, retries=30, must_commit=True)

    def damage(cluster, machine, key):
        path = cluster.random.choice([each for each in harms.segments(machine) if key.encode() in each.read_bytes()])
        if cluster.random.random() < 0.3:
            path.unlink()
        else:
            harms.overwrite(path, (len(path.read_bytes().rstrip(b"\0")) - 1) // 4096 * 4096, bytes(4096))

    return three_disks_are_damaged(trace, rounds, damage)


def overwritten_on_small_disks(seed, writers, values, megabytes, small):
    """Each writer's values of 256 kB are overwritten again and again. Those writes may be refused, but all must work afterwards."""
    trace = loaded(seed, 4)
    for index, at in enumerate(range(0, 20 * SECOND, 20 * MS)):
        host = writers[index % len(writers)]
        trace.begin(at, [add((host, 1, f"large {index // len(writers) % values}"), 1) | {"bytes": 256 << 10}], host)

    async def script(cluster):
        faults = [cluster.note("pause", host) for host in small]  # A host with a full disk may refuse work.
        await asyncio.sleep(23)
        await cluster.settle()
        for fault in faults:
            cluster.end(fault)
        await (await lose_power(cluster, trace.hosts)).end()
        await asyncio.sleep(5)

    return trace, on_own_disks(script, megabytes, small)


@hazard
def small_disk_on_one_guardian(seed):
    return overwritten_on_small_disks(seed, [0], 140, 100, small=[3])


@hazard
def small_disks_on_all_guardians(seed):
    return overwritten_on_small_disks(seed, [0], 140, 100, small=[1, 2, 3])


@hazard
def small_disks_under_four_writers(seed):
    return overwritten_on_small_disks(seed, [0, 1, 2, 3], 35, 120, small=[0, 1, 2, 3])


@hazard
def a_survivor_restarts_while_its_log_is_reopened(seed):
    """Its disk is sound, so the operator's word stays true. The command may refuse, and must work when it is run again."""
    trace = loaded(seed, 8, fleet_changes=True)

    async def script(cluster):
        async with supervised(cluster):
            for ward, reboots in ((0, False), (4, True), (2, True)):
                await asyncio.sleep(3)
                group = await members(cluster, ward)
                outage = await lose_power(cluster, group[2:])
                await asyncio.sleep(2)
                reopening = asyncio.create_task(cluster.order("reopen", ward, "--no-disk-was-restored", *harms.off(group[2:])))
                await asyncio.sleep(cluster.random.uniform(0, 1.2))
                await outage.begin([survivor := cluster.random.choice(group[:2])], reboots)
                outage.start([survivor])
                await reopening
                await cluster.order("reopen", ward, "--no-disk-was-restored", *harms.off(group[2:]))
                await outage.end(may_vouch=True)
            await asyncio.sleep(3)

    return trace, script


def with_the_word(refusal):
    """The environment of a service whose operator says what this refusal asks for."""
    return os.environ | {"TAKEN_OVER_FROM": re.search(r'taken_over_from\(\\*"(.*?)\\*"\)', refusal)[1]}


@scenario
def postgres_service_moves(seed):
    """It moves with the operator's word. Then the database goes back to before the move, and the first service starts after all."""
    trace = through_postgres(seed, 60)
    for plan in list(trace.events):  # The database of host 0 changes hands, so the load leaves it alone.
        if '"host": 0' in json.dumps(plan["steps"]):
            trace.events.remove(plan)

    async def script(cluster):
        machine, postgres, cell = cluster.machines[0], cluster.machines[0].postgres, (0, SQL, "shared")
        backup = postgres.directory.with_name("backup-postgres")
        command = [cluster.sql_cells, cluster.socket(1), "successor", postgres.service_address, "1"]

        async def swap(*moves):
            postgres.kill()
            for move in moves:
                await asyncio.to_thread(subprocess.run, move, check=True)
            await postgres.start()

        async def add_through_the_successor():
            host = amalgam.AsyncHost(cluster.socket(2))
            with contextlib.suppress(amalgam.Error):
                async with contextlib.AsyncExitStack() as stack:
                    stack.push_async_callback(host.close)
                    async with host.transaction() as tx:
                        [saw] = json.loads(await tx.call(1, "successor", json.dumps({"step": add(cell, 1)})))
                return saw["value"]

        await postgres.sql("INSERT INTO cells VALUES ('shared')")
        await asyncio.sleep(3)
        cluster.expect("what the first service's commit replaced", 0, await alone(cluster, 2, add(cell, 1)))
        await asyncio.sleep(1)
        fault = cluster.note("kill_service", 0, service=SQL)
        await machine.kill([SQL])
        machine.parts.remove(SQL)
        await swap(["cp", "-a", postgres.directory, backup])
        refusal = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=20)
        away = asyncio.create_task(cluster.strike("kill", 0, 2))  # So the move has to wait for the former host.
        with subprocess.Popen(command, env=with_the_word(refusal.stderr)) as successor:
            await away
            began = cluster.now()
            while (replaced := await add_through_the_successor()) is None and cluster.now() - began < 10 * SECOND:
                await asyncio.sleep(0.1)
            successor.kill()
        cluster.expect("what the successor's commit replaced", 1, replaced)
        await swap(["rm", "-r", postgres.directory], ["mv", backup, postgres.directory])
        for harm in (None, "wipe"):  # The mark must outlive the former host's disk.
            if harm:
                await cluster.strike(harm, 0, 0.05)
                await cluster.settle()
            with subprocess.Popen([*map(str, machine.command(SQL))], stderr=subprocess.PIPE, text=True) as first:
                seen = set()
                for _ in range(20):
                    await asyncio.sleep(0.1)
                    seen.add(await alone(cluster, 2, read(cell), timeout=1))
                first.kill()
                cluster.expect("whether the first service says why it is refused", True, "taken_over_from" in (said := first.stderr.read()))
            cluster.expect("the stale values that the first service told", [], [*seen - {None}])
        machine.processes[SQL] = subprocess.Popen([*map(str, machine.command(SQL))], env=with_the_word(said))
        await asyncio.sleep(2)
        cluster.expect("what is left once the successor's commit is given up", 1, await alone(cluster, 2, read(cell)))
        cluster.end(fault)

    return trace, script
