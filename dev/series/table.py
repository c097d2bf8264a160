"""The figures of each run, as text."""

import math
from collections.abc import Iterator
from typing import Any

import spending
from cast import Cast
from chores import Json
from options import Run
from spending import align, quantile

TITLES = [
    *("run", "p50", "p99", "p99.9", "p99/bare", "commit", "writes", "segments", "fsyncs/s"),
    *("/core-s", "stolen, worst", "checker", "aborted tries"),
]
FAULTS_SHOWN_MAX = 12


def milliseconds(us: float | None) -> str:
    return "never" if us in (None, math.inf) else f"{us / 1000:.{1 if us < 100_000 else 0}f}"


class Row:
    def __init__(self, run: Run, cast: Cast, start: int, results: list[Json], error: str) -> None:
        self.run, self.cast, self.start, self.results, self.error = run, cast, start, results, error
        self.metered = [it for it in results if "used" in it and it["machine"] in cast.players]
        self.outages: list[str] = []
        self.notes: list[str] = []
        self.report: Json = {}
        self.bare: Json = {}
        if not run.build and not error:
            for result in results:
                own = [us or math.inf for us in result["latencies"]]
                result["own"] = {"latency": percentiles(own)}
            self.bare = percentiles([us or math.inf for it in results for us in it["latencies"]])
            for result in results:
                del result["latencies"]

    def problems(self) -> list[str]:
        broken = self.report["verdict"]["broken"] if self.report else {}
        errors = [self.error] if self.error else []
        return errors + [f"BROKEN: {count} {rule}" for rule, count in broken.items()]

    def first_look(self) -> str:
        """What the machines say themselves, before the check."""
        owns = [it["own"] for it in self.results if "own" in it]
        if not owns:
            return self.error
        lost = sum(it.get("transactions", 0) - it.get("commits", 0) for it in owns)
        words = []
        for name in "p50", "p99":
            each = [it["latency"][f"{name}_us"] or math.inf for it in owns]
            words += [
                f"{name} " + "/".join(milliseconds(quantile(each, it)) for it in (0.5, 0.9, 1))
            ]
        return f"{', '.join(words)} (median, 90%, last machine), {lost} not committed {self.error}"

    def total(self, *names: str) -> float:
        """Scaled up for machines that have lost their meters with their power."""
        used: float = sum(it["used"].get(name, 0) for it in self.metered for name in names)
        return used * len(self.cast.players) / len(self.metered)

    def cells(self, rows: list["Row"]) -> dict[str, str]:
        cells, report = {"run": self.run.name}, self.report
        if latency := self.bare or report.get("latency"):
            count = report["transactions"] if report else latency["count"]
            committed = (report["commits"] if report else count - latency["lost"]) / count
            for name in "p50", "p99", "p99.9":
                cells[name] = milliseconds(latency[f"{name.replace('.', '')}_us"])
            cells["commit"] = (
                f"{math.floor(committed * 1e5) / 1e3:.3f}%" if committed < 1 else "all"
            )
            if self.metered:
                busy = self.total(*spending.BUSY)
                cells["/core-s"] = f"{latency['count'] * committed / busy:.0f}"
        if report:
            place = rows.index(self)
            bare = [it.bare["p99_us"] for it in rows[max(0, place - 1) : place + 2] if it.bare]
            if bare and report["latency"]["p99_us"]:
                cells["p99/bare"] = f"{report['latency']['p99_us'] * len(bare) / sum(bare):.2f}"
            if self.metered:
                count = report["latency"]["count"]
                cells["writes"] = f"{self.total('packets_total') / count:.1f}"
                cells["segments"] = f"{self.total('segs_out') / count:.1f}"
                disk_seconds = len(self.metered[0]["seconds"]) * self.cast.hosts
                cells["fsyncs/s"] = f"{self.total('fsyncs_total') / disk_seconds:.0f}"
            cells["checker"] = "BROKEN" if report["verdict"]["broken"] else "clean"
            aborts = ", ".join(f"{count} {reason}" for reason, count in report["aborts"].items())
            cells["aborted tries"] = f"{aborts or 0} of {report['tries']}"
        if stolen := [spending.stolen_percent(it) for it in self.metered]:
            cells["stolen, worst"] = f"{sum(stolen) / len(stolen):.0f}%, {max(stolen):.0f}%"
        return cells

    def details(self) -> str:
        """Where the machines' time went, and the transactions'."""
        parts = [spending.tabulate(self.run, self.start, self.metered)] if self.metered else []
        if breakdown := self.report.get("breakdown"):
            parts += [tabulate_phases(self.run, breakdown)]
            parts += [f"on cool keys: {three_times(self.report['cool_latency'])}"]
        return "\n\n".join(parts) + "\n"

    def remarks(self) -> Iterator[str]:
        yield from self.problems() + self.notes
        if back := [it["times"] for it in self.results if "came_back" in it]:
            last_start = max(it["started"] for it in back)
            last_open = max(it.get("open", math.inf) for it in back)
            took = [1e6 * (it.get("open", math.inf) - it["started"]) for it in back]
            yield (
                f"{len(back)} machines came back, and had every store open after "
                f"{milliseconds(quantile(took, 0.5))}/{milliseconds(max(took))} ms (p50, worst); "
                f"the last {last_open - last_start:.1f} s after the last start"
            )
        if not (report := self.report):
            return
        if doubts := report["verdict"]["doubts"]:
            yield f"not judged: {doubts}"
        if (locks := report.get("stranded_locks", {})).get("count"):
            yield f"{locks['count']} stranded locks were free after {three_times(locks)}"
        if (locks := report.get("stranded_locks_of_bystanders", {})).get("count"):
            yield f"{locks['count']} of them had bystanders waiting: {three_times(locks)}"
        if convoys := report["convoys"]:
            yield "{waits} waits stood throughout and {aborted} aborted".format(**convoys)
            cycles = "cycles: {victims} victims, {without_victim} without".format(**convoys)
            yield f"{cycles}, in {three_times(convoys['broken_after'])}"
        if (restarts := report.get("restarts", {})).get("count"):
            yield f"{restarts['count']} restarted hosts served after {three_times(restarts)}"
        p99s = {it["second"]: milliseconds(it["latency"]["p99_us"]) for it in report["bystanders"]}
        if worst := report["worst_bystander_second"]:
            yield f"bystanders' worst p99: {p99s[worst['second']]} ms, in second {worst['second']}"
            yield "bystanders' p99 by second: " + " ".join(f"{at}:{it}" for at, it in p99s.items())
        if self.outages:
            yield f"{len(self.outages)} faults: " + " ".join(self.outages[:FAULTS_SHOWN_MAX])


def three_times(latency: Json) -> str:
    times = "/".join(milliseconds(latency[it]) for it in ("p50_us", "p99_us", "max_us"))
    return f"{times} ms (p50, p99, worst)"


def percentiles(waits: list[float]) -> dict[str, Any]:
    figures = {f"p{name}_us": quantile(waits, float(f"0.{name}")) for name in ("50", "99", "999")}
    return figures | {"count": len(waits), "lost": waits.count(math.inf)}


def tabulate_phases(run: Run, breakdown: Json) -> str:
    lines = [[f"{run.name}, ms", "typical", "slowest 1%", "median host", "90%", "last"]]
    for it in breakdown["phases"]:
        times = it["typical_us"], it["slowest_us"], *it["by_host_us"]
        lines.append([it["name"], *map(milliseconds, times)])
    return f"{align(lines)}\nwhy the slowest were slow: {breakdown['causes']}"


def tabulate(rows: list[Row]) -> str:
    cells = [row.cells(rows) for row in rows]
    parts = [align([TITLES] + [[it.get(title, "") for title in TITLES] for it in cells])]
    parts += [f"{row.run.name}: {it}" for row in rows for it in row.remarks()]
    return "\n".join(parts)
