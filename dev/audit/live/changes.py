"""What an operator does to a `Cluster`, as docs/hosts.md tells it, and what should come of it."""

import asyncio
import signal

from .cluster import DAEMON

STOPS_WITHIN_S = 5


def new_address(cluster):
    return f"{cluster.ip}:{21000 + len(cluster.every_machine)}"


async def add(cluster):
    host = len((await cluster.settle())["hosts"])
    async with cluster.busy[host]:
        await cluster.fleet("add", new_address(cluster), "--failure-domain", f"host-{host}")
        await cluster.boot(host)
        await cluster.settle()


async def move(cluster):
    guardian = cluster.random.choice([each for each in (await cluster.settle())["hosts"] if each["guards"]])
    ward = cluster.random.choice(guardian["guards"])
    hosts = (await cluster.fleet("move", ward, "--from", guardian["host"]))["hosts"]
    cluster.expect(f"whether {guardian['host']} still guards {ward}", False, ward in hosts[guardian["host"]]["guards"])


async def drain(cluster, host):
    cluster.expect(f"what the drained {host} guards", [], (await cluster.fleet("drain", host))["hosts"][host]["guards"])
    drained = cluster.note("drain", host)
    await asyncio.sleep(1.5)
    cluster.end(drained)
    await cluster.fleet("resume", host)


async def remove(cluster, host):
    async with cluster.busy[host]:
        await cluster.fleet("remove", host, "--yes")
        cluster.note("remove", host)
        machine = cluster.machines.pop(host)
        cluster.expect(f"the exit code of the removed {host}", 0, await machine.exit_code(STOPS_WITHIN_S))


async def remove_dead(cluster, host):
    """It turns out not to be dead after all, and must stay shut out."""
    async with cluster.busy[host]:
        machine, death = cluster.machines[host], cluster.note("kill", host)
        await machine.kill()
        await cluster.fleet("remove", host, "--dead", "--yes")
        cluster.end(death)
        cluster.note("remove", host)
        cluster.old_copies[host] = cluster.machines.pop(host)
        machine.start()
        cluster.expect(f"whether the removed {host} stops", True, await machine.exit_code(STOPS_WITHIN_S) is not None)


async def replace(cluster, host, only_paused, in_secret=False):
    """A machine that was only paused wakes up beside its successor, with owners and services of its own."""
    async with cluster.busy[host]:
        old, death = cluster.machines[host], cluster.note("kill", host, only_paused=only_paused)
        old.signal(signal.SIGSTOP) if only_paused else await old.kill()
        if in_secret:  # Its links end before any news can be left in them.
            await asyncio.gather(*(cluster.strike("kill_manager", each, 0.05) for each in cluster.machines if each != host))
        await cluster.fleet("replace", host, "--address", new_address(cluster))
        await cluster.boot(host)
        cluster.end(death)
        await cluster.settle()
        if only_paused:
            await asyncio.sleep(1)
            cluster.old_copies[host] = old
            others = [cluster.strike("pause", each, 0.5) for each in cluster.machines if each != host]
            silence = asyncio.gather(*others)  # So that nobody can tell it the news at once.
            await asyncio.sleep(0.05)
            old.signal(signal.SIGCONT)
            await silence
            cluster.expect(f"whether the old {host} stops", True, await old.exit_code(STOPS_WITHIN_S) is not None)
            await cluster.old_copies.pop(host).kill()


async def restart(cluster, host):
    async with cluster.busy[host]:
        machine, stop = cluster.machines[host], cluster.note("kill_manager", host)
        machine.processes[DAEMON].terminate()
        cluster.expect(f"the exit code of {host} after SIGTERM", 0, await machine.exit_code(STOPS_WITHIN_S))
        stop["lands_us"] = cluster.now() - stop["at_us"]
        machine.start()
        cluster.end(stop)
    await cluster.settle()


async def outstay_grace(cluster, host, seconds):
    absence = asyncio.create_task(cluster.strike("kill", host, seconds))
    await asyncio.sleep(seconds - 0.5)
    shown = await cluster.show()
    cluster.expect(f"what {host} guards after {seconds} s of silence", [], shown["hosts"][host]["guards"])
    await absence


async def last_resort(cluster, ward, with_ward):
    """All replicas of a log but one are gone for good. The load has rested, so that one has all, and nothing may be lost."""
    hosts = (await cluster.settle())["hosts"]
    groups = [{each} | {host["host"] for host in hosts if each in host["guards"]} for each in range(len(hosts))]
    lost = groups[ward] - {cluster.random.choice(sorted(groups[ward] - {ward})) if with_ward else ward}

    async def refound(group, *words):
        done = await cluster.amalgam("fleet", "--dir", cluster.root / "fleet", "--timeout", 10, "refound", group, *words)
        line = {"command": ["refound", group, *words], "at_us": cluster.now(), "code": done.returncode}
        cluster.history.append(line | {"said": done.stdout + done.stderr})
        return done.returncode

    cluster.expect("the exit code of refound with a majority", 1, await refound(ward, "--accept-data-loss"))
    cluster.resting = True
    await asyncio.sleep(3)
    deaths = [cluster.note("wipe", host) for host in lost]
    await asyncio.gather(*(cluster.machines[host].kill() for host in lost))
    cluster.resting = False
    for host in lost:
        await cluster.fleet("replace", host, "--address", new_address(cluster), "--old-machine-is-off")
        await cluster.boot(host)
    await asyncio.sleep(2)
    for group in (each for each, members in enumerate(groups) if len(members - lost) == 1):
        cluster.expect("the exit code of refound without consent", 1, await refound(group))
        ready = await cluster.amalgam("fleet", "--dir", cluster.root / "fleet", "show")
        cluster.expect(f"the exit code of fleet show before {group} is founded anew", 1, ready.returncode)
        cluster.expect(f"the exit code of refound {group}", 0, await refound(group, "--accept-data-loss"))
    await cluster.settle()
    for death in deaths:
        cluster.end(death)
