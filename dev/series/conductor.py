"""What the first machine does besides: it makes the clusters, sets the times and judges."""

import fcntl
import json
import math
import os
import shlex
import shutil
import socket
import subprocess
import time
from argparse import Namespace
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import pairwise
from typing import Any

from board import BoardServer, wait_for_other_series
from cast import Cast, choose_players
from chores import CHORE_S, Json, in_background, say, sleep_until
from jams import wait_for_jam
from machine import ENDING_S
from meters import metrics_address
from options import Build, Run
from table import Row, tabulate

# From the word to begin, for it to reach every machine. The bare pattern starts up in that time.
CUE_S, BARE_CUE_S, CUE_S_EACH = 0.3, 3.5, 0.001
# After the load, the machines are left alone for so long before the next series starts its hosts.
CALM_S = 1
# A machine's processes do not all stop at the moment of its last heartbeat.
OUTAGE_MARGIN_S = 0.1
# A shorter silence is a stall, which no fault excuses.
OUTAGE_MIN_S = 0.3


class Conductor:
    def __init__(self, args: Namespace) -> None:
        self.args, self.board = args, BoardServer(args.port, args.spool / f"board-{args.port}")
        self.heartbeats: dict[int, list[float]] = defaultdict(list)
        self.rows: list[Row] = []
        self.board.put("series", time.time_ns())
        in_background(self.board.serve_forever)
        in_background(self.listen)

    def listen(self) -> None:
        line = socket.socket(type=socket.SOCK_DGRAM)
        line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        line.bind(("", self.args.port))
        while True:
            self.heartbeats[int(line.recv(16))].append(time.time())

    def gather(self, key: str, machines: list[int], deadline: float) -> dict[int, Any]:
        """What has come by then."""
        values = {it: self.board.get(f"{key}.{it}", deadline - time.time()) for it in machines}
        if missing := [machine for machine, it in values.items() if it is None]:
            say(f"no word from machines {missing}: {key}")
        return {machine: it for machine, it in values.items() if it is not None}

    def conduct(self, runs: list[Run]) -> bool:
        wait_for_other_series(self.args.after, "begun")
        self.cast = Cast(self.args, self.choose())
        self.board.put("players", self.cast.players)
        maker, judge = ThreadPoolExecutor(1), ThreadPoolExecutor(1)
        clusters = [
            maker.submit(self.make_cluster, it, it.build) if it.build else None for it in runs
        ]
        checks: list[Future[None]] = []
        try:
            wait_for_other_series(self.args.after, "loaded")
            self.board.put("free")
            for run, cluster in zip(runs, clusters, strict=True):
                # A machine that takes part in the runs does nothing else meanwhile.
                for chore in [*clusters, *checks] if 0 in self.cast.everybody else [cluster]:
                    if chore:
                        chore.result()
                self.rows.append(row := self.perform(run, is_last=run is runs[-1]))
                say(f"{run.name}: {row.first_look()}")
                checks.append(judge.submit(self.judge, row))
            self.gather("left", self.cast.everybody, time.time() + CHORE_S)
            say("only the checks are left, which need no other machine")
        finally:
            for key in "begun", "loaded", "over":
                self.board.put(key)
            for check in checks:
                check.result()
            print(tabulate(self.rows))
            shutil.rmtree(self.board.directory)
        return not any(row.problems() for row in self.rows)

    def choose(self) -> list[int]:
        """A survey is kept in the spool, for later series on the same machines."""
        args, kept = self.args, self.args.spool / "survey.json"
        usable = [it for it in range(len(args.machines)) if it not in args.leave_out]
        known: Json = json.loads(kept.read_text()) if kept.exists() else {}
        if needs_survey := args.players < len(usable) and not known:
            self.gather("here", usable, time.time() + CHORE_S)
        self.board.put("survey", needs_survey)
        if needs_survey:
            surveyed = self.gather("surveyed", usable, time.time() + CHORE_S / 4)
            known = {args.machines[at]: it for at, it in surveyed.items()}
            kept.write_text(json.dumps(known))
        survey = {at: known[it] for at, it in enumerate(args.machines) if it in known}
        players = choose_players(args, survey)
        (args.out / "players.json").write_text(json.dumps({"players": players, "survey": survey}))
        say(f"left out: {[it for it in range(len(args.machines)) if it not in players]}")
        return players

    def meet(self, run: Run, phase: str, machines: list[int], patience: float) -> None:
        if len(self.gather(f"{run.name}.{phase}", machines, time.time() + patience)) < len(
            machines
        ):
            raise TimeoutError(f"some machines are not {phase}")

    def cue(self, seconds: float) -> int:
        return math.ceil(time.time() + seconds + CUE_S_EACH * len(self.cast.everybody))

    def perform(self, run: Run, is_last: bool) -> Row:
        args, board = self.args, self.board
        everybody = self.cast.everybody if run.build else self.cast.players
        recorders = list(self.cast.recorders) if run.build else everybody
        # The machines may still be busy with another series.
        self.meet(run, "lined-up", everybody, CHORE_S if self.rows else 3600)
        if args.start_up or not run.build:
            wait_for_other_series(args.after, "over")
        start = self.cue((args.start_up or 0) if run.build else BARE_CUE_S)
        board.put(f"{run.name}.lined-up", start)
        if run.build:
            self.meet(run, "ready", recorders, 2 * CHORE_S)
            wait_for_other_series(args.after, "over")
            start = start if args.start_up else self.cue(CUE_S)
            board.put(f"{run.name}.ready", start)
        say(f"{run.name} begins at {start}")
        board.put("begun")
        notes: list[str] = []
        in_background(self.follow_load, run, start, is_last, notes)
        deadline = start + run.length + args.drain + ENDING_S + CHORE_S / 4
        self.gather(f"{run.name}.result", recorders, deadline)
        board.put(f"{run.name}.recorded")
        results = self.gather(f"{run.name}.result", everybody, time.time() + CHORE_S / 8)
        board.put(f"{run.name}.failure", "" if len(results) == len(everybody) else "results lack")
        board.put(f"{run.name}.over")
        if is_last:
            board.put("over")
        row = Row(run, self.cast, start, list(results.values()), board.get(f"{run.name}.failure"))
        row.notes += notes
        row.outages = self.outages(start, run.length) if run.build else []
        return row

    def follow_load(self, run: Run, start: int, is_last: bool, notes: list[str]) -> None:
        end: float = start + run.length
        if run.build and self.args.jam:
            hosts = [self.metrics_of(it) for it in range(self.cast.hosts)]
            if wait_for_jam(run, start, hosts, self.args.jam):
                self.board.put(f"{run.name}.jammed")
                end = time.time()
                notes.append(f"it jammed, and was ended {end - start:.0f} s after its start")
                say(f"{run.name}: {notes[-1]}")
        sleep_until(end + CALM_S)
        if is_last:
            self.board.put("loaded")

    def metrics_of(self, host: int) -> str:
        return metrics_address(self.args, self.cast.players[host // self.args.hosts_each], host)

    def make_cluster(self, run: Run, build: Build) -> None:
        args, cast, cluster = self.args, self.cast, self.board.directory / "cluster"
        init = [build.binary, "init", "--dir", str(cluster), "--hosts", str(cast.hosts)]
        init += ["--machines", ",".join(args.machines[it] for it in cast.players)]
        init += ["--port", str(args.host_port), *build.init_options]
        made = subprocess.run(init, capture_output=True, text=True, env=build.environment)
        if made.returncode:
            raise RuntimeError(f"init failed: {made.stderr[-500:]}")
        for host in range(cast.hosts):
            config = cluster / f"host-{host}/amalgam.toml"
            text = config.read_text().replace("[settings]\n", f"[settings]\n{build.settings}")
            config.write_text(f'metrics = "{self.metrics_of(host)}"\n{text}')

        def pack(machine: int) -> None:
            names = ["cluster.toml", "authority.pem"]
            names += [f"host-{it}" for it in cast.hosts_of(machine)]
            files = subprocess.check_output(["tar", "-czC", cluster, *names])
            self.board.put(f"{run.name}.files.{machine}", files)

        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(pack, cast.everybody))
        shutil.rmtree(cluster)

    def outages(self, start: int, seconds: int) -> list[str]:
        """The longest silence under load of each machine that was to fail, as a fault."""
        faults = []
        for kind in "cut", "power_loss", "wipe":
            for machine in set(getattr(self.args, kind)) & set(self.cast.players):
                times = [it - start for it in [*self.heartbeats[machine], time.time()]]
                silences = ((to - it, it) for it, to in pairwise(times) if 0 < it < seconds)
                length, at = max(silences, default=(0, 0))
                if length > OUTAGE_MIN_S:
                    at, length = max(0, at - OUTAGE_MARGIN_S), length + OUTAGE_MARGIN_S
                    faults.append(f"{kind}@{at:.3f}s+{length:.3f}s:{self.cast.share(machine)}")
        return faults

    def judge(self, row: Row) -> None:
        out = self.args.out
        kept = {"start": row.start, "faults": row.outages, "machines": row.results}
        packer = ["zstd", "-qfo", out / f"{row.run.name}.machines.json.zst"]
        subprocess.run(packer, input=json.dumps(kept).encode(), check=True)
        if row.run.build:
            # A check may take most of the memory, and an earlier series may still be at one.
            with (self.args.spool / "checking").open("w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                self.check(row)
        cells = [f"{title} {it}" for title, it in row.cells(self.rows).items() if it]
        say("; ".join(cells + row.problems()))
        (out / "table.txt").write_text(tabulate(self.rows) + "\n")
        (out / f"{row.run.name}.txt").write_text(row.details())

    def check(self, row: Row) -> None:
        name, out = row.run.name, self.args.out
        handed_in = [self.board.wait_for(f"{name}.history.{it}", 0) for it in self.cast.recorders]
        histories, is_clean = [it for it in handed_in if it], False
        if len(histories) < len(handed_in):
            row.error += f" {len(handed_in) - len(histories)} histories are missing"
        else:
            merge = ["nice", self.args.lab, "merge", "--json", "--report", f"{out}/{name}.html"]
            merge += [f"--fault={it}" for it in row.outages]
            # All histories together may be larger than the disk, so they are unpacked into pipes.
            pipes = " ".join(f"<(zstd -qdc {shlex.quote(str(it))})" for it in histories)
            command = ["bash", "-c", f"{shlex.join(merge)} {pipes}"]
            merged = subprocess.run(command, capture_output=True, text=True)
            is_clean = not merged.returncode
            if merged.stdout:
                row.report = json.loads(merged.stdout)
                (out / f"{name}.json").write_text(merged.stdout)
            else:
                row.error = f"the check failed with {merged.returncode}: {merged.stderr[-300:]}"
        if not is_clean or self.args.keep_histories:
            row.notes.append(f"its histories are in {self.args.spool}")
            for it in histories:
                it.replace(self.args.spool / f"{it.name}.zst")
        for it in histories:
            it.unlink(missing_ok=True)
