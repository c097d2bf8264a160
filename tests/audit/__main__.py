"""Holds a release binary to its promises from the outside, through `amalgam replay` alone.

    cargo build --release && python3 tests/audit --seed 1

It shares no code with Amalgam or `amalgam check`. It wants about 12 idle cores, exits with 1 if a promise was broken,
and then keeps the trace and the history. docs/guarantees.md says which rule holds which promise.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from figures import figures
from record import Record, read_lines, write_lines
from refusals import accepted_bad_traces
from rules import judge
from scenarios import SCENARIOS
from traffic import Trace

REPLAY_SECONDS_MAX = 150


class StallMeter(threading.Thread):
    """The longest that this machine kept a sleeper waiting. It excuses nothing, but helps to read a failure."""

    def __init__(self):
        super().__init__(daemon=True)
        self.longest_ms, self.stop = 0, threading.Event()
        self.start()

    def run(self):
        before = time.monotonic()
        while not self.stop.wait(0.005):
            now = time.monotonic()
            self.longest_ms, before = max(self.longest_ms, (now - before) * 1000 - 5), now


def replay(binary, lines, stem):
    """The history, and the error if the run had one."""
    trace, history = stem.with_suffix(".trace"), stem.with_suffix(".history")
    write_lines(trace, lines)
    command = [binary, "replay", trace, "--history", history] + ["--note-groups"] * (lines[0]["hosts"] > 4)
    meter = StallMeter()
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=REPLAY_SECONDS_MAX)
        error = done.returncode and f"exit code {done.returncode}: {done.stderr.strip()[-1000:]}"
    except subprocess.TimeoutExpired:
        error = f"still running after {REPLAY_SECONDS_MAX} s"
    meter.stop.set()
    return history, error, meter.longest_ms


def audit(binary, scenario, seed, directory):
    """Runs one scenario. Returns its report and whether it passed."""
    stem = directory / scenario

    def groups(hosts):
        return read_lines(replay(binary, Trace("groups", hosts, 0).lines(), stem)[0])[0]["replica_groups"]

    trace = SCENARIOS[scenario](f"{scenario} {seed}", groups).lines()
    history, error, stall_ms = replay(binary, trace, stem)
    if error:
        return f"FAIL {scenario}: replay: {error}", False
    record = Record(trace, read_lines(history))
    broken = judge(record)
    outcomes = Counter(attempt.get("reason", attempt["outcome"]) for attempt in record.attempts)
    summary = ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common())
    lines = [f"{'FAIL' if broken else 'ok  '} {scenario}: {len(record.faults)} faults; {summary}; stall {stall_ms:.0f} ms"]
    lines += figures(record)
    for rule, violations in broken.items():
        lines += [f"BROKEN {rule}, {len(violations)} times:", *(f"  {violation}" for violation in violations[:3])]
    if not broken:
        history.unlink()
        stem.with_suffix(".trace").unlink()
    return "\n       ".join(lines), not broken


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), metavar="SCENARIO")
    parser.add_argument("--jobs", type=int, default=2, help="clusters at a time")
    parser.add_argument("--binary", default=Path(__file__).resolve().parents[2] / "target/release/amalgam")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="amalgam-audit-"))

    accepted = list(accepted_bad_traces(options.binary, directory))
    print(f"{'FAIL' if accepted else 'ok  '} bad traces are refused", *accepted, sep="\n       ", flush=True)
    failed = ["bad traces"] * bool(accepted)
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = {each: pool.submit(audit, options.binary, each, options.seed, directory) for each in options.only}
        for scenario, run in runs.items():
            report, passed = run.result()
            print(report, flush=True)
            failed += [] if passed else [scenario]
    if failed:
        sys.exit(f"Seed {options.seed} failed in {', '.join(failed)}. Traces and histories are in {directory}")
    shutil.rmtree(directory)
    print(f"Seed {options.seed}: every promise was kept.")


if __name__ == "__main__":
    main()
