"""The command line, and the runs that it asks for."""

import argparse
import os
import shlex
import subprocess
from argparse import Namespace
from dataclasses import dataclass
from pathlib import Path

BARE_WARM_UP_S = 2


class Build:
    def __init__(self, text: str) -> None:
        self.name, command = text.split(":", 1)
        words, self.environment = shlex.split(command), dict(os.environ)
        while "=" in words[0]:
            variable, value = words.pop(0).split("=", 1)
            self.environment[variable] = value
        self.binary = words[0]
        ours = argparse.ArgumentParser(allow_abbrev=False)
        ours.add_argument("--replicas")
        ours.add_argument("--set", action="append", default=[])
        ours.add_argument("--seconds", type=int)
        ours.add_argument("--warm-up", type=int)
        ours.add_argument("--rate-each", type=float)
        self.own, self.bench_options = ours.parse_known_args(words[1:])
        self.init_options = ["--replicas", self.own.replicas] if self.own.replicas else []
        # Earlier releases take no --set, so each host's own settings are written into its config.
        fleet_wide = [it for it in self.own.set if it.startswith("machines_are_never_rolled_back")]
        self.init_options += [f"--set={it}" for it in fleet_wide]
        self.settings = "".join(f"{it}\n" for it in self.own.set if it not in fleet_wide)


@dataclass
class Run:
    name: str
    seed: int
    # None for the bare pattern.
    build: Build | None
    warm_up: int
    seconds: int
    rate_each: float

    @property
    def length(self) -> int:
        return self.warm_up + self.seconds


def build_or_bare(text: str) -> Build | None:
    return None if text == "bare" else Build(text)


def indexes(text: str) -> list[int]:
    ranges = ([int(end) for end in it.split("-")] for it in text.split(",") if it)
    return [index for ends in ranges for index in range(ends[0], ends[-1] + 1)]


def parse(description: str | None) -> Namespace:
    parser = argparse.ArgumentParser(
        "scripts/series", description=description, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("index", type=int, help="this machine's place in the list, from 0")
    add("machines", type=lambda it: it.split(","), help="names or addresses, with commas between")
    add("directory", type=Path, help="for the hosts' logs, on the disk to measure")
    add("builds", type=build_or_bare, nargs="+", metavar="build")
    add("--lab", help="the binary that plays the bare pattern and checks (the last build's)")
    add("--out", type=Path, help="for reports and the output of failed runs (DIRECTORY/out)")
    add("--spool", type=Path, help="for the histories, 150 bytes a transaction (DIRECTORY)")
    add("--keep-histories", action="store_true", help="also those that pass the check")
    add("--rounds", type=int, default=1, help="how often to run every build (1)")
    add("--seconds", type=int, default=20, help="timed seconds of each run (20)")
    add("--warm-up", type=int, default=5, help="seconds before those (5)")
    add("--bare-seconds", type=int, default=8, help="of the bare pattern, or 0 for none (8)")
    add("--hosts-each", type=int, default=4, help="hosts on each machine (4)")
    add("--services", type=int, default=30, help="on each host (30)")
    add("--rate-each", type=float, default=150, help="transactions a second for each host (150)")
    add("--seed", type=int, default=1, help="of the first round; the next takes the next (1)")
    add("--bench", type=shlex.split, default=[], help="for every build: --bench='--retries 3'")
    add("--drain", type=int, default=10, help="seconds after the load at which retries end (10)")
    add("--start-up", type=int, help="for builds before 0.4.0: seconds that hosts get to start")
    add("--players", type=int, help="use only so many: all but the first and the slowest (all)")
    add("--port", type=int, default=9900, help="this one and the next are the series' own (9900)")
    add("--host-port", type=int, default=7400, help="of each machine's first host (7400)")
    add("--after", type=int, metavar="PORT", help="of the series that plays before this one")
    add("--jam", type=float, metavar="SHARE", help="end a run once less than this share commits")
    for name, text in {
        "--leave-out": "machines that run no hosts, such as 3,7-9",
        "--cut": "that you will cut off once in each run",
        "--power-loss": "that will lose power; then run their command again",
        "--wipe": "the same, but they come back with an empty disk",
        "--profile": "that record a profile with perf",
    }.items():
        add(name, type=indexes, default=[], metavar="INDEXES", help=text)
    args = parser.parse_intermixed_args()

    failing = args.cut + args.power_loss + args.wipe
    if 0 in failing or len(set(failing)) < len(failing):
        parser.error("the first machine must not fail, and no machine in two ways")
    usable = len(args.machines) - len(args.leave_out)
    args.players = args.players or usable
    if args.players > usable:
        parser.error(f"there are only {usable} machines to play")
    binaries = [it.binary for it in args.builds if it]
    if not args.lab and not binaries:
        parser.error("name a binary for the bare pattern with --lab")
    args.lab = args.lab or binaries[-1]
    if subprocess.run([args.lab, "help", "bare"], capture_output=True).returncode:
        parser.error(f"{args.lab} is too old for the bare pattern, so name a newer one with --lab")
    args.out, args.spool = args.out or args.directory / "out", args.spool or args.directory
    return args


def plan(args: Namespace) -> list[Run]:
    is_laid_out = None in args.builds
    one_round = args.builds if is_laid_out else [it for one in args.builds for it in (None, one)]
    order = [(args.seed + round, it) for round in range(args.rounds) for it in one_round]
    order += [] if is_laid_out else [(args.seed + args.rounds, None)]

    def run(number: int, seed: int, build: Build | None) -> Run:
        if not build:
            shape = BARE_WARM_UP_S, args.bare_seconds, args.rate_each
            return Run(f"{number}-bare", seed, None, *shape)
        settings = vars(args) | {key: it for key, it in vars(build.own).items() if it is not None}
        shape = settings["warm_up"], settings["seconds"], settings["rate_each"]
        return Run(f"{number}-{build.name}", seed, build, *shape)

    order = [(seed, build) for seed, build in order if build or args.bare_seconds]
    return [run(number, seed, build) for number, (seed, build) in enumerate(order)]
