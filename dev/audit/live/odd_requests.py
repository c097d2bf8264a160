"""Requests that the documents allow, and that have once been answered wrongly."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys

import amalgam
from record import MS, SECOND
from traffic import SERVICES, Trace, add, bank, read, sleep, strangers

from .harms import supervised
from .scenarios import KILLS, LONG_ENOUGH, SQL, WITH_SQL, WITH_TOWER, calls, hail, scenario, without_calls_from_sql
from .steps import Steps


def for_seconds(seconds):
    return lambda cluster: asyncio.sleep(seconds)


@scenario
def handlers_reject_after_nested_writes(seed):
    """The owner catches the rejection, and commits. So the nested write must be gone, or the transaction must abort."""
    trace = Trace(seed, 4, 5, services=WITH_TOWER, needs={"commits": 100})
    for at in trace.arrivals(40):
        rejects = read(trace.fresh_cell(), add(trace.fresh_cell(), 1)) | {"misstep": "rejects"}
        trace.begin(at, [add(trace.fresh_cell(), 1), rejects])
    strangers(trace, 40, must_commit=True)
    return trace, for_seconds(5)


@scenario
def requests_outlive_their_calls(seed):
    """A handler asks for a lock, and answers without it. Its holder then waits for that owner, who waits for nobody."""
    trace = Trace(seed, 4, 6, services=WITH_TOWER, needs={"commits": 100})
    for at in trace.arrivals(15):
        held = trace.fresh_cell()
        wanted = (*held[:2], trace.fresh_cell()[2])
        trace.begin(at, [add(held, 1), sleep(800 * MS), add(wanted, 1)], must_commit=True)
        leaves = add(wanted, 1) | {"leaves_request_for": held[2]}
        trace.begin(at + 400 * MS, [leaves, sleep(4 * SECOND)], must_commit=True)
    return trace, for_seconds(7)


@scenario
def responses_are_cached_or_cut(seed):
    """A cache answers reads over HTTP with an earlier success, and a gRPC reply breaks off after its head."""
    trace = Trace(seed, 4, 6, services=WITH_TOWER, needs={"commits": 100})
    cells = [trace.fresh_cell(services=(0, 1)) for _ in range(10)]
    for at in trace.arrivals(30):
        trace.begin(at, [add(trace.random.choice(cells), 1)], retries=3)
        trace.begin(at, [read(trace.random.choice(cells)) | {"http": "cached"}])
        cut = add(trace.fresh_cell(services=(1,)), 1) | {"http": "cut after the head"}
        trace.begin(at, [read(trace.fresh_cell(services=(1,)), cut)])
    return trace, for_seconds(6)


@scenario
def handlers_outlive_their_locks(seed):
    """An owner reads on one host and calls a slow handler on another. Its deadline passes while that one cannot hear of it.

    A transfer waits for the first lock, and then changes what the handler is about to read on a third host.
    """
    needs = {"commits": 100, "views of doomed handlers": 100}
    trace = Trace(seed, 8, 19, services=WITH_TOWER, settings="patience_ms = 2500\n", needs=needs)
    draw, rounds = trace.random, []
    for at in range(SECOND, trace.length, 2 * SECOND):
        birth, slow, *others = draw.sample(trace.hosts, 8)
        rounds.append((at, birth, draw.choice([birth, slow, None])))
        for _ in range(25):
            first, second = trace.fresh_cell(others, (0, 1)), trace.fresh_cell([slow, *others], (0, 1))
            nap, ends_at = sleep(draw.uniform(300 * MS, 900 * MS)), draw.randint(250, 600)
            shapes = [[read(first), read(trace.fresh_cell([slow]), nap, read(second))], [read(trace.fresh_cell([slow]), read(first), nap, read(second))]]
            trace.begin(at - draw.uniform(200 * MS, 300 * MS), draw.choice(shapes), birth, timeout_ms=ends_at)
            trace.begin(at - 50 * MS, [add(second, 1), add(first, -1)], draw.choice(others), retries=3)

    async def script(cluster):
        for at, birth, silent in rounds:
            await asyncio.sleep((at - cluster.now()) / SECOND)
            if silent is not None:
                await cluster.strike("pause", silent, draw.uniform(0.3, 1.2))
        await asyncio.sleep(2)

    return trace, script


FORKS = """
import os, sys, time, amalgam
with amalgam.Host(sys.argv[1], timeout=60).transaction() as tx:
    tx.call(1, sys.argv[2], sys.argv[3])
    if os.fork():
        print(flush=True)
    time.sleep(60)
"""


async def alone(cluster, birth, step, timeout=10):
    """What one step sees in a transaction of its own, outside the history. None if that does not commit."""
    host = amalgam.AsyncHost(cluster.socket(birth), timeout=timeout)
    try:
        async with host.transaction() as tx:
            saw, *_ = await Steps(cluster.root, cluster.services, tx, "aside").call(step)
        return saw["value"]
    except amalgam.Error:
        return None
    finally:
        await host.close()


@scenario
def an_owner_forks_and_dies(seed):
    trace = Trace(seed, 4, LONG_ENOUGH, needs={"commits": 20})
    strangers(trace, 40, must_commit=True)

    async def script(cluster):
        cell = 1, 0, "left behind"
        request = json.dumps({"writer": "forked", "step": add(cell, 1)})
        command = [sys.executable, "-c", FORKS, cluster.socket(0), SERVICES[0]["name"], request]
        with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as owner:
            try:
                cluster.expect("whether the owner holds its lock", b"\n".hex(), (await asyncio.to_thread(owner.stdout.readline)).hex())
                owner.kill()
                cluster.expect("what is read within 5 s of the owner's death", 0, await alone(cluster, 2, read(cell), timeout=5))
            finally:
                os.killpg(owner.pid, signal.SIGKILL)
        await asyncio.sleep(1)

    return trace, script


def through_postgres(seed, rate, **header):
    """Banks whose accounts are all in PostgreSQL, on four servers."""
    services = [service | header.pop("sql", {}) if service.get("sql") else service for service in WITH_SQL]
    trace = Trace(seed, 4, LONG_ENOUGH, services=services, **{"needs": {"commits": 300}} | header)
    bank(trace, rate, banks=6, think=20 * MS)
    for step in calls(trace):
        step["service"] = SQL
    without_calls_from_sql(trace)
    return trace


def beside_kills(seconds):
    async def script(cluster):
        await asyncio.sleep(seconds / 2)
        async with hail(cluster, [*KILLS, "kill_postgres"], gap=1.5):
            await asyncio.sleep(seconds / 2)

    return script


@scenario
def postgres_plain_reads(seed):
    """No read asks for a lock."""
    trace = through_postgres(seed, 60)
    for step in calls(trace):
        step["unlocked"] = True
    return trace, beside_kills(16)


@scenario
def postgres_scans_and_absent_rows(seed):
    """Readers search the table, or look for rows that a writer is about to insert on two servers, with or without `FOR SHARE`."""
    trace = through_postgres(seed, 10, sql={"scans": True}, needs={"commits": 200})
    draw = trace.random
    for step in calls(trace):
        step.update(scans=draw.random() < 0.3, unlocked=draw.random() < 0.5)
    for at in trace.arrivals(10):
        pair = [trace.fresh_cell([host], (SQL,)) for host in sorted(draw.sample(trace.hosts, 2))]
        first, second = (read(cell) | {"inserts": True, "unlocked": draw.random() < 0.5} for cell in pair)
        trace.begin(at, [first, sleep(60 * MS), second], sums_to_zero=True)
        trace.begin(at + 15 * MS, [add(cell, delta) | {"inserts": True} for cell, delta in zip(pair, (1, -1))], retries=2)
    return trace, beside_kills(20)


@scenario
def postgres_roles_and_rollbacks(seed):
    """Handlers work under another role, or ignore the error of a `ROLLBACK`, after which nothing of theirs may commit."""
    trace = through_postgres(seed, 40)
    for step in calls(trace):
        step["role"] = trace.random.random() < 0.3
    for at in trace.arrivals(10):
        trace.begin(at, [add(trace.fresh_cell(services=(SQL,)), 1) | {"misstep": "rolls back"}])
    return trace, beside_kills(14)


@scenario
def postgres_comes_back_old(seed):
    """For 4 s a server runs on a backup. Its service may refuse it, but must not answer from it."""
    trace = through_postgres(seed, 60)

    async def script(cluster):
        postgres = cluster.machines[0].postgres
        backup, true = (postgres.directory.with_name(name) for name in ("backup-postgres", "backup-true"))

        async def restart(*moves):
            postgres.kill()
            for move in moves:
                await asyncio.to_thread(subprocess.run, move, check=True)
            await postgres.start()

        async with supervised(cluster):
            await asyncio.sleep(2)
            fault = cluster.note("kill_service", 0, service=SQL)
            await restart(["cp", "-a", postgres.directory, backup])
            await asyncio.sleep(3)
            await restart(["mv", postgres.directory, true], ["mv", backup, postgres.directory])
            await asyncio.sleep(4)
            await restart(["mv", postgres.directory, backup], ["mv", true, postgres.directory])
            await asyncio.sleep(3)
            cluster.end(fault)

    return trace, script


@scenario
def postgres_behind_two_hosts(seed):
    """A second host serves the same database. It may be refused, but must not miss what the first has acknowledged."""
    trace = through_postgres(seed, 60)

    async def script(cluster):
        address = cluster.machines[0].postgres.service_address
        await cluster.machines[0].postgres.sql("INSERT INTO cells VALUES ('shared')")
        command = [cluster.sql_cells, cluster.socket(1), "twin", address, "1"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as twin:
            await asyncio.sleep(2)
            host, stale, look = amalgam.AsyncHost(cluster.socket(1)), 0, {"step": {"key": "shared", "unlocked": True}}
            for _ in range(200):
                before = await alone(cluster, 2, add((0, SQL, "shared"), 1))
                try:
                    async with host.transaction() as tx:
                        [saw] = json.loads(await tx.call(1, "twin", json.dumps(look)))
                    stale += before is not None and saw["value"] <= before
                except amalgam.Error:
                    pass
            await host.close()
            twin.kill()
        cluster.expect("the number of stale reads through the second host", 0, stale)
        await asyncio.sleep(5)

    return trace, script


@scenario
def postgres_successor_on_an_old_database(seed):
    """A service stops, its database goes back, and another host's service takes it up. That may be refused, but must not answer."""
    trace = through_postgres(seed, 60)

    async def script(cluster):
        machine, postgres = cluster.machines[0], cluster.machines[0].postgres
        backup, true = (postgres.directory.with_name(name) for name in ("backup-postgres", "backup-true"))

        async def swap(*moves):
            cluster.resting = True  # So that nothing is left prepared, which would give the service away.
            await cluster.player.quiet()
            await asyncio.sleep(2)
            await machine.kill([SQL])
            postgres.kill()
            for move in moves:
                await asyncio.to_thread(subprocess.run, move, check=True)
            await postgres.start()
            cluster.resting = False

        await postgres.sql("INSERT INTO cells VALUES ('shared')")
        await asyncio.sleep(3)
        fault = cluster.note("kill_service", 0, service=SQL)
        await swap(["cp", "-a", postgres.directory, backup])
        machine.start()
        await asyncio.sleep(2)
        cluster.expect("what the acknowledged commit replaced", 0, await alone(cluster, 2, add((0, SQL, "shared"), 1)))
        await swap(["mv", postgres.directory, true], ["mv", backup, postgres.directory])
        command = [cluster.sql_cells, cluster.socket(1), "successor", postgres.service_address, "1"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as successor:
            host, seen = amalgam.AsyncHost(cluster.socket(1)), set()
            for _ in range(30):
                await asyncio.sleep(0.1)
                with contextlib.suppress(amalgam.Error):
                    async with host.transaction() as tx:
                        seen.add(json.loads(await tx.call(1, "successor", json.dumps({"step": {"key": "shared"}})))[0]["value"])
            await host.close()
            successor.kill()
            said = successor.stderr.read()
            cluster.expect(f"whether the successor says why it is refused, in {said!r}", True, "taken_over_from" in said)
        cluster.expect("the stale values that the successor told", [], [*seen - {1}])
        postgres.kill()
        postgres.directory.rename(backup)
        true.rename(postgres.directory)
        await postgres.start()
        machine.start()
        await asyncio.sleep(3)
        cluster.end(fault)

    return trace, script


ONE_TO_A_SEAT = """
ALTER TABLE cells ADD EXCLUDE (split_part(key, '/', 1) WITH =) WHERE (key LIKE 'seat%' AND value > 0) DEFERRABLE INITIALLY DEFERRED;
SELECT 'done'
"""


@scenario
def postgres_defers_a_constraint(seed):
    """One reads a cell and takes a seat, which another frees as it changes that cell. No order explains it if both commit.

    The check of the seat waits for the second, and the second for the cell, so one of them must be a victim within 3 s.
    """
    trace = Trace(seed, 4, LONG_ENOUGH, services=WITH_SQL, needs={"commits": 100})
    strangers(trace, 40, must_commit=True)
    for step in calls(trace):
        step["service"] = 0  # The seats have the table to themselves, since the history does not show their locks.

    async def meet(cluster, number):
        birth, home, bank = cluster.random.choice(trace.hosts), *cluster.random.sample(trace.hosts, 2)
        watched = home, cluster.random.choice([0, SQL, 2]), f"watched {number}"
        old, new = ((bank, SQL, f"seat {number}/{who}") for who in ("old", "new"))
        for cell in (watched, old, new):
            await cluster.machines[cell[0]].postgres.sql(f"INSERT INTO cells VALUES ('{cell[2]}', NULL, {int(cell is old)})")
        host, freed, taken = amalgam.AsyncHost(cluster.socket(birth)), asyncio.Event(), asyncio.Event()

        async def run(first, then):
            try:
                async with host.transaction() as tx:
                    steps = Steps(cluster.root, cluster.services, tx, "aside")
                    await first(steps)
                    await then(steps)
                return "committed"
            except amalgam.Error as error:
                return type(error).__name__
            finally:
                freed.set(), taken.set()

        async def free(steps):
            await steps.call(add(old, -1) | {"plain": True})
            freed.set()
            await taken.wait()

        async def take(steps):
            await steps.call(read(watched))
            await steps.call(add(new, 1) | {"plain": True})
            taken.set()
            await asyncio.sleep(cluster.random.choice([0, 0.1]))

        began = cluster.now()
        endings = await asyncio.gather(run(free, lambda steps: steps.call(add(watched, 1))), run(lambda _: freed.wait(), take))
        await host.close()
        is_right = sorted(endings) in (["Deadlock", "committed"], ["Deadlock", "Vetoed"])  # The seat may never have been freed.
        cluster.expect(f"whether {endings} is a right end at seat {number}", True, is_right)
        cluster.expect(f"whether the cycle at seat {number} stood for 3 s", False, cluster.now() - began > 3 * SECOND)

    async def script(cluster):
        for machine in cluster.machines.values():
            cluster.expect("what making the constraint said", "ALTER TABLE\ndone\n", await machine.postgres.sql(ONE_TO_A_SEAT))
        for number in range(24):
            await meet(cluster, number)
        await asyncio.sleep(5)

    return trace, script


@scenario
def postgres_stalls_at_busy_rows(seed):
    """Every service stands still for 1.5 s, while transfers on 30 rows keep coming. Ten seconds later most must commit again."""
    trace = through_postgres(seed, 60)
    for plan in trace.events:
        if 15500 * MS < plan["at_us"] < 20 * SECOND and not plan.keys() & {"end", "timeout_ms"}:
            plan["after_a_stall"] = True

    async def script(cluster):
        await asyncio.sleep(4)
        faults = [cluster.note("pause", host) for host in trace.hosts]
        for number, seconds in ((signal.SIGSTOP, 1.5), (signal.SIGCONT, 0)):
            for machine in cluster.machines.values():
                machine.processes[SQL].send_signal(number)
            await asyncio.sleep(seconds)
        for fault in faults:
            cluster.end(fault)
        await asyncio.sleep(15)

    return trace, script
