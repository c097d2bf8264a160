"""What every machine does in each run."""

import atexit
import json
import os
import shutil
import socket
import subprocess
import time
from argparse import Namespace
from pathlib import Path

import survey
from board import Board
from cast import Cast
from chores import Json, in_background, sleep_until
from meters import Meter, metrics_address, scrape
from options import Build, Run

# The first machine hears at most so many heartbeats a second, and none more often than this.
HEARTBEATS_MAX, HEARTBEAT_S = 2000, 0.01
# After the last retry: its deadline, the hosts' recovery, and the last look at every cell.
ENDING_S = 60
# When another machine has failed, this one gets so long to save its history.
PARTING_S = 40
LOG_BYTES_MAX = 20_000
PROFILE_S = 5

Process = subprocess.Popen[bytes]


def last_events(log: Path) -> str:
    """The history has the aborts, which would crowd out all else."""
    lines = log.read_text(errors="replace").splitlines(keepends=True)
    events = (it for it in lines if "aborted txn=" not in it and "were left out" not in it)
    return "".join(events)[-LOG_BYTES_MAX:]


class Machine:
    def __init__(self, args: Namespace) -> None:
        # The first machine may still be checking an earlier series, which this one has left.
        while Board(args.machines[0], args.port).get(f"left.{args.index}", 0):
            time.sleep(0.5)
        self.args, self.board = args, Board(args.machines[0], args.port)
        self.echo = survey.Echo(args.machines[args.index], args.port + 1)
        name = f"series-{self.board.get('series')}-{args.index}"
        self.directory: Path = args.directory / name
        self.directory.mkdir(parents=True, exist_ok=True)
        # A machine that has lost power comes here again, and must find no markers.
        self.markers = Path("/dev/shm") / name
        shutil.rmtree(self.markers, ignore_errors=True)
        self.markers.mkdir(mode=0o700)

    def play(self, runs: list[Run]) -> None:
        args = self.args
        self.board.put(f"here.{args.index}")
        if self.board.get("survey") and not self.board.get("players", 0):
            others = args.machines[args.index + 1 :] + args.machines[: args.index]
            figures = survey.measure(self.echo, others, self.directory)
            self.board.put(f"surveyed.{args.index}", figures)
        self.cast = Cast(args, self.board.get("players"))
        self.board.get("free")
        if args.index in self.cast.players and args.index in args.cut + args.power_loss + args.wipe:
            in_background(self.beat)
        for run in runs:
            takes_part = args.index in (self.cast.everybody if run.build else self.cast.players)
            if takes_part and not self.board.get(f"{run.name}.over", 0):
                self.result: Json = {"machine": args.index, "times": {}}
                self.bench(run, run.build) if run.build else self.bare(run)
        for directory in self.directory, self.markers:
            shutil.rmtree(directory, ignore_errors=True)
        self.board.put(f"left.{args.index}")

    def beat(self) -> None:
        args, line = self.args, socket.socket(type=socket.SOCK_DGRAM)
        address = socket.gethostbyname(args.machines[0]), args.port
        while True:
            line.sendto(str(args.index).encode(), address)
            time.sleep(max(HEARTBEAT_S, len(args.cut + args.power_loss) / HEARTBEATS_MAX))

    def hosts(self) -> list[str]:
        args = self.args
        return [metrics_address(args, args.index, it) for it in self.cast.hosts_of(args.index)]

    def meter(self, run: Run, start: int) -> Meter:
        return Meter(self.hosts(), self.args.host_port, start + run.warm_up, run.seconds)

    def note(self, phase: str) -> None:
        self.result["times"][phase] = time.time()

    def meet(self, run: Run, phase: str) -> int:
        """Says that this machine has come so far. Returns the time at which all go on."""
        self.board.put(f"{run.name}.{phase}.{self.args.index}")
        return int(self.board.get(f"{run.name}.{phase}"))

    def line_up(self, run: Run) -> int:
        self.note("came")
        place = self.args.index % len(self.cast.players)
        others = self.cast.players[place:] + self.cast.players[:place]
        self.result["round_trip"] = self.echo.greet([self.args.machines[it] for it in others])
        self.note("greeted")
        return self.meet(run, "lined-up")

    def size(self, run: Run) -> list[object]:
        hosts = self.cast.hosts
        size: list[object] = ["--hosts", hosts, "--rate", hosts * run.rate_each, "--seed", run.seed]
        return [*size, "--seconds", run.seconds, "--warm-up", run.warm_up]

    def bare(self, run: Run) -> None:
        args, players, latencies = self.args, self.cast.players, self.directory / "latencies"
        start = self.line_up(run)
        command = [args.lab, "bare", *self.size(run), "--start-at", start, "--latencies", latencies]
        command += ["--machines", ",".join(args.machines[it] for it in players)]
        command += ["--machine", players.index(args.index), "--data", self.directory]
        meter = self.meter(run, start)
        if self.watch(run, self.start(run, "load", command), start):
            self.result["latencies"] = json.loads(latencies.read_text())
        self.board.put(f"{run.name}.result.{args.index}", self.result | meter.result)

    def bench(self, run: Run, build: Build) -> None:
        args, cast, cluster = self.args, self.cast, self.directory / run.name
        start = self.prepare(run, cluster)
        command = [build.binary, "bench", *self.size(run), "--services", args.services]
        command += ["--cluster", cluster, *args.bench, *build.bench_options]
        recorded, hosts, owners = cast.recorders.get(args.index), None, None
        self.note("started")
        if recorded != [args.index] and args.index in cast.players:
            share = cast.share(args.index)
            hosts = self.start(run, "hosts", [*command, "--hosts-only", "--share", share])
            self.wait_until_open(hosts)
        if recorded:
            command += ["--json", "--history", cluster / "history"]
            command += ["--share", cast.share(*recorded)]
            command += [] if recorded == [args.index] else ["--owners-only"]
            owners, start = self.start_owners(run, command, start)
        else:
            start = self.board.get(f"{run.name}.ready")
        meter = self.meter(run, start)
        if args.jam:
            in_background(self.stop_if_jammed, run, meter, owners)
        if args.index in args.profile:
            in_background(self.profile, run, start)
        if owners:
            self.record(run, owners, start, cluster / "history")
        else:
            self.board.get(f"{run.name}.recorded")
        logs = sorted(cluster.glob("*/daemon.out"))
        self.result["logs"] = [last_events(it) for it in logs]
        self.board.put(f"{run.name}.result.{args.index}", self.result | meter.result)
        if hosts:
            self.board.get(f"{run.name}.over")
            hosts.kill()
        shutil.rmtree(cluster, ignore_errors=True)

    def prepare(self, run: Run, cluster: Path) -> int:
        """Returns the start time, if that is set before the hosts are ready."""
        if cluster.exists():
            self.result["came_back"] = True
            for log in cluster.glob("*/log") if self.args.index in self.args.wipe else []:
                shutil.rmtree(log)
                log.mkdir(mode=0o700)
            return 0
        files = self.board.get_bytes(f"{run.name}.files.{self.args.index}")
        cluster.mkdir()
        subprocess.run(["tar", "-xzC", cluster], input=files, check=True)
        for path in [self.directory, cluster, *cluster.rglob("*")]:
            os.fsync(descriptor := os.open(path, os.O_RDONLY))
            os.close(descriptor)
        return self.line_up(run)

    def wait_until_open(self, hosts: Process) -> None:
        deadline = time.time() + ENDING_S
        for host in self.hosts():
            while not (now := scrape(host)).get("open") or now["servers"] < self.args.services:
                if time.time() > deadline or hosts.poll() is not None:
                    return
                time.sleep(0.1)
        self.note("open")

    def start_owners(self, run: Run, command: list[object], start: int) -> tuple[Process, int]:
        if self.args.start_up:
            owners = self.start(run, "load", [*command, "--start-at", start])
            return owners, self.meet(run, "ready")
        command = [*command, "--start-on-cue", "--give-up-at", run.length + self.args.drain]
        owners = self.start(run, "load", command)
        failure = in_background(self.board.get, f"{run.name}.failure")
        while not self.output("load").read_text() and owners.poll() is None:
            if not failure.is_alive():
                owners.kill()
            time.sleep(0.05)
        if owners.poll() is not None:
            self.report_failure(run, "did not start")
        self.note("ready")
        start = self.meet(run, "ready")
        if owners.stdin and owners.poll() is None:
            os.write(owners.stdin.fileno(), b"%d\n" % start)
        return owners, start

    def stop_if_jammed(self, run: Run, meter: Meter, owners: Process | None) -> None:
        if self.board.get(f"{run.name}.jammed"):
            meter.stop()
            if owners and owners.stdin and owners.poll() is None:
                os.write(owners.stdin.fileno(), b"stop\n")

    def record(self, run: Run, owners: Process, start: int, history: Path) -> None:
        if self.watch(run, owners, start):
            own = json.loads(self.output("load").read_text().removeprefix("ready"))
            kept = "transactions", "commits", "latency", "tries", "aborts", "driver"
            self.result["own"] = {name: own[name] for name in kept}
        if history.exists():
            packed = subprocess.check_output(["zstd", "-qc", history])
            self.board.put(f"{run.name}.history.{self.args.index}", packed)
        self.note("handed_in")

    def profile(self, run: Run, start: int) -> None:
        data = self.args.out / f"{run.name}.perf"
        sleep_until(start + run.length - PROFILE_S)
        record = ["perf", "record", "-qaN", "-F499", "-o", data, "sleep", str(PROFILE_S)]
        subprocess.run(record, check=False)

    def start(self, run: Run, name: str, command: list[object]) -> Process:
        environment = run.build.environment if run.build else dict(os.environ)
        with self.output(name).open("w") as output, self.log(run, name).open("a") as log:
            process = subprocess.Popen(
                [str(it) for it in command],
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=log,
                env=environment | {"RUNTIME_DIRECTORY": str(self.markers)},
            )
        atexit.register(process.kill)
        return process

    def output(self, name: str) -> Path:
        return self.directory / f"{name}.json"

    def log(self, run: Run, name: str) -> Path:
        return Path(self.args.out, f"{run.name}.{name}.log")

    def watch(self, run: Run, process: Process, start: int) -> bool:
        """Waits for its end, or until a little after another machine's has failed."""
        deadline = start + run.length + self.args.drain + ENDING_S

        def heed_others() -> None:
            nonlocal deadline
            self.board.get(f"{run.name}.failure")
            deadline = min(deadline, time.time() + PARTING_S)

        in_background(heed_others)
        while time.time() < deadline and process.poll() is None:
            time.sleep(0.1)
        self.note("ended")
        if (code := process.poll()) != 0:
            process.kill()
            self.report_failure(run, "failed" if code else "did not end")
        return code == 0

    def report_failure(self, run: Run, what: str) -> None:
        last_words = " ".join(self.log(run, "load").read_text().splitlines()[-4:])[-500:]
        self.result["error"] = f"machine {self.args.index} {what}: {last_words}"
        self.board.put(f"{run.name}.failure", self.result["error"])
