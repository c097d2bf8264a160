"""Real processes on this machine, what can be done to them, and the history's lines about that."""

import asyncio
import contextlib
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections import defaultdict
from pathlib import Path

from record import SECOND, cell, committed, every_step, name, roster, word

from . import isolation, named
from .postgres import Postgres

DAEMON = "daemon"


class Machine:
    """A host's daemon, and its services under their indexes."""

    def __init__(self, cluster, host):
        self.cluster, self.host, self.processes, self.postgres = cluster, host, {}, None
        self.directory = cluster.root / f"{host}-{len(cluster.every_machine)}"
        self.socket, self.parts = str(self.directory / "socket"), [DAEMON, *range(len(cluster.services))]
        shutil.move(cluster.root / f"fleet/host-{host}", self.directory)
        config = tomllib.loads((self.directory / "amalgam.toml").read_text())
        if not config["settings"] and "access" not in config:  # `add` and `replace` carry them over.
            with open(self.directory / "amalgam.toml", "a") as file:
                file.write(cluster.header.get("settings", ""))
        cluster.every_machine.append(self)
        self.memory = isolation.Memory(cluster.root, self.directory.name, len(cluster.every_machine))

    def command(self, part):
        cluster = self.cluster
        if part == DAEMON:
            clock = isolation.wrong_clock(cluster.root, cluster.random) if cluster.header.get("wrong_clocks") else []
            return self.memory.around(*clock, cluster.binary, "daemon", self.directory / "amalgam.toml")
        if (service := cluster.services[part]).get("sql"):
            return [cluster.sql_cells, self.socket, service["name"], self.postgres.service_address, self.host]
        script = Path(__file__).with_name("service.py")
        program = [cluster.tower_cells] if service.get("tower") else [sys.executable, script]
        return [*program, cluster.root, self.host, part, self.socket, json.dumps(cluster.services)]

    def start(self):
        for part in set(self.parts) - self.processes.keys():
            with open(self.directory / f"{part}.txt", "a") as log:
                self.processes[part] = subprocess.Popen([*map(str, self.command(part))], stdout=log, stderr=log)

    def signal(self, number):
        for process in self.processes.values():
            process.send_signal(number)

    def expect_alive(self):
        for part, process in self.processes.items() if not self.cluster.is_supervised else ():
            self.cluster.expect(f"the exit code of {part} in {self.directory.name}", None, process.poll())

    async def kill(self, parts=None):
        self.expect_alive()
        doomed = [self.processes.pop(part) for part in parts or list(self.processes)]
        for process in doomed:
            process.kill()
        for process in doomed:
            await asyncio.to_thread(process.wait)

    async def exit_code(self, within):
        """Of a daemon that should stop by itself."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            await asyncio.to_thread(self.processes[DAEMON].wait, within)
            return self.processes.pop(DAEMON).returncode
        return None


class Cluster:
    def __init__(self, binary, root, trace):
        self.binary, self.root, self.trace, self.header = Path(binary), root, trace, trace.header
        self.services, self.random = trace.header["services"], random.Random(trace.header["name"])
        self.machines, self.every_machine, self.old_copies, self.history = {}, [], {}, []
        self.busy, self.epoch, self.backups = defaultdict(asyncio.Lock), time.monotonic(), {}
        self.tower_cells, self.sql_cells = (self.binary.with_name(f"audit-{kind}-cells") for kind in ("tower", "sql"))
        self.rust_owners, self.new_machine = None, Machine
        self.is_supervised = False  # Then a process may stop by itself.
        self.shut_out = set()  # By `reopen` or `refound`, and not readmitted since.
        self.resting = False  # Then what falls due is left out.

    def now(self):
        return int((time.monotonic() - self.epoch) * SECOND)

    def socket(self, host):
        """Owners stay on an old copy for as long as it runs."""
        machines = [each[host] for each in (self.machines, self.old_copies) if host in each]
        return random.choice(machines).socket if machines else str(self.root / "nowhere")

    def expect(self, what, wanted, got):
        self.history.append({"expect": what, "at_us": self.now(), "wanted": wanted, "got": got})

    def note(self, kind, host, **fields):
        self.history.append({"fault": kind, "at_us": self.now(), "hosts": [host], **fields})
        return self.history[-1]

    def end(self, fault):
        fault["for_us"] = self.now() - fault["at_us"]

    async def amalgam(self, *words):
        command = [self.binary, *map(str, words)]
        done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
        for hosts in re.findall(r"^shutting out hosts (.*)", done.stderr, re.M):
            self.shut_out.update(map(int, hosts.split(", ")))
        return done

    async def order(self, *words):
        """One run of `amalgam fleet`, which may fail."""
        since, done = self.now(), await self.amalgam("fleet", "--dir", self.root / "fleet", "--timeout", 10, "--json", *words)
        times = {"since_us": since, "at_us": self.now()}
        self.history.append({"command": words, **times, "code": done.returncode, "said": done.stderr})
        if done.returncode == 0:
            self.history.append(roster(json.loads(done.stdout), self.now()))
        return done

    async def fleet(self, *words):
        """A command that a fault has got in the way of can be run again."""
        for _ in range(5):
            if (done := await self.order(*words)).returncode == 0:
                return json.loads(done.stdout)
            await asyncio.sleep(1)
        raise RuntimeError(f"fleet {words} failed five times: {done.stderr[-600:]}")

    async def show(self):
        return json.loads((await self.amalgam("fleet", "--dir", self.root / "fleet", "--json", "show")).stdout)

    async def settle(self):
        """After this, no disk is bad."""
        return await self.fleet("show", "--wait")

    async def await_services(self, standbys=0):
        count = len(self.services) + self.header.get("proxies", 0)
        while sum(max(0, count - len(host["services"])) for host in (await self.settle())["hosts"]) > standbys:
            await asyncio.sleep(0.1)

    async def found(self):
        founders = self.header.get("founders", self.header["hosts"])
        replicas = self.header.get("replicas", min(4, founders))
        init = "init" if replicas in (4, 6) or self.header.get("is_of_an_earlier_build") else "init-old-size"
        await self.amalgam(init, "--dir", self.root / "fleet", "--hosts", founders, "--replicas", replicas, *word(self.header))
        if any(service.get("tower") for service in self.services):
            self.rust_owners = subprocess.Popen([self.tower_cells, self.root, json.dumps(self.services)])
        await asyncio.gather(*map(self.boot, range(founders)))
        self.founders = (await self.settle())["hosts"]
        self.ip = self.founders[0]["address"].split(":")[0]
        await self.await_services()
        await named.name_all(self)
        self.epoch, self.epoch_by_calendar = time.monotonic(), time.time()
        self.history[:] = [self.history[-1] | {"at_us": 0}]  # The groups as they begin.

    async def boot(self, host):
        machine = self.machines[host] = self.new_machine(self, host)
        if any(service.get("sql") for service in self.services):
            steps = (step for plan in self.trace.events for step in every_step(plan["steps"]))
            machine.postgres = Postgres(machine.directory / "postgres")
            keys = {step["key"] for step in steps if step.get("host") == host and not step.get("inserts")}
            await machine.postgres.create({f"roll{host}", *keys})
        machine.start()

    async def strike(self, kind, host, lasting, service=None):
        """The faults of a trace that need no rigged daemon, and `kill_postgres`. `lasting` is seconds, or what to wait for."""
        async with self.busy[host]:
            if not (machine := self.machines.get(host)):
                return
            is_postgres, log = kind == "kill_postgres", machine.directory / "log"
            fields = {"service": service} if kind in ("kill_service", "kill_postgres") else {}
            fault = self.note("kill_service" if is_postgres else kind, host, **fields)
            if kills_postgres := machine.postgres and kind in ("kill_postgres", "kill"):
                machine.postgres.kill()
            if kind == "pause":
                machine.signal(signal.SIGSTOP)
            elif not is_postgres:
                await machine.kill({"kill_manager": [DAEMON], "kill_service": [service]}.get(kind))
            if kind in ("wipe", "rollback"):
                shutil.rmtree(log)
                log.mkdir(0o700) if kind == "wipe" else self.backups.pop(host).rename(log)
            await (lasting() if callable(lasting) else asyncio.sleep(lasting))
            machine.signal(signal.SIGCONT)
            machine.start()
            if kills_postgres:
                await machine.postgres.start()
            self.end(fault)

    async def back_up(self, host):
        async with self.busy[host]:
            machine, fault = self.machines[host], self.note("pause", host)
            machine.signal(signal.SIGSTOP)
            await asyncio.sleep(0.03)
            copy = machine.directory / f"backup-{self.now()}"
            self.backups[host] = await asyncio.to_thread(shutil.copytree, machine.directory / "log", copy)
            machine.signal(signal.SIGCONT)
            self.end(fault)

    async def inspect(self):
        for host, machine in self.machines.items():
            machine.expect_alive()
            if machine.postgres:
                left = await machine.postgres.sql("SELECT gid FROM pg_prepared_xacts; SELECT 'nothing else'")
                self.expect(f"what is left prepared on host {host}", "nothing else\n", left)

    def shown_to_handlers(self, attempts):
        """The history's lines about that. Of a commit, the owner's record says the same."""
        doomed = {name(attempt) for attempt in attempts if "try" in attempt and not committed(attempt)}
        for path in (path for machine in self.every_machine for path in machine.directory.glob("[0-9].txt")):
            for text in re.findall(r"^shown (.*)", path.read_text(errors="replace"), re.M):
                with contextlib.suppress(ValueError):  # Its process was killed in mid-line.
                    if (line := json.loads(text))["shown_to"] in doomed and line["sights"]:
                        cells = [cell(step) for step in every_step([line["step"]]) if "key" in step]
                        asked = {"confirmed_us": int((line["confirmed"] - self.epoch_by_calendar) * SECOND)} if "confirmed" in line else {}
                        yield {"shown_to": line["shown_to"], "sights": [*zip(cells, line["sights"])], **asked}

    async def close(self):
        if self.rust_owners:
            self.rust_owners.kill()
            self.rust_owners.wait()
        for machine in self.every_machine:
            await machine.kill()
            if machine.postgres:
                machine.postgres.kill()
