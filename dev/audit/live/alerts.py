"""A real Prometheus watches real faults with the rules of deploy/alerts.yml, and each runbook's cure must end its alert.

Only the rules' times are shortened: each `for` to 3 s, and each window to 10 s.
"""

import asyncio
import contextlib
import re
import shutil
import signal
import subprocess
from pathlib import Path

import amalgam
import httpx
from amalgam._wire import txn_pb2 as words
from record import SECOND
from traffic import Trace, add, read, strangers

from . import harms, isolation
from .by_the_book import steps_of
from .cluster import Machine
from .floods import ending
from .harms import lose_power, members, supervised
from .hazards import IN_RUST, hazard
from .odd_requests import alone
from .own_servers import Diary
from .scenarios import LONG_ENOUGH
from .wire import Line, Listener

RULES = Path(__file__).resolve().parents[3] / "deploy/alerts.yml"
PATIENCE_S = 25
PROMETHEUS = "127.0.0.1:9090"


async def firing():
    async with httpx.AsyncClient(trust_env=False) as client:
        alerts = (await client.get(f"http://{PROMETHEUS}/api/v1/alerts")).json()["data"]["alerts"]
    return {each["labels"]["alertname"].removeprefix("Amalgam") for each in alerts if each["state"] == "firing"}


async def watch(cluster, when, fire="", rest=""):
    """Waits until the first alerts fire and the second do not."""
    give_up, named = cluster.now() + PATIENCE_S * SECOND, {*fire.split(), *rest.split()}
    while (seen := await firing() & named) != set(fire.split()) and cluster.now() < give_up:
        await asyncio.sleep(0.25)
    cluster.expect(f"which of {sorted(named)} fire {when}", sorted(fire.split()), sorted(seen))


def watched(seed, hosts, script, own_disk=None, **header):
    trace = Trace(seed, hosts, LONG_ENOUGH, services=IN_RUST, needs={"commits": 10}, **header)
    strangers(trace, 20)

    def new_machine(cluster, host):
        machine = Machine(cluster, host)
        config = machine.directory / "amalgam.toml"
        rest = re.sub(r"^metrics = .*\n", "", config.read_text(), flags=re.M)
        config.write_text(f'metrics = "127.0.0.1:{9000 + host}"\n{rest}')
        if host == own_disk:
            isolation.own_disk(machine.directory / "log", 150)
        return machine

    async def prepare(cluster):
        cluster.new_machine = new_machine

    async def with_prometheus(cluster):
        (home := cluster.root / "prometheus").mkdir()
        (home / "rules.yml").write_text(re.sub(r"for: \w+", "for: 3s", RULES.read_text()).replace("[5m]", "[10s]"))
        (home / "config.yml").write_text(
            "global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [rules.yml]\n"
            f"scrape_configs: [{{job_name: amalgam, static_configs: [{{targets: {[f'127.0.0.1:{9000 + each}' for each in range(hosts)]}}}]}}]\n"
        )
        with open(home / "said.txt", "w") as log:
            process = subprocess.Popen(["prometheus", "--config.file=config.yml", "--storage.tsdb.path=data", f"--web.listen-address={PROMETHEUS}"], cwd=home, stderr=log)
        try:
            await asyncio.sleep(12)  # It takes 5 s to find its targets.
            cluster.expect("which fire in health", [], sorted(await firing() - {"SlowCommits"}))  # That one is about the machine.
            await script(cluster)
        finally:
            process.kill()
            process.wait()

    with_prometheus.prepare = prepare
    return trace, with_prometheus


def needs_prometheus(make):
    return hazard(make) if shutil.which("prometheus") else make


@needs_prometheus
def alerts_tell_of_lost_hosts(seed):
    async def script(cluster):
        outage = await lose_power(cluster, [3])
        await watch(cluster, "with one host down", "HostDown GroupAtRisk", "MajorityLost HostClosed")
        await outage.begin([2])
        await watch(cluster, "with two down", "HostDown MajorityLost HostClosed")
        await outage.end()
        await watch(cluster, "once they are back", rest="HostDown GroupAtRisk MajorityLost HostClosed GateWaits")
        outage = await lose_power(cluster, range(4))
        outage.start(range(3))
        await watch(cluster, "after a power loss that leaves one down", "GateWaits HostClosed")
        await cluster.order("vouch", "--no-disk-was-restored")
        await watch(cluster, "after the operator's word", "GroupAtRisk", "GateWaits HostClosed MajorityLost")
        await outage.end()
        await cluster.order("rotate", "--days", 10)
        await watch(cluster, "with certificates of ten days", "CertificateExpiring")
        await cluster.fleet("rotate")
        await watch(cluster, "after a rotation", rest="CertificateExpiring HostDown GroupAtRisk")

    return watched(seed, 4, script)


@needs_prometheus
def alerts_tell_of_slow_work(seed):
    async def script(cluster):
        host, hasty = amalgam.AsyncHost(cluster.socket(0), timeout=100), amalgam.AsyncHost(cluster.socket(2), timeout=0.2)

        async def hold(host, key, seconds):
            async with host.transaction() as tx:
                await steps_of(cluster, tx).call(add((1, 0, key), 1))
                await asyncio.sleep(seconds)

        async def keep_on(*work):
            while True:
                await ending(hold(*work))

        holder = asyncio.create_task(hold(host, "held", 100))
        await asyncio.sleep(0.5)
        waiter = asyncio.create_task(ending(hold(host, "held", 0)))
        others = [asyncio.create_task(keep_on(*work)) for work in ((hasty, "held", 0), (host, "slow", 0.4))]
        await watch(cluster, "behind an owner that holds on", "LongLockWait ManyAborts SlowCommits", "StuckInDoubt")
        for task in (holder, *others):
            task.cancel()
        cluster.expect("the end of the waiter", "answered", await waiter)
        await watch(cluster, "once that has ended", rest="LongLockWait ManyAborts")
        await host.close()
        await hasty.close()

        line, attach = await Line().open(cluster.socket(0)), {"tag": 1, "name": "hoarder", "style": words.STYLE_TWO_PHASE}
        first = (await line.ask(attach=attach)).next
        line.send(ready={})
        for lsn in range(first, first + 140):
            line.send(write={"lsn": lsn, "data": bytes(500_000)})
            line.send(force={"tag": 2})
            while (await line.next())[0] != "forced":
                pass
        await watch(cluster, "beside a server that never checkpoints", "LogPinned")
        shown = await cluster.amalgam("log", "pins", "--socket", cluster.socket(1))
        cluster.expect("whether log pins names it", True, "hoarder" in shown.stdout)
        line.writer.close()
        await asyncio.sleep(1)
        await cluster.amalgam("retire", "hoarder", "--socket", cluster.socket(0), "--delete-its-data")
        await watch(cluster, "once it is retired", rest="LogPinned")

    return watched(seed, 4, script)


@needs_prometheus
def alerts_tell_of_a_bad_disk(seed):
    async def script(cluster):
        log, fault = cluster.machines[0].directory / "log", cluster.note("pause", 0)
        await asyncio.to_thread(isolation.run, "fsfreeze", "--freeze", log)
        await watch(cluster, "beside a frozen disk", "DiskHangs", "HostDown MajorityLost")
        isolation.run("fsfreeze", "--unfreeze", log)
        await watch(cluster, "once it has thawed", rest="DiskHangs")
        filler = log / "lost+found/filler"
        await asyncio.to_thread(isolation.run, "dd", "if=/dev/zero", f"of={filler}", "bs=1M", check=False)
        for index in range(100):
            if "DiskFull" not in await firing():
                await alone(cluster, 1, add((1, 1, f"filling {index}"), 1) | {"bytes": 400_000}, timeout=1)
                await asyncio.sleep(0.1)
        await watch(cluster, "beside a full disk", "DiskFull", "HostDown MajorityLost")
        filler.unlink()
        await watch(cluster, "once there is room", rest="DiskFull HostClosed GroupAtRisk")
        await cluster.settle()
        cluster.end(fault)

    return watched(seed, 4, script, own_disk=0)


@needs_prometheus
def alerts_tell_of_a_doubt(seed):
    """A birth group loses its majority while the last vote is held back."""

    async def script(cluster):
        birth, *guardians = await members(cluster, 0)
        other = (await members(cluster, 7))[0]
        slow = Listener(cluster, birth, words.STYLE_TWO_PHASE, words.VOTE_VOLATILE)
        await slow.start()
        host = amalgam.AsyncHost(cluster.socket(birth), timeout=100)

        async def work():
            async with host.transaction() as tx:
                await steps_of(cluster, tx).call(add((other, 1, "doubted"), 1))
                await tx.call(birth, slow.name, b"")

        owner = asyncio.create_task(ending(work()))
        await slow.is_asked.wait()
        await asyncio.sleep(0.5)
        faults = [cluster.note("pause", each) for each in guardians[:2]]
        for each in guardians[:2]:
            cluster.machines[each].signal(signal.SIGSTOP)
        slow.may_vote.set()
        await watch(cluster, "beside a birth group without a majority", "StuckInDoubt MajorityLost")
        for each, fault in zip(guardians, faults):
            cluster.machines[each].signal(signal.SIGCONT)
            cluster.end(fault)
        await cluster.settle()
        await watch(cluster, "once the majority is back", rest="StuckInDoubt MajorityLost")
        await owner
        await host.close()

    return watched(seed, 8, script)


@needs_prometheus
def alerts_tell_of_closed_stores(seed):
    """A birth host and a guardian are lost in mid-transaction. A store that it has read restarts, and later that store's host with a guardian."""

    async def script(cluster):
        down, (other, guardian) = (await members(cluster, 0))[:2], (await members(cluster, 7))[:2]
        for alert in ("ServerKeptClosed", "RestartWaits"):
            host = amalgam.AsyncHost(cluster.socket(0), timeout=100)
            with contextlib.suppress(amalgam.Error):
                async with host.transaction() as tx:
                    await steps_of(cluster, tx).run([read((other, 1, "read")), add((other, 1, alert), 1)])
                    outage = await lose_power(cluster, down + [other, guardian] * (alert == "RestartWaits"))
            if alert == "ServerKeptClosed":
                await cluster.strike("kill_service", other, 0.1, 1)
            outage.start([other, guardian])
            await watch(cluster, "after the restart", alert)
            await outage.end()
            await watch(cluster, "once the majority is back", rest=alert)
            await host.close()
            await asyncio.sleep(2)

    return watched(seed, 8, script)


@needs_prometheus
def alerts_tell_of_an_unsettled_host(seed):
    async def script(cluster):
        diary = Diary(cluster, 4, "database", offers=False, coordinator_log=False)
        server, host = asyncio.create_task(diary.run()), amalgam.AsyncHost(cluster.socket(0))
        await asyncio.sleep(1)
        await host.transact(lambda tx: tx.call(4, diary.name, b""))
        await host.close()
        server.cancel()
        death = cluster.note("kill", 4)
        await cluster.machines.pop(4).kill()
        await cluster.order("remove", 4, "--dead", "--yes")
        cluster.end(death)
        cluster.note("remove", 4)
        await watch(cluster, "after the removal", "HostUnsettled")
        await cluster.fleet("settle", 4)
        await watch(cluster, "after the operator's word", rest="HostUnsettled MajorityLost GroupAtRisk")

    return watched(seed, 5, script, fleet_changes=True)


@needs_prometheus
def alerts_tell_of_lost_commits(seed):
    """The last resort goes on from a replica that missed a commit, which is outside the history. Then those that have it return."""

    async def script(cluster):
        ward, *others, behind = await members(cluster, 0)
        cluster.resting = True
        await asyncio.sleep(3)
        outage = await lose_power(cluster, [behind], reboots=False)
        await alone(cluster, ward, add((ward, 1, "given up"), 1))
        await outage.begin([ward, *others], reboots=False)
        outage.start([behind])
        await asyncio.sleep(3)
        await cluster.amalgam("fleet", "--dir", cluster.root / "fleet", "--timeout", 10, "refound", ward, "--accept-data-loss", *harms.off([ward, *others]))
        await harms.readmit(cluster)
        async with supervised(cluster):
            outage.start([ward, *others])
            await watch(cluster, "after the last resort", "CommitsMayBeLost")
            await asyncio.sleep(5)
            for host in (ward, *others):
                await cluster.order("discard", ward, "--on", host, "--accept-data-loss")
            await watch(cluster, "once the copies are discarded", rest="CommitsMayBeLost")
            await outage.end()

    return watched(seed, 8, script, fleet_changes=True)
