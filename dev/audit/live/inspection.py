"""What docs/operating.md says of the commands, held against what the audit itself has done to the hosts."""

import asyncio
import contextlib
import json
import re
import shutil
import signal

import amalgam
from traffic import add

from .steps import Steps

LISTINGS = [["status"], ["txns"], ["waits"], ["deadlocks"], ["log", "pins"]]
PATIENCE_S = 2


async def ask(cluster, host, *words):
    done = await cluster.amalgam(*words, "--json", "--dir", cluster.machines[host].directory)
    return done.returncode, json.loads(done.stdout or "null"), done.stderr


async def look_round(cluster, down):
    """From every host that is up, every listing names just the hosts that are down."""
    up = [host for host in cluster.machines if host not in down]
    asked = [(host, words) for host in up for words in LISTINGS]
    for (host, words), (code, shown, said) in zip(asked, await asyncio.gather(*(ask(cluster, h, *w) for h, w in asked))):
        what = f"of {words} on host {host}, with {down} down"
        cluster.expect(f"the exit code {what}", int(bool(down)), code)
        if words == ["status"]:
            missing = sorted(each["host"] for each in shown["hosts"] if each["state"] == "down")
            cluster.expect(f"the hosts down {what}", down, missing)
            members = [[member["host"] for member in group["members"]] for group in shown["groups"]]
            spare = [1 - len(set(each) & set(down)) for each in members]
            cluster.expect(f"the spare replicas {what}", spare, [group["spare"] for group in shown["groups"]])
        else:
            named = re.findall(r"\d+", re.sub(r"\(.*?\)", "", said))
            cluster.expect(f"the hosts named in {said!r} {what}", down, sorted(map(int, named)))


@contextlib.asynccontextmanager
async def struck(cluster, kind, hosts, seconds):
    strikes = asyncio.gather(*(cluster.strike(kind, host, seconds) for host in hosts))
    await asyncio.sleep(0.5)
    yield
    cluster.expect(f"whether the {kind} ended before the questions did", False, strikes.done())
    await strikes
    await cluster.settle()


def touch(cluster, tx, host, key):
    """These cells are outside the history."""
    return Steps(cluster.root, cluster.services, tx, "inspector").call(add((host, 0, key), 1))


async def of_outcomes(cluster, birth, other):
    host = amalgam.AsyncHost(cluster.socket(birth))
    async with host.transaction() as done:
        await touch(cluster, done, other, "done")
    with contextlib.suppress(InterruptedError):
        async with host.transaction() as undone:
            await touch(cluster, undone, other, "undone")
            code, shown, _ = await ask(cluster, other, "outcome", undone.id)
            cluster.expect("the outcome of one that runs", [1, "undecided"], [code, shown["outcome"]])
            raise InterruptedError
    await host.close()
    async with struck(cluster, "kill", [birth], 6):
        for tx, wanted in ((done, "took_effect"), (undone, "no_effect")):
            code, shown, _ = await ask(cluster, other, "outcome", tx.id)
            cluster.expect("an outcome, with its birth host dead", [0, wanted], [code, shown["outcome"]])
        await look_round(cluster, [birth])
        for words in LISTINGS:
            cluster.expect(f"the exit code of {words} on a dead host", 2, (await ask(cluster, birth, *words))[0])
        await of_a_log(cluster, birth)


async def of_a_log(cluster, dead):
    async def verify(directory, when, wanted):
        done = await cluster.amalgam("log", "verify", "--dir", directory)
        cluster.expect(f"the exit code of log verify {when}", wanted, done.returncode)

    directory = cluster.machines[dead].directory
    await verify(directory, "after a kill", 0)
    copy = shutil.copytree(directory, cluster.root / "copy", ignore=shutil.ignore_patterns("socket"))
    segment = next(path for path in sorted(copy.glob("log/*.segment")) if b"writer" in path.read_bytes())
    segment.write_bytes(segment.read_bytes().replace(b"writer", b"wrItEr", 1))
    await verify(copy, "after damage", 1)
    for segment in copy.glob("log/*.segment"):
        segment.unlink()
    await verify(copy, "of nothing", 1)


async def of_a_doubt(cluster, birth, guardians, other):
    """Two guardians stop just before a commit, and somebody queues behind it."""
    hosts = [amalgam.AsyncHost(cluster.socket(each), timeout=30) for each in (birth, other)]
    ids, holds, go = [], asyncio.Event(), asyncio.Event()

    async def run(host):
        async with host.transaction() as tx:
            ids.append(str(tx.id))
            await touch(cluster, tx, other, "doubted")
            holds.set()
            await go.wait()

    holder = asyncio.create_task(run(hosts[0]))
    await holds.wait()
    waiter = asyncio.create_task(run(hosts[1]))
    await asyncio.sleep(0.3)
    code, shown, _ = await ask(cluster, guardians[0], "waits", ids[1])
    cluster.expect("the exit code of waits", 0, code)
    cluster.expect("whether waits shows holder and key", True, ids[0] in str(shown) and "doubted" in str(shown))
    for guardian in guardians:
        cluster.machines[guardian].signal(signal.SIGSTOP)
    go.set()
    async with struck(cluster, "pause", guardians, 4 * PATIENCE_S):
        answers = [ask(cluster, other, *words) for words in (["txns", "--in-doubt"], ["txn", ids[1]], ["outcome", ids[0]])]
        (_, doubts, _), (_, why, _), (code, outcome, _) = await asyncio.gather(*answers)
        cluster.expect("whether the doubt is listed", True, ids[0] in [each["txn"] for each in doubts])
        cluster.expect("whether the waiter is followed to the doubt", True, f"{ids[0]} is in doubt" in str(why))
        cluster.expect("the outcome of a doubt", [1, "undecided"], [code, outcome["outcome"]])
        await look_round(cluster, sorted(guardians))
    await asyncio.gather(holder, waiter, return_exceptions=True)
    for host in hosts:
        await host.close()


async def look_on(cluster):
    await asyncio.sleep(1)
    await look_round(cluster, [])
    await of_outcomes(cluster, *cluster.random.sample(list(cluster.machines), 2))
    groups = [[member["host"] for member in group["members"]] for group in (await ask(cluster, 0, "status"))[1]["groups"]]
    cases = [
        (birth, group[1:3], other)
        for birth, group in enumerate(groups)
        for other in cluster.machines
        if other not in group[:3] and len(set(groups[other]) & set(group[1:3])) < 2
    ]
    await cluster.await_services()
    await of_a_doubt(cluster, *cluster.random.choice(cases))
    await look_round(cluster, [])
