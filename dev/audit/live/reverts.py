"""Busy machines are reverted with their memory, alone and beside other faults."""

import asyncio
import json
import re
import signal
from collections.abc import Awaitable, Callable
from types import SimpleNamespace
from typing import Any

from record import ends
from traffic import SERVICES, VOLATILE, Trace, add, at_once, bank, read, sleep, strangers, trees

from . import changes, harms, residents
from .cluster import DAEMON
from .hazards import IN_RUST, hazard
from .scenarios import LONG_ENOUGH, SQL, calls, long_work, over_http, without_calls_from_sql
from .snapshots import Snapshot

Beside = Callable[[Any, int, list[int]], Awaitable[object]]  # The host, and its guardians.


def busy(seed: str, hosts: int, services: Any = IN_RUST, **header: Any) -> Any:
    """Three banks are far busier than the rest."""
    needs = {"commits": 1000, "reverts": 5}
    trace: Any = Trace(seed, hosts, LONG_ENOUGH, services=services, needs=needs, **header)
    bank(trace, 40, banks=3)
    hot = sorted({(step["host"], step["service"], step["key"]) for step in calls(trace)})
    for plan in trace.events:
        plan.pop("sums_to_zero", None)  # The residents add to these accounts.
    bank(trace, 40, banks=20)
    trees(trace, 30, keys=200)
    strangers(trace, 30)
    for step in calls(trace)[::10]:
        step["confirms"] = True
    trace.resident_plans = []
    for _ in range(500):
        first, second, third = sorted(trace.random.sample(hot, 3))
        shapes = [
            [add(first, 1)],
            [read(first), read(second)],
            [add(first, 1), add(second, 1)],
            [add(first, 1), sleep(3000), read(third)],
            [read(first), add(second, 1, add(third, 1))],
            [at_once([add(first, 1), add(second, 1)])],
        ]
        trace.resident_plans.append({"steps": trace.random.choice(shapes), "timeout_ms": 3000})
    return trace


def with_a_slow_copyset(trace: Any) -> Any:
    """The faults hit hosts 4 to 7, which force seldom. Most work is born on the others.

    So the latest commits on the slow hosts are only in their memory, and in the others' decisions.
    """
    trace.header["slow_hosts"] = [4, 5, 6, 7]
    for plan in trace.events:
        if trace.random.random() < 0.9:
            plan["from"] %= 4
    return trace


async def works_again(cluster: Any, host: int) -> None:
    """A host that commits has either lost nothing, or has noticed."""
    for _ in range(100):
        if await cluster.player.commits_now(
            [add((host, 0, f"up{host}"), 1)], host, timeout_ms=1000
        ):
            await cluster.settle()
            return
        await asyncio.sleep(0.2)
    raise RuntimeError(f"host {host} commits nothing after its revert")


async def revert(
    cluster: Any,
    host: int,
    meanwhile: Callable[[], Awaitable[object]],
    is_late: bool = False,
    outlasts: bool = False,
) -> None:
    """Most go back by milliseconds, since those are the hardest to notice.

    If the snapshot `outlasts` what happens meanwhile, the machine forgets all of that.
    """
    draw, machine = cluster.random, cluster.machines[host]
    async with cluster.busy[host]:
        if not machine.can_be_copied():
            return
        pause = cluster.note("pause", host)
        snapshot = await asyncio.to_thread(Snapshot, machine)
        cluster.end(pause)
        span = 0.002 * 200 ** draw.random()
        await asyncio.sleep(span if is_late else 0)
        other = asyncio.ensure_future(meanwhile())
        if outlasts:
            await other
        await asyncio.sleep(0.001 if is_late else span)
        fault = cluster.note("revert", host, to_us=pause["at_us"])
        await asyncio.to_thread(snapshot.revert, draw.random() < 0.5, machine.note_end_of_life)
        await asyncio.sleep(draw.choice([0, 0.002, 0.03]))
        snapshot.descriptors.reset_broken()
    await other
    await works_again(cluster, host)
    cluster.end(fault)


def expect_no_other_exits(cluster: Any) -> None:
    """The supervisor starts whatever stops, but only a daemon that was reverted has a reason to."""
    reverts = [line for line in cluster.history if line.get("fault") == "revert"]
    for stop in (line for line in cluster.history if "exit_code" in line):
        since = [each["at_us"] for each in reverts if each["hosts"] == stop["hosts"]]
        since = [at for at in since if at < stop["noted_us"]]
        has_reason = stop["fault"] == "kill_manager" and bool(since) and stop["exit_code"] > 0
        cluster.expect(f"whether {stop} had a reason", True, has_reason)
        if has_reason:  # Its volatile stores were emptied at some time between the two.
            end = ends(stop)
            stop.update(at_us=since[-1], lands_us=stop["noted_us"] - since[-1])
            stop["for_us"] = end - since[-1]
    for machine in cluster.every_machine:
        text = (machine.directory / f"{DAEMON}.txt").read_text(errors="replace")
        cluster.expect(f"the panics of host {machine.host}", [], re.findall("panicked.*\n.*", text))


def rounds(
    trace: Any, each_round: Callable[[Any, int, list[int]], Awaitable[None]], seconds: int = 40
) -> Any:
    async def prepare(cluster: Any) -> None:
        cluster.new_machine = residents.Inhabited

    async def script(cluster: Any) -> None:
        (plans := cluster.root / "plans.json").write_text(json.dumps(trace.resident_plans))
        plans = plans.rename(cluster.root / "residents.json")
        try:
            async with harms.supervised(cluster, after=0.05):
                while cluster.now() < seconds * 1e6:
                    await asyncio.sleep(cluster.random.uniform(0.2, 0.8))
                    host = cluster.random.choice(trace.header.get("slow_hosts", trace.hosts))
                    guardians = [
                        each for each in await harms.members(cluster, host) if each != host
                    ]
                    cluster.random.shuffle(guardians)
                    await each_round(cluster, host, guardians)
                plans.unlink()
                await asyncio.sleep(4)  # The residents' last deadlines pass.
        except RuntimeError:  # Residents that ran on would be only half in the history.
            plans.unlink(missing_ok=True)
            await asyncio.sleep(4)
            raise
        finally:
            expect_no_other_exits(cluster)

    script.__dict__.update(prepare=prepare, add_to_history=residents.add_to_history)
    return trace, script


def reverts(
    trace: Any, before: Beside | None = None, during: Beside | None = None, is_late: bool = False
) -> Any:
    """`before` begins a little before each snapshot, and `during` just after it.

    If `is_late`, then `during` begins just before the revert instead.
    """

    async def nothing(*_: object) -> None:
        pass

    async def each_round(cluster: Any, host: int, guardians: list[int]) -> None:
        earlier = asyncio.ensure_future((before or nothing)(cluster, host, guardians))
        await asyncio.sleep(cluster.random.uniform(0, 0.15))
        await revert(cluster, host, lambda: (during or nothing)(cluster, host, guardians), is_late)
        await earlier

    return rounds(trace, each_round)


async def soon(cluster: Any) -> None:
    await asyncio.sleep(0.001 * 300 ** cluster.random.random())


async def kill_daemons(cluster: Any, hosts: list[int]) -> None:
    """They stop at one instant, and start again one by one."""
    for host in hosts:
        cluster.machines[host].processes[DAEMON].send_signal(signal.SIGSTOP)
    strikes = (cluster.strike("kill_manager", h, cluster.random.uniform(0, 0.3)) for h in hosts)
    await asyncio.gather(*strikes)


async def a_guardian_lags(cluster: Any, host: int, guardians: list[int]) -> None:
    await cluster.strike("pause", guardians[0], cluster.random.uniform(0.1, 0.7))


async def a_guardian_restarts(cluster: Any, host: int, guardians: list[int]) -> None:
    await soon(cluster)
    await cluster.strike("kill_manager", guardians[0], cluster.random.uniform(0, 0.1))


async def two_guardians_restart(cluster: Any, host: int, guardians: list[int]) -> None:
    await soon(cluster)
    await asyncio.gather(*(cluster.strike("kill_manager", each, 0.01) for each in guardians[1:3]))


async def somebody_is_cut_off(cluster: Any, host: int, guardians: list[int]) -> None:
    async with harms.cut_off(cluster, [cluster.random.choice([host, *cluster.machines])]):
        await asyncio.sleep(cluster.random.uniform(0.2, 0.8))


async def guardians_fall_silent(cluster: Any, host: int, guardians: list[int]) -> None:
    """It loses the guardians that could tell it so, and some restart."""
    draw = cluster.random
    silent = guardians[draw.randrange(2) :]
    killed = draw.sample(guardians, draw.randrange(3))
    kills = (cluster.strike("kill_manager", each, 0.01) for each in killed)
    await asyncio.gather(harms.cut_links(cluster, host, silent, draw.uniform(0.1, 1)), *kills)


async def a_guardian_is_out_of_reach(cluster: Any, host: int, guardians: list[int]) -> None:
    await harms.cut_links(cluster, host, guardians[:1], cluster.random.uniform(0.1, 0.3))


async def others_are_killed(cluster: Any, host: int, guardians: list[int]) -> None:
    draw = cluster.random

    async def kill(other: int) -> None:
        await soon(cluster)
        kind = draw.choice(["kill_manager", "kill_manager", "kill_service"])
        await cluster.strike(kind, other, draw.uniform(0, 0.2), draw.randrange(2))

    others = [each for each in cluster.machines if each != host]
    await asyncio.gather(*map(kill, draw.sample(others, draw.randint(1, 3))))


@hazard
def reverts_of_busy_machines(seed: str) -> Any:
    return reverts(busy(seed, 4))


@hazard
def reverts_in_two_copysets(seed: str) -> Any:
    return reverts(busy(seed, 8))


@hazard
def reverts_beside_a_laggard(seed: str) -> Any:
    return reverts(busy(seed, 8), before=a_guardian_lags)


@hazard
def reverts_beside_a_restart(seed: str) -> Any:
    return reverts(busy(seed, 8), during=a_guardian_restarts)


@hazard
def reverts_beside_a_laggard_and_restarts(seed: str) -> Any:
    """No process is left that remembers what the reverted one said."""
    return reverts(busy(seed, 8), before=a_guardian_lags, during=two_guardians_restart)


@hazard
def reverts_beside_kills(seed: str) -> Any:
    return reverts(busy(seed, 8), during=others_are_killed)


@hazard
def reverts_beside_a_cut(seed: str) -> Any:
    return reverts(busy(seed, 8), before=somebody_is_cut_off, during=a_guardian_restarts)


@hazard
def reverts_that_go_unnoticed(seed: str) -> Any:
    """The machine runs on for a while, with the other copyset and a guardian that lags."""
    return reverts(
        busy(seed, 8), before=a_guardian_is_out_of_reach, during=guardians_fall_silent, is_late=True
    )


@hazard
def reverts_on_slow_disks(seed: str) -> Any:
    """What the machine has said is in no log yet when the guardians that heard it restart."""

    async def witnesses_forget(cluster: Any, host: int, guardians: list[int]) -> None:
        killed = guardians[1 : cluster.random.randint(2, 3)]
        silence = harms.cut_links(cluster, host, guardians[2:], cluster.random.uniform(0.1, 1))
        await asyncio.gather(kill_daemons(cluster, killed), silence)

    trace = with_a_slow_copyset(busy(seed, 8))
    return reverts(trace, before=a_guardian_is_out_of_reach, during=witnesses_forget, is_late=True)


@hazard
def reverts_beside_a_power_loss(seed: str) -> Any:
    async def lose_power(cluster: Any, host: int, guardians: list[int]) -> None:
        await soon(cluster)
        others = cluster.machines.keys() - {host, *guardians}
        await (await harms.lose_power(cluster, [guardians[0], *others])).end()

    return reverts(busy(seed, 8), during=lose_power)


@hazard
def reverts_in_both_copysets_at_once(seed: str) -> Any:
    """So a transaction's birth host and its participant can both go back."""

    async def another_goes_back(cluster: Any, host: int, guardians: list[int]) -> None:
        other = cluster.random.choice(sorted(cluster.machines.keys() - {host, *guardians}))
        await soon(cluster)
        await revert(cluster, other, lambda: asyncio.sleep(0))

    return reverts(busy(seed, 8), before=another_goes_back)


@hazard
def reverts_with_volatile_stores_and_checkpoints(seed: str) -> Any:
    trace = busy(seed, 8, [service | {"tower": True} for service in SERVICES])
    trees(trace, 30, keys=60, services=VOLATILE)
    long_work(trace, 10, keys=60)
    return reverts(trace, before=a_guardian_lags)


@hazard
def reverts_beside_postgres(seed: str) -> Any:
    services = [{**each, "sql": True} if at == SQL else each for at, each in enumerate(IN_RUST)]
    trace = busy(seed, 4, services)
    without_calls_from_sql(trace)
    without_calls_from_sql(SimpleNamespace(events=trace.resident_plans))
    return reverts(trace, during=a_guardian_restarts)


@hazard
def reverts_with_six_replicas(seed: str) -> Any:
    trace = with_a_slow_copyset(busy(seed, 8, replicas=6))
    return reverts(trace, before=a_guardian_lags, during=two_guardians_restart)


@hazard
def reverts_while_guardians_move(seed: str) -> Any:
    async def move(cluster: Any, host: int, guardians: list[int]) -> None:
        await changes.move(cluster)

    return reverts(with_a_slow_copyset(busy(seed, 8, fleet_changes=True)), before=move)


@hazard
def reverts_to_before_an_orderly_stop(seed: str) -> Any:
    """A daemon that stops records that no memory holds anything of it. The revert undoes that."""

    async def stop(cluster: Any, host: int, guardians: list[int]) -> None:
        fault = cluster.note("kill_manager", host)
        cluster.machines[host].processes[DAEMON].terminate()
        await a_guardian_restarts(cluster, host, guardians)
        cluster.end(fault)

    return reverts(with_a_slow_copyset(busy(seed, 8)), before=a_guardian_lags, during=stop)


@hazard
def reverts_with_tokens(seed: str) -> Any:
    trace = busy(seed, 4)
    over_http(trace, [None])
    return reverts(trace)
