"""Promises that no history shows. Each is tried as its page tells it, beside a load that the ordinary rules judge."""

import asyncio
import contextlib
import re
import ssl
import subprocess
from pathlib import Path

import amalgam
import httpx
from record import SECOND
from scenarios import NEVER_RESTORED
from traffic import Trace, add, read, strangers

from .cluster import DAEMON, Machine
from .harms import lose_power, members, wipe
from .hazards import hazard, loaded
from .odd_requests import alone
from .scenarios import KILLS, LONG_ENOUGH, WITH_TOWER, hail, scenario
from .steps import Steps


def light(seed, hosts=4, **header):
    trace = Trace(seed, hosts, LONG_ENOUGH, services=WITH_TOWER, needs={"commits": 10}, **header)
    strangers(trace, 20)
    return trace


def steps_of(cluster, tx):
    return Steps(cluster.root, cluster.services, tx, "aside")


@scenario
def transact_under_kills(seed):
    """Every run adds 1 to a cell of its work's own. So a cell holds 1 if `transact` returned, and never more."""

    async def script(cluster):
        endings, until = {}, cluster.now() + 15 * SECOND

        async def owner(number):
            host = amalgam.AsyncHost(cluster.socket(number % 4))
            while cluster.now() < until:
                endings[cell := (len(endings) % 4, number % 2, f"once {len(endings)}")] = [0, 1]
                with contextlib.suppress(amalgam.Error):
                    await host.transact(lambda tx: steps_of(cluster, tx).call(add(cell, 1)))
                    endings[cell] = [1]
                await asyncio.sleep(0.02)
            await host.close()

        async with hail(cluster, KILLS, gap=0.8):
            await asyncio.gather(*map(owner, range(12)))
        await cluster.settle()
        await asyncio.sleep(2)
        wrong = [cell for cell, allowed in endings.items() if await alone(cluster, 0, read(cell)) not in allowed]
        cluster.expect(f"which of {len(endings)} works took effect twice, or not at all", [], wrong)

    return light(seed, settings="force_pace_us = 20000\n"), script


@scenario
def retries_at_a_busy_key(seed):
    """Five workers take turns at a key. Twenty others need half a second of it, and none may starve."""

    async def script(cluster):
        host = amalgam.AsyncHost(cluster.socket(0))

        async def use(cell):
            async def work(tx):
                await steps_of(cluster, tx).call(add(cell, 1))
                await asyncio.sleep(0.025)

            await host.transact(work)

        async def worker(cell):
            while True:
                await use(cell)

        for service in (0, 1):
            workers = [asyncio.create_task(worker((1, service, "busy"))) for _ in range(5)]
            await asyncio.sleep(1)
            _, starved = await asyncio.wait([asyncio.create_task(use((1, service, "busy"))) for _ in range(20)], timeout=10)
            cluster.expect(f"how many were not served in 10 s by service {service}", 0, len(starved))
            for task in (*workers, *starved):
                task.cancel()
        await host.close()

    return light(seed), script


@scenario
def sizes_at_their_limits(seed):
    async def script(cluster):
        host = amalgam.AsyncHost(cluster.socket(0), timeout=120)
        for service in (0, 1):
            for size, wanted in ((523_000, 0), (525_000, None), (5_000_000, None)):
                got = await alone(cluster, 0, add((1, service, f"of {size}"), 1) | {"bytes": size})
                cluster.expect(f"what a value of {size} bytes replaced in service {service}", 0, got)
                got = await alone(cluster, 0, add((1, service, "k" * size), 1))
                cluster.expect(f"what a key of {size} bytes had in service {service}", wanted, got)
            cells, ending = [(1, service, f"large {index}") for index in range(300)], "committed"
            try:
                async with host.transaction() as tx:
                    for cell in cells:
                        await steps_of(cluster, tx).call(add(cell, 1) | {"bytes": 500_000})
            except amalgam.Error as error:
                ending = repr(error)
            cluster.expect(f"the end of a transaction of 150 MB in service {service}", "committed", ending)
        await cluster.strike("kill", 1, 0.05)
        await cluster.settle()
        await asyncio.sleep(3)
        found = [await alone(cluster, 0, read((1, service, "large 299"))) for service in (0, 1)]
        cluster.expect("their last values after a restart", [1, 1], found)
        await host.close()

    return light(seed, settings="force_pace_us = 10000\n"), script


async def works_within(cluster, host, seconds):
    give_up = cluster.now() + seconds * SECOND
    while cluster.now() < give_up:
        if await alone(cluster, host, read((host, 0, "own")), timeout=1) is not None:
            return True
        await asyncio.sleep(0.1)
    return False


@hazard
def stopped_hosts_wait_for_nobody(seed):
    """All hosts stop with SIGTERM and reboot, and only one copyset comes back."""
    trace = loaded(seed, 8)

    async def script(cluster):
        await asyncio.sleep(3)
        back, faults = await members(cluster, 0), []
        for host in (*back, *(each for each in trace.hosts if each not in back)):
            faults.append(cluster.note("kill_manager", host))
            cluster.machines[host].processes[DAEMON].terminate()
        codes = await asyncio.gather(*(machine.exit_code(3.5) for machine in cluster.machines.values()))
        cluster.expect("the exit codes after SIGTERM", [0] * 8, codes)
        outage = await lose_power(cluster, trace.hosts)
        outage.start(back)
        working = [await works_within(cluster, host, 5) for host in back]
        cluster.expect("which work again", [True] * 4, working)
        for host in (host for host, works in zip(back, working) if not works):  # The known issue is this wait, and no other.
            shown = await cluster.amalgam("status", "--socket", cluster.socket(host))
            cluster.expect(f"whether host {host} waits for the fleet", True, "more of the fleet's hosts" in " ".join(shown.stdout.split()))
        await outage.end()
        for fault in faults:
            cluster.end(fault)
        await asyncio.sleep(2)

    return trace, script


@hazard
def stopped_hosts_that_are_never_restored_wait_for_nobody(seed):
    """The same without a census, so that only a restart's wait for birth groups could hold them up."""
    trace, script = stopped_hosts_wait_for_nobody(seed)
    trace.header["settings"] = NEVER_RESTORED
    return trace, script


@hazard
def a_restart_waits_and_says_why(seed):
    """After a power loss two hosts of one copyset stay down, and the other copyset had been called from there."""
    trace = loaded(seed, 8)

    async def script(cluster):
        await asyncio.sleep(4)
        down = (await members(cluster, 0))[:2]
        waiting = (await members(cluster, 7))[0]
        outage = await lose_power(cluster, trace.hosts)
        outage.start(host for host in trace.hosts if host not in down)
        await asyncio.sleep(5)
        shown = await cluster.amalgam("status", "--socket", cluster.socket(waiting))
        cluster.expect("the exit code of status", 1, shown.returncode)
        cluster.expect("whether status says for whom a restart waits", True, bool(re.search(r"groups? of hosts? 0", shown.stdout)))
        await outage.end()
        await asyncio.sleep(3)

    return trace, script


def restart_beside_a_dead_group(seed, **header):
    """The same faults. The copyset that is whole must work again at once."""
    trace = loaded(seed, 8, **header)

    async def script(cluster):
        await asyncio.sleep(4)
        down, whole = (await members(cluster, 0))[:2], await members(cluster, 7)
        outage = await lose_power(cluster, trace.hosts)
        outage.start(host for host in trace.hosts if host not in down)
        cluster.expect("which work again", [True] * 4, await asyncio.gather(*(works_within(cluster, host, 5) for host in whole)))
        await outage.end()
        await asyncio.sleep(8)

    return trace, script


@hazard
def a_restart_waits_for_nobody(seed):
    return restart_beside_a_dead_group(seed)


@hazard
def a_restart_in_plain_two_phase_commit_waits_for_nobody(seed):
    return restart_beside_a_dead_group(seed, settings="coordinator_log = false\n")


def waits_for_a_word(seed, down, wiped):
    """After a power loss the group waits, and says why. It goes on within 5 s of the operator's word, and has lost nothing."""
    trace = loaded(seed, 4)
    up = [host for host in trace.hosts if host not in down]

    async def script(cluster):
        await asyncio.sleep(4)
        outage = await lose_power(cluster, trace.hosts)
        for host in wiped:
            wipe(cluster.machines[host])
        outage.start(up)
        cluster.expect("whether the group goes on unasked", False, await works_within(cluster, 0, 4))
        shown = await cluster.amalgam("status", "--socket", cluster.socket(0))
        cluster.expect("whether status fails, and names the cure", [1, True], [shown.returncode, "fleet vouch" in shown.stdout])
        vouching = asyncio.create_task(cluster.order("vouch", "--no-disk-was-restored"))
        cluster.expect("which work again", [True] * len(up), await asyncio.gather(*(works_within(cluster, each, 5) for each in up)))
        cluster.expect("the exit code of vouch", 0, (await vouching).returncode)
        await asyncio.sleep(2)
        await outage.end()
        await asyncio.sleep(4)

    return trace, script


@hazard
def a_power_loss_leaves_one_down(seed):
    return waits_for_a_word(seed, down=[3], wiped=[])


@hazard
def a_power_loss_takes_two_disks(seed):
    return waits_for_a_word(seed, down=[], wiped=[0, 1])


@scenario
def logs_and_memory_stop_growing(seed):
    """500 MB are written over 5 MB of data. The second half may cost no more than the first."""
    trace = light(seed)
    for index, at in enumerate(range(0, 50 * SECOND, 10_000)):
        trace.begin(at, [add((index % 4, 1, f"steady {index % 52}"), 1) | {"bytes": 100_000}], retries=3)

    def sizes(machine):
        pages = int(Path(f"/proc/{machine.processes[DAEMON].pid}/statm").read_text().split()[1])
        with contextlib.suppress(FileNotFoundError):
            return pages * 4096, sum(path.stat().st_size for path in machine.directory.glob("log/*"))
        return 0, 0

    async def script(cluster):
        peaks = []
        for _ in range(2):
            samples = []
            for _ in range(25):
                await asyncio.sleep(1)
                samples += map(sizes, cluster.machines.values())
            peaks.append([max(each) for each in zip(*samples)])
        for what, first, second in zip(("memory", "log"), *peaks):
            cluster.expect(f"whether the {what} grew from {first} to {second}", False, second > first * 1.25 + (16 << 20))

    return trace, script


@scenario
def mistakes_are_refused(seed):
    async def script(cluster):
        crowded = cluster.root / "crowded"
        done = await cluster.amalgam("init", "--dir", crowded, "--hosts", 4, "--replicas", 4, "--machines", "127.0.0.1,127.0.0.2")
        cluster.expect("whether init makes four replicas on two machines", [False] * 2, [done.returncode == 0, crowded.exists()])

        await cluster.amalgam("init", "--dir", cluster.root / "other", "--hosts", 1, "--replicas", 1, "--set", "machines_are_never_rolled_back=true")
        config = cluster.root / "other/host-0/amalgam.toml"
        sound = config.read_text()
        for mistake in ("patients_ms = 100", "patience_ms = 0"):
            config.write_text(f"{sound}{mistake}\n")
            done = await cluster.amalgam("daemon", config)
            names_line = bool(re.search(rf"\b{len(sound.splitlines()) + 1}\b", done.stderr))
            cluster.expect(f"whether {mistake} is refused with its line", [True] * 2, [done.returncode != 0, names_line])

        ip, port = (await cluster.show())["hosts"][0]["address"].split(":")
        own, other = cluster.machines[1].directory, config.parent
        for who, version, home in (("an old TLS", "TLSv1_2", own), ("a stranger", "TLSv1_3", None), ("another cluster", "TLSv1_3", other)):
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, ssl.TLSVersion[version]
            if home:
                context.load_cert_chain(home / "host.pem", home / "host.key")
            heard = b""
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(ip, port, ssl=context)
                heard = await asyncio.wait_for(reader.read(100), 5)
                writer.close()
            cluster.expect(f"what {who} is told", "", heard.hex())

        secrets = [cluster.machines[0].directory / name for name in ("host.key", "log")]
        for path in secrets:
            path.chmod(0o755)
        await cluster.strike("kill_manager", 0, 0.05)
        await cluster.settle()
        cluster.expect("what others may do with key and log", [0, 0], [path.stat().st_mode & 0o77 for path in secrets])
        await asyncio.sleep(2)

    return light(seed), script


@hazard
def health_is_served(seed):
    def with_metrics(cluster, host):
        machine = Machine(cluster, host)
        config = machine.directory / "amalgam.toml"
        config.write_text(f'metrics = "127.0.0.1:{9000 + host}"\n{config.read_text()}')
        return machine

    async def prepare(cluster):
        cluster.new_machine = with_metrics

    async def script(cluster):
        async def look():
            async with httpx.AsyncClient(trust_env=False) as client:
                return [await client.get(f"http://127.0.0.1:9000/{page}") for page in ("metrics", "healthz", "readyz")]

        await asyncio.sleep(4)
        pages = await look()
        cluster.expect("the codes of a sound host", [200] * 3, [page.status_code for page in pages])
        cluster.expect("whether the metrics tell data", [True, False], [word in pages[0].text for word in ("amalgam_", "writer")])
        outage = await lose_power(cluster, [0, 1, 2])
        outage.start([0])
        await asyncio.sleep(3)
        cluster.expect("the codes of a host without a majority", [200, 200, 503], [page.status_code for page in await look()])
        await outage.end()
        await asyncio.sleep(2)

    script.prepare = prepare
    return loaded(seed, 4, needs={"commits": 100}), script


@scenario
def first_commands_work(seed):
    """What the README and the guide begin with. The local cluster keeps its data from `down` to `up`."""

    async def script(cluster):
        (home := cluster.root / "backup-home").mkdir()

        async def run(command, typed=""):
            options = {"input": typed, "cwd": home, "capture_output": True, "text": True, "timeout": 100}
            done = await asyncio.to_thread(subprocess.run, [cluster.binary, command], **options)
            cluster.expect(f"the exit code of {command}, which said {done.stderr[-300:]!r}", 0, done.returncode)
            return done.stdout

        await run("demo")
        for typed, wanted in (("add tea 100", "100"), ("take tea 3", "97")):
            try:
                await run("up")
                cluster.expect(f"whether {typed} leaves {wanted}", True, wanted in await run("shell", f"call 1 inventory {typed}\n"))
            finally:
                await run("down")

    return light(seed), script
