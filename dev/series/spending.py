"""Where the machines' time went in one run, and what the slowest of them had in common."""

import math
from collections import Counter, defaultdict

from chores import Json
from meters import CPU_COLUMNS
from options import Run

BUSY = ["user", "nice", "system", "irq", "soft_irq"]
SLOWEST_SHOWN = 5
# A program that takes less of one core than this is left out.
SHARE_MIN = 0.005


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(len(values) * share) - 1]


def align(lines: list[list[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def stolen_percent(result: Json) -> float:
    used: dict[str, float] = defaultdict(float, result["used"])
    return 100 * used["stolen"] / sum(used[it] for it in CPU_COLUMNS)


def figures(start: int, result: Json, roles: list[str]) -> dict[str, float]:
    used: dict[str, float] = defaultdict(float, result["used"])
    length = len(result["seconds"])
    latency = result.get("own", {}).get("latency", {})
    each = {
        f"owners' {it}, ms": (latency[f"{it}_us"] or math.inf) / 1000
        for it in ("p50", "p99")
        if latency
    }
    each["stolen, % of all cores"] = stolen_percent(result)
    seconds = {"busy": sum(used[it] for it in BUSY), "idle": used["idle"] + used["io_wait"]}
    seconds |= {it: used[it] for it in ("user", "system", "soft_irq")}
    seconds |= {f"{it} {state}": used[f"{it}.{state}"] for it in roles for state in STATES}
    each |= {f"{name}, % of a core": 100 * it / length for name, it in seconds.items()}
    each["some thread queued, %"] = 100 * used["cpu_pressure"] / length
    if fsyncs := used["fsync_duration_seconds_count"]:
        each["fsyncs a second"] = fsyncs / length
        each["mean fsync, ms"] = 1000 * used["fsync_duration_seconds_sum"] / fsyncs
        each["forces a second"] = used["forces_total"] / length
        each["segments a second"] = used["segs_out"] / length
        each["sent again a second"] = used["retrans"] / length
        each["kB sent a second"] = used["bytes_sent"] / length / 1000
        each["daemons' MB"] = result["memory"]["daemons"]
    each["machine's MB"] = result["memory"]["used"]
    each["idle round trip, ms"] = 1000 * (result["round_trip"] or math.inf)
    return each | {f"{phase} at, s": at - start for phase, at in result["times"].items()}


STATES = "running", "queued"


def tabulate(run: Run, start: int, results: list[Json]) -> str:
    totals = sum((Counter(it["used"]) for it in results), Counter[str]())
    least = SHARE_MIN * sum(len(it["seconds"]) for it in results)
    running = [
        name for name, it in totals.most_common() if name.endswith(".running") and it > least
    ]
    roles = [it.removesuffix(".running") for it in running]
    machines = {it["machine"]: figures(start, it, roles) for it in results}
    slowest = sorted(machines, key=lambda it: -machines[it].get("owners' p99, ms", 0))
    slowest = slowest[:SLOWEST_SHOWN]
    lines = [[run.name, "median", "90%", "last", *(f"machine {it}" for it in slowest)]]
    for name in {name: None for it in machines.values() for name in it}:
        values = [it[name] for it in machines.values() if name in it]
        shown = [quantile(values, it) for it in (0.5, 0.9, 1)]
        shown += [machines[it].get(name, math.nan) for it in slowest]
        lines.append([name, *(f"{it:.{1 if abs(it) < 100 else 0}f}" for it in shown)])
    return align(lines)
