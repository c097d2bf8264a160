"""Each scenario turns a seed into traffic, and a script that breaks things. The traffic stops when the script ends."""

import asyncio
import contextlib
import os
from collections.abc import Callable
from typing import Any

from lures import browsers, lure
from record import MS, SECOND, every_step
from traffic import SERVICES, VOLATILE, Trace, add, bank, payloads, read, rings, sleep, strangers, trees

from . import access, changes, floods, inspection

SCENARIOS = {}
SQL = 1
WITH_SQL = [service | {"sql": True} if index == SQL else service for index, service in enumerate(SERVICES)]
WITH_TOWER = [service | {"tower": True} if index else service for index, service in enumerate(SERVICES)]
KILLS = ["kill", "kill_manager", "kill_manager", "kill_service", "pause"]
MISHAPS = [None] * 15 + ["doubled", "forged", "delayed", "replayed", "unanswered"]
LONG_ENOUGH = 150
SLOW_COMMITS = "force_pace_us = 20000\n"  # So that faults find transactions in doubt.


def scenario(make: Callable[..., Any]) -> Callable[..., Any]:
    SCENARIOS[make.__name__] = make
    return make


def calls_of(plan):
    return [step for step in every_step(plan["steps"]) if "key" in step]


def calls(trace):
    return [step for plan in trace.events for step in calls_of(plan)]


def over_http(trace, mishaps):
    for step in calls(trace):
        if trace.random.random() < 0.5 and not trace.header["services"][step["service"]].get("sql"):
            step["http"] = trace.random.choice(mishaps)


def without_calls_from_sql(trace):
    for step in calls(trace):
        if step.get("service") == SQL and "then" in step:
            then, first = step.pop("then"), dict(step)
            step.clear()
            step.update(op="in_turn", steps=[first, *then])


def long_work(trace, rate, keys):
    """Lines of checkpoints, some in new hands, and short transactions that want their cells meanwhile."""
    draw, cells = trace.random, [trace.fresh_cell() for _ in range(keys)]

    def touch():
        return draw.choice([read(draw.choice(cells)), add(draw.choice(cells), 1)])

    for at in trace.arrivals(rate):
        steps, changes_hands = [touch()], draw.random() < 0.3
        for _ in range(draw.randint(1, 3)):
            steps += [{"op": "checkpoint"}, sleep(draw.uniform(0, 150 * MS)), touch()]
        if changes_hands:
            steps.insert(draw.randint(1, len(steps)), {"op": "hand_over"})
        odd = {"end": draw.choice(["abort", "abandon"])} if draw.random() < 0.2 else {}
        trace.begin(at, steps, **odd, **({"changes_hands": True, "timeout_ms": 4000} if changes_hands else {}))
        first = (steps[0]["host"], steps[0]["service"], steps[0]["key"])
        trace.begin(at + draw.uniform(0, 200 * MS), [add(first, 1)], retries=3)


def sleepers(trace, host):
    """Owners that begin, sleep for seconds, and then use a cell of their own host that others keep changing."""
    draw, cells = trace.random, [trace.fresh_cell([host]) for _ in range(9)]
    for at in trace.arrivals(25):
        trace.begin(at, [add(draw.choice(cells), 1)])
        last = draw.choice([read(draw.choice(cells)), add(draw.choice(cells), 1)])
        trace.begin(at, [sleep(draw.uniform(0, 6 * SECOND)), last], host)


def rejectors(trace, rate, think, births=None):
    """Each reads a cell that another waits to change, thinks, and gives up with an error that rests on what it read."""
    draw = trace.random
    for at in trace.arrivals(rate):
        birth = draw.choice(births or trace.hosts)
        cell = trace.fresh_cell(draw.choice([[birth], trace.hosts]))
        look = draw.choice([read(cell), read(cell), read(trace.fresh_cell(), read(cell))])
        trace.begin(at, [look, sleep(draw.uniform(0, think))], birth, rejects=draw.choice([0.3, 5]))
        trace.begin(at + 100 * MS, [add(cell, 1)], retries=12)


def mixed_load(trace, rate, lasting_hosts=None):
    """The banks are on hosts that stay, so that their books can be read to the end."""
    everybody, trace.hosts = trace.hosts, lasting_hosts or trace.hosts
    bank(trace, rate * 0.4, banks=12)
    trace.hosts = everybody
    trees(trace, rate * 0.2, keys=400)
    strangers(trace, rate * 0.4)


@contextlib.asynccontextmanager
async def hail(cluster, kinds, gap):
    """Short faults, which may overlap, for as long as the block runs."""
    draw, strikes = cluster.random, []

    async def fall():
        while True:
            await asyncio.sleep(draw.uniform(0.3, 1.7) * gap)
            kind, host = draw.choice(kinds), draw.choice(list(cluster.machines))
            service = SQL if kind == "kill_postgres" else draw.randrange(3)
            strikes.append(asyncio.create_task(cluster.strike(kind, host, draw.uniform(0.02, 0.6), service)))

    falling = asyncio.create_task(fall())
    try:
        yield
    finally:
        falling.cancel()
        await asyncio.gather(*strikes)


async def bad_disk(cluster, kind, meanwhile, spared=()):
    """A disk goes bad in the midst of something else, and has caught up at the end."""
    host = cluster.random.choice([each for each in cluster.machines if each not in spared])
    if kind == "rollback" and host not in cluster.backups:
        await cluster.back_up(host)
    other = asyncio.ensure_future(meanwhile)
    await asyncio.sleep(cluster.random.uniform(0.05, 0.7))
    await asyncio.gather(cluster.strike(kind, host, 0.05), other)
    await cluster.settle()


async def moves(cluster, count):
    for _ in range(count):
        await changes.move(cluster)


def storms(kinds):
    async def script(cluster):
        for kind in ("wipe", "rollback") * 2:
            async with hail(cluster, kinds, gap=0.6):
                await asyncio.sleep(3)
            await bad_disk(cluster, kind, asyncio.sleep(1))

    return script


@scenario
def python_under_kills(seed):
    trace = Trace(seed, 5, LONG_ENOUGH, settings=SLOW_COMMITS, needs={"heirs": 100, "deadlocks": 3})
    mixed_load(trace, 110)
    long_work(trace, 25, keys=150)
    over_http(trace, MISHAPS)
    return trace, storms(KILLS)


@scenario
def mixed_cycles(seed):
    """Rings through Python stores, HTTP hops and PostgreSQL servers, with no fault."""
    trace = Trace(seed, 4, 8, services=WITH_SQL, light_load=True, needs={"deadlocks": 30})
    rings(trace, 12)
    strangers(trace, 50, must_commit=True, look_after=True)
    without_calls_from_sql(trace)
    over_http(trace, [None])
    return trace, lambda cluster: asyncio.sleep(8)


@scenario
def postgres_under_kills(seed):
    trace = Trace(seed, 4, LONG_ENOUGH, services=WITH_SQL, settings=SLOW_COMMITS, needs={"commits": 1000})
    mixed_load(trace, 110)
    for plan in trace.events:
        plan["look_after"] = trace.random.random() < 0.6
    without_calls_from_sql(trace)
    return trace, storms([*KILLS, "kill_service", "kill_postgres", "kill_postgres"])


@scenario
def fleet_grows_and_shrinks(seed, founders=6, **header):
    trace = Trace(seed, founders + 1, LONG_ENOUGH, founders=founders, fleet_changes=True, settings=SLOW_COMMITS, needs={"commits": 1000}, **header)
    removed, dead, drained = trace.random.sample(range(founders), 3)
    mixed_load(trace, 200, [host for host in range(founders) if host not in (removed, dead)])

    async def script(cluster):
        for host in range(founders):  # These go back to before the changes.
            await cluster.back_up(host)
        async with hail(cluster, KILLS, gap=1.5):
            await changes.add(cluster)
            for kind in ("rollback", "wipe") * 3:
                await bad_disk(cluster, kind, moves(cluster, 3))
            await bad_disk(cluster, "rollback", changes.drain(cluster, drained))
            await bad_disk(cluster, "wipe", changes.remove(cluster, removed), spared=[removed])
            await changes.remove_dead(cluster, dead)
            await cluster.settle()
            await bad_disk(cluster, "rollback", changes.move(cluster))
            await asyncio.sleep(2)

    return trace, script


@scenario
def machines_are_replaced(seed, hosts=6, **header):
    trace = Trace(seed, hosts, LONG_ENOUGH, fleet_changes=True, settings="grace_s = 2\n", needs={"commits": 1000}, **header)
    mixed_load(trace, 200)
    dead, paused, silent, *others = trace.random.sample(trace.hosts, 6)
    sleepers(trace, paused)

    async def script(cluster):
        await asyncio.sleep(1)
        async with hail(cluster, KILLS, gap=1.5):
            await changes.replace(cluster, dead, only_paused=False)
            await changes.replace(cluster, paused, only_paused=True)
            await cluster.fleet("rotate", "--authority")
            await bad_disk(cluster, "wipe", changes.move(cluster))
        await changes.outstay_grace(cluster, silent, 7)
        await cluster.settle()
        for host in others:
            await changes.restart(cluster, host)

    return trace, script


@scenario
def old_copies_wake(seed):
    """One host after another is replaced in its sleep, with owners that have read, and others that are about to."""
    needs = {"commits": 500, "rejections": 50, "lost locks": 5}
    trace = Trace(seed, 5, LONG_ENOUGH, services=WITH_TOWER, fleet_changes=True, needs=needs)
    replaced = trace.random.sample(trace.hosts, 2)
    for host in replaced:
        sleepers(trace, host)
    rejectors(trace, 20, 4 * SECOND, replaced)
    over_http(trace, [None])

    async def script(cluster):
        for host, in_secret in zip(replaced * 2, (True, True, True, False)):
            await asyncio.sleep(3)
            await changes.replace(cluster, host, only_paused=True, in_secret=in_secret)

    return trace, script


def hearing_late(seed, services, losses=("kill_manager", "kill_service", "wipe")):
    """`news_is_held_up` with tokens, checkpoints and rejections. Peers are patient enough for Python to restart.

    If anything was born on the host that is paused, a restart waits for its answer, and few can take a lost lock meanwhile.
    So only the last round has that.
    """
    needs = {"lost locks": 10, "rejections": 30}
    trace = Trace(seed, 6, 35, services=services, settings="patience_ms = 2500\n", needs=needs)
    draw, rounds = trace.random, []
    barren, *births = draw.sample(trace.hosts, 6)
    for round, (at, loss) in enumerate(zip(range(SECOND, trace.length, 5 * SECOND), losses * 3)):
        birth, loser, *others = draw.sample(births, 5)
        middle = barren if round < 6 else others[0]
        rounds.append((at + 500 * MS, loss, middle, loser))
        for _ in range(30):
            reader = lure(trace, at, birth, middle, loser, others, until=at + 3 * SECOND, lost_at=at + 1200 * MS)
            if (chance := draw.random()) < 0.3 and all(step["op"] == "read" for step in calls_of(reader)):
                reader["rejects"] = draw.choice([0.3, 5])
                reader["steps"] = reader["steps"][: draw.choice([2, 3])]
            elif chance < 0.5:
                reader["steps"].insert(1, {"op": "checkpoint"})
    rejectors(trace, 8, SECOND)
    for plan in trace.events:
        if plan["from"] == barren:
            plan["from"] = draw.choice(births)
    if services is WITH_SQL:
        without_calls_from_sql(trace)
    over_http(trace, [None])

    async def script(cluster):
        for at, loss, middle, loser in rounds:
            await asyncio.sleep((at - cluster.now()) / SECOND)
            service = SQL if services is WITH_SQL else draw.randrange(3)
            await asyncio.gather(cluster.strike("pause", middle, 2.2), cluster.strike(loss, loser, 0.01, service))
            await cluster.settle()
        await asyncio.sleep(2)

    return trace, script


@scenario
def python_hears_late(seed):
    return hearing_late(seed, SERVICES)


@scenario
def tower_hears_late(seed):
    return hearing_late(seed, WITH_TOWER)


@scenario
def postgres_hears_late(seed):
    return hearing_late(seed, WITH_SQL, ("kill_manager", "kill_service", "kill_postgres"))


@scenario
def tower_under_kills(seed):
    """Python calls Rust over HTTP, and Rust calls Rust over gRPC. Most who reject are in Rust."""
    needs = {"commits": 1000, "rejections": 100}
    trace = Trace(seed, 5, LONG_ENOUGH, services=WITH_TOWER, settings=SLOW_COMMITS, needs=needs)
    mixed_load(trace, 150)
    trees(trace, 50, keys=2000, services=(1, 2))
    rejectors(trace, 20, SECOND)
    over_http(trace, MISHAPS)
    return trace, storms(KILLS)


@scenario
def python_browsers(seed):
    trace = Trace(seed, 5, LONG_ENOUGH, needs={"rejections": 100})
    browsers(trace, 70, keys=400, think=800 * MS)
    rejectors(trace, 20, SECOND)
    over_http(trace, [None])
    return trace, storms(KILLS)


@scenario
def last_resort(seed, hosts=6, **header):
    trace = Trace(seed, hosts, LONG_ENOUGH, fleet_changes=True, needs={"commits": 500}, **header)
    mixed_load(trace, 120)
    payloads(trace, 3, 200_000)

    async def script(cluster):
        for with_ward in (True, False):
            await asyncio.sleep(3)
            await changes.last_resort(cluster, cluster.random.choice(trace.hosts), with_ward)
        await asyncio.sleep(2)

    return trace, script


@scenario
def operators_look_on(seed):
    trace = Trace(seed, 7, LONG_ENOUGH, needs={"commits": 200})
    mixed_load(trace, 60)
    return trace, inspection.look_on


@scenario
def one_client_floods(seed):
    trace = Trace(seed, 8, LONG_ENOUGH, needs={"commits": 500})
    mixed_load(trace, 100)
    trees(trace, 40, keys=80, services=VOLATILE)
    return trace, floods.abuse


def local_users_knock(seed):
    trace = Trace(seed, 4, LONG_ENOUGH, settings=access.POLICY, needs={"commits": 200})
    mixed_load(trace, 60)
    return trace, access.knock


if os.geteuid() == 0:
    scenario(local_users_knock)
