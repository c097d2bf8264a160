"""Holds a release binary to its promises from the outside, and prints a verdict for each.

    scripts/audit --seed 1                        # builds, and runs every scenario
    python3 dev/audit --history merged.jsonl    # judges what `amalgam merge --history` wrote

It shares no code with Amalgam or `amalgam check`. It wants about 12 idle cores, exits with 1 if a rule was broken, known issues apart, and
keeps the trace and the history. dev/README.md says which rule holds which promise, and the last lines give a
verdict for each number of dev/audit/promises.md. Run it as root, or the scenarios that mount disks and cut links are left out.
"""

import argparse
import fnmatch
import gc
import os
import shutil
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import promises
import replayed
from figures import figures
from record import LANDING, MS, Record, read_lines, write_lines
from refusals import accepted_bad_traces
from rules import judge
from rules.evidence import evidence
from verdicts import Verdicts


class StallMeter(threading.Thread):
    """The longest that this machine kept a sleeper waiting. It excuses nothing, but helps to read a failure."""

    def __init__(self):
        super().__init__(daemon=True)
        self.longest_ms = 0
        self.start()

    def run(self):
        while True:
            before = time.monotonic()
            time.sleep(0.005)
            self.longest_ms = max(self.longest_ms, (time.monotonic() - before) * 1000 - 5)

    def reading(self):
        longest, self.longest_ms = self.longest_ms, 0
        return f"stall {longest:.0f} ms, load {os.getloadavg()[0]:.0f}"


def report(title, broken, notes=()):
    lines = [f"{'FAIL' if broken else 'ok  '} {title}", *notes]
    for rule, violations in broken.items():
        lines += [f"BROKEN {rule}, {len(violations)} times:", *(f"  {violation}" for violation in violations[:3])]
    return "\n       ".join(lines)


def judged(title, record):
    """Its report, its evidence and its broken rules."""
    broken = judge(record)
    if why := record.header.get("gave_up"):
        broken["runs_to_its_end"] = [why]
        for consequence in ("written_cells_have_finals", "enough_happened"):
            broken.pop(consequence, None)
    outcomes = Counter(attempt.get("reason", attempt["outcome"]) for attempt in record.attempts)
    summary = ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common())
    counts = evidence(record)
    title = f"{title}: {len(record.faults)} faults, {counts['reverts']} reverts, {counts['lost locks']} lost locks; {summary}"
    return report(title, broken, figures(record)), counts, broken


def audit(play, binary, scenario, seed, directory, keep):
    directory.mkdir()
    began = time.monotonic()
    try:
        trace, history = play(binary, scenario, seed, directory)
    except Exception:
        broken = {"runs_to_its_end": [traceback.format_exc(-1).strip()]}
        return report(scenario, broken), Counter(), broken
    text, counts, broken = judged(f"{scenario} ({time.monotonic() - began:.0f} s)", Record(trace, history))
    if broken or keep:
        write_lines(directory / "trace", trace)
        write_lines(directory / "history", history)
    else:
        shutil.rmtree(directory)
    return text, counts, broken


def run_scenarios(options, verdicts):
    from live import run as live  # It needs the Python package, which judging a history does not.

    players = dict.fromkeys(live.SCENARIOS, live.play) | dict.fromkeys(replayed.SCENARIOS, replayed.play)
    if unknown := [each for each in options.only if not fnmatch.filter(players, each)]:
        sys.exit(f"There is no {', '.join(unknown)}, only {', '.join(players)}")
    chosen = dict.fromkeys(name for pattern in options.only for name in fnmatch.filter(players, pattern))
    directory = Path(tempfile.mkdtemp(prefix="amalgam-audit-"))
    directory.chmod(0o755)  # Under root, PostgreSQL runs as nobody.
    accepted = list(accepted_bad_traces(options.binary, directory))
    broken = {"bad_traces_are_refused": accepted} if accepted else {}
    print(report("bad traces are refused", broken), flush=True)
    verdicts.add("bad traces", Counter(), broken)
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = {
            each: pool.submit(audit, players[each], options.binary, each, options.seed, directory / each, options.keep)
            for each in chosen
        }
        meter = StallMeter()
        for scenario, run in runs.items():
            text, counts, broken = run.result()
            title, newline, rest = text.partition("\n")
            print(f"{title}; {meter.reading()}{newline}{rest}", flush=True)
            verdicts.add(scenario, counts, broken)
    if verdicts.broken or options.keep:
        print(f"Traces, histories and logs are in {directory}")
    else:
        shutil.rmtree(directory)


def judge_history(options, verdicts):
    gc.disable()  # Millions of objects, and no garbage.
    history = read_lines(options.history)
    record = Record(options.trace and read_lines(options.trace), history, options.landing_ms * MS)
    text, counts, broken = judged(options.history, record)
    print(text)
    verdicts.add("the history", counts, broken)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", default=["*"], metavar="SCENARIO", help="names, or patterns such as 'reverts_*'")
    parser.add_argument("--jobs", type=int, default=2, help="clusters at a time")
    parser.add_argument("--binary", default=Path(__file__).resolve().parents[2] / "target/release/amalgam")
    parser.add_argument("--keep", action="store_true", help="keep the histories that pass too")
    parser.add_argument("--history", help="run nothing, and judge this")
    parser.add_argument("--trace", help="the history's trace, if the audit made it")
    parser.add_argument(
        "--landing-ms", type=int, default=LANDING // MS, help="how far off the times of its faults may be, if noted by hand"
    )
    parser.add_argument("--earlier", metavar="BINARY", help="also check an upgrade from this build")
    parser.add_argument("--later", metavar="BINARY", help="also check a rolling upgrade to this build; see scripts/test-upgrades")
    parser.add_argument("--setting", metavar="'NAME = VALUE'", help="for every daemon of the scenarios in live/")
    options, verdicts = parser.parse_args(), Verdicts()
    if options.earlier:
        os.environ["AUDIT_EARLIER"] = options.earlier
    if options.later:
        os.environ["AUDIT_LATER"] = options.later
    if options.setting:
        os.environ["AUDIT_SETTING"] = options.setting + "\n"
    (judge_history if options.history else run_scenarios)(options, verdicts)
    print("", *verdicts.lines(), sep="\n")
    if not options.history:
        print("", *promises.lines(verdicts), sep="\n")
    if surprises := verdicts.surprises():
        sys.exit(f"Not as expected: {', '.join(surprises)}")


if __name__ == "__main__":
    main()
