"""Turns what resident owners printed into attempts of the history.

An owner that is reverted in mid-transaction goes on twice, so a transaction can have two *runs*.
One of them stands for it. The other is judged as a further try that aborted.
"""

import contextlib
import json
import os
import re
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

from record import SECOND, cell, committed, name, runs_agree

from .snapshots import Revertible

Line = dict[str, Any]
OWNERS = "owners"
SLOW_FORCES = "force_pace_us = 60000\n"


class Inhabited(Revertible):
    """A slow host has no residents, since they would keep the hot keys locked."""

    def __init__(self, cluster: Any, host: int) -> None:
        super().__init__(cluster, host)
        self.output = self.directory / f"{OWNERS}.txt"
        self.output.touch()
        if host in cluster.header.get("slow_hosts", ()):
            with open(self.directory / "amalgam.toml", "a") as file:
                file.write(SLOW_FORCES)
        else:
            self.parts.append(OWNERS)

    def command(self, part: str | int) -> Any:
        if part != OWNERS:
            return super().command(part)
        path = f"{Path(__file__).parents[1]}:{os.getenv('PYTHONPATH', '')}"
        words = [self.cluster.root, self.host, self.socket, json.dumps(self.cluster.services)]
        return self.preloaded([f"PYTHONPATH={path}", sys.executable, "-m", "live.resident", *words])

    def note_end_of_life(self) -> None:
        with open(self.output, "a") as file:
            file.write(f"\nended {self.cluster.now()}\n")

    async def kill(self, parts: list[str | int] | None = None) -> None:
        await super().kill(parts)
        if not parts:
            self.note_end_of_life()


def read_runs(output: str, epoch_us: int, now: int) -> list[tuple[Line, list[Line]]]:
    """Each transaction's plan, and the last that each of its runs said."""
    plans, runs = {}, defaultdict[int, dict[int, Line]](dict)
    pieces = re.split(r"\nended (\d+)\n", output)
    for life, (text, end) in enumerate(zip(pieces[::2], [*pieces[1::2], now], strict=True)):
        for line in (line for line in text.splitlines() if line.startswith("attempt ")):
            with contextlib.suppress(ValueError):  # Its process was killed in mid-line.
                plan, run = json.loads(line.removeprefix("attempt "))
                for timed in (run, *run["ops"]):
                    timed.update({k: v - epoch_us for k, v in timed.items() if k.endswith("_us")})
                run.setdefault("end_us", int(end))
                plans[run["id"]], runs[run["id"]][life] = plan, run
    return [(plans[each], list(lives.values())) for each, lives in runs.items()]


def replaced(run: Line) -> set[tuple[Any, str]]:
    adds = (op for op in run["ops"] if op["op"] == "add" and "saw" in op)
    return {(cell(op), op["saw"]["writer"]) for op in adds}


def settle(runs: list[Line], is_seen: bool, taken: set[tuple[Any, str]], now: int) -> list[Line]:
    """Nobody asks for an outcome that no run heard, since the runs share one id.

    It counts as committed if anybody saw its writes, and the rules then want to find them all.
    """

    def claim(run: Line) -> tuple[bool, bool, bool]:
        return committed(run), run["outcome"] == "unknown", taken.isdisjoint(replaced(run))

    chosen = max(runs, key=claim)
    if chosen["outcome"] == "unknown":
        chosen.update(resolved="committed" if is_seen else "aborted", resolved_us=now)
    others = [run for run in runs if run is not chosen]
    if committed(chosen):  # An earlier run may be the one whose request took effect.
        chosen["commit_us"] = min(run["commit_us"] for run in runs if "commit_us" in run)
    for number, run in enumerate(others, 1):
        run.update({"try": number, "outcome": "aborted", "reason": run.get("reason", "failure")})
    return [run | {"resident": True, "due_us": run["begin_us"]} for run in (chosen, *others)]


def add_to_history(cluster: Any, player: Any) -> None:
    epoch_us, outputs = int(cluster.epoch * SECOND), (m.output for m in cluster.every_machine)
    found = [
        each for path in outputs for each in read_runs(path.read_text(), epoch_us, cluster.now())
    ]
    attempts = [line for line in player.history if "try" in line]
    attempts += [run for _, runs in found for run in runs]
    seen = {op["saw"]["writer"] for each in attempts for op in each["ops"] if "saw" in op}
    seen |= {line["saw"]["writer"] for line in player.history if "final" in line}
    taken = {version for each in attempts if committed(each) for version in replaced(each)}
    for plan, runs in found:
        first = runs[0]
        if len(runs) > 1:
            cluster.expect(f"whether the runs of {name(first)} agree", True, runs_agree(runs))
        player.plans.append(
            plan | {"id": first["id"], "at_us": first["begin_us"], "from": first["from"]}
        )
        player.history += settle(runs, name(first) in seen, taken, cluster.now())
