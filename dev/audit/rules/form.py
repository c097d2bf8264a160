"""The history has the published format, and the driver did just what the trace says."""

from collections import Counter, defaultdict
from math import inf

from record import KILLS, LANDING, STOPS, cell, committed, ends, every_step, is_one_request, name, parts, told, places

REASONS = {"deadlock", "timeout", "requested", "vetoed", "failure", "overload", "conflict"}


def header_is_repeated(record):
    header = {field: value for field, value in record.header.items() if field not in ("replica_groups", "clock_error_us")}
    if header != record.trace_header:
        yield f"the header became {record.header}"


def every_try_is_listed(record):
    for id in record.tries.keys() - record.plans.keys():
        yield f"transaction {id} is not in the trace"
    for id, plan in record.plans.items():
        tries, retries = record.tries[id], plan.get("retries", 0)
        if not 0 < len(tries) <= retries + 1 or [attempt["try"] for attempt in tries] != list(range(len(tries))):
            yield f"transaction {id} has the tries {[attempt['try'] for attempt in tries]}"
        for attempt in tries:
            aborted = attempt.get("resolved", attempt["outcome"]) == "aborted"
            goes_on = aborted and attempt.get("reason") != "requested" and attempt["try"] < retries
            if goes_on == (attempt is tries[-1]):
                yield f"{name(attempt)} should {'' if goes_on else 'not '}have been tried again"


def fields_agree(record):
    for attempt in record.attempts:
        plan, outcome, reason = record.plans[attempt["id"]], attempt["outcome"], attempt.get("reason")
        wants_commit = plan.get("end", "commit") == "commit"
        times = [attempt[field] for field in ("due_us", "begin_us", "commit_us", "end_us") if field in attempt]
        during = range(attempt["begin_us"], attempt["end_us"] + 1)
        claims = {
            "from and due_us": (attempt["from"], attempt["due_us"]) == (plan["from"], plan["at_us"]),
            "order of times": times == sorted(times),
            "outcome": outcome in ("committed", "aborted", "unknown"),
            "reason": reason in REASONS if outcome == "aborted" else "reason" not in attempt,
            "requested": not (wants_commit and reason == "requested"),
            "commit_us": wants_commit if "commit_us" in attempt or attempt.get("plan") else outcome == "aborted",
            "plan": attempt.get("plan", False) == is_one_request(plan),
            "birth host": record.may_be_born_on(attempt, record.birth(attempt)),
            "cycle": ("cycle" in attempt or "cycle_txns" in attempt) == (reason == "deadlock"),
            "resolved": ("resolved" in attempt) == ("resolved_us" in attempt) <= (outcome == "unknown"),
            "saw": all(("saw" in op) == ("done_us" in op) for op in attempt["ops"]),
            "times of ops": all(
                op["sent_us"] in during and op["sent_us"] <= op.get("done_us", attempt["end_us"]) <= attempt["end_us"]
                for op in attempt["ops"]
            ),
        }
        yield from (f"{name(attempt)}: wrong {claim}" for claim, holds in claims.items() if not holds)


class Walk:
    """Follows an attempt's ops through its plan."""

    def __init__(self, attempt):
        self.faults, self.unclaimed = [], defaultdict(list)
        for op in sorted(attempt["ops"], key=lambda op: op["sent_us"]):
            self.unclaimed[cell(op), op["op"], op.get("delta"), op.get("nested", False)].append(op)

    def claim(self, step, nested):
        ops = self.unclaimed[cell(step), step["op"], step.get("delta"), nested]
        return ops.pop(0) if ops else None

    def finish(self, step, start):
        """The earliest time at which the step can have ended."""
        if step["op"] == "sleep":
            return start + step["us"] - 1  # Times are rounded.
        if step["op"] == "all":
            return max((self.finish(each, start) for each in step["steps"]), default=start)
        op = self.claim(step, False)
        if not op:
            return inf
        if op["sent_us"] < start:
            self.faults.append(f"{cell(op)} was sent early")
        for inner in every_step(step.get("then", [])):
            if "key" in inner and not self.claim(inner, True):
                self.faults.append(f"the nested {cell(inner)} is not listed")
        return op.get("done_us", inf)


def steps_are_followed(record):
    for attempt in record.attempts:
        walk, time = Walk(attempt), attempt["begin_us"]
        steps = record.plans[attempt["id"]]["steps"]
        for step in [{"op": "all", "steps": steps}] if attempt.get("plan") else steps:
            time = walk.finish(step, time)
        if any(walk.unclaimed.values()):
            walk.faults.append("an op is not in its plan")
        if time > attempt.get("commit_us", attempt["end_us"] if attempt.get("reason") == "requested" else inf):
            walk.faults.append("it ended before its steps did")
        yield from (f"{name(attempt)}: {fault}" for fault in walk.faults)


def written_cells_have_finals(record):
    removed = {host for fault in record.faults if fault["fault"] == "remove" for host in fault["hosts"]}
    written = {cell(op) for a in record.attempts for op in a["ops"] if op["op"] == "add" and not removed.issuperset(places(record.header, cell(op)))}
    finals = Counter(cell(line["final"]) for line in record.finals)
    yield from (f"{each} has {finals[each]} final lines" for each in written if finals[each] != 1)


def faults_land_on_time(record):
    def kind(fault):
        return {field: value for field, value in fault.items() if field not in ("at_us", "for_us")}

    unclaimed = sorted(record.faults, key=lambda fault: fault["at_us"])
    for plan in record.planned_faults:
        fault = next((fault for fault in unclaimed if kind(fault) == kind(plan)), None)
        if not fault:
            yield f"{plan} is not in the history"
            continue
        unclaimed.remove(fault)
        if abs(fault["at_us"] - plan["at_us"]) > LANDING:
            yield f"{plan} landed {(fault['at_us'] - plan['at_us']) // 1000} ms late"
        if "for_us" not in fault or "for_us" in plan and ends(fault) < ends(plan) - LANDING:
            yield f"{plan} lasted for {fault.get('for_us')}"
    yield from (f"{fault} is not in the trace" for fault in unclaimed)


def out_of_reach(fault, birth, op):
    if fault["fault"] == "cut" or fault["fault"] == "cut_link" and not op.get("nested"):
        return parts(fault, birth, op["host"])
    return op["host"] in fault["hosts"] and (fault["fault"] in STOPS or fault.get("service") == op["service"])


def faults_are_real(record):
    for fault in record.faults:
        start, end = fault["at_us"] + LANDING, ends(fault) - LANDING
        # Hosts are started one after the other, so only the planned end is a time that all outlast.
        end = min([end] + [ends(p) for p in record.planned_faults if p["hosts"] == fault["hosts"] and ends(p) > start])
        all_slow = fault["fault"] == "slow_disk" and len(fault["hosts"]) == record.header["hosts"]
        for attempt in record.attempts:
            if not (start < attempt["begin_us"] and attempt["end_us"] < end):
                continue
            birth = record.birth(attempt)
            if any("saw" in op and (out_of_reach(fault, birth, op) or birth != attempt["from"] and parts(fault, birth, attempt["from"])) for op in attempt["ops"]):
                yield f"{name(attempt)} was answered through {fault}"
            if fault["fault"] in KILLS and attempt["from"] in fault["hosts"]:
                if ("txn" in attempt if attempt.get("plan") else attempt["ops"]) or attempt.get("reason") != "failure":
                    yield f"{name(attempt)} ran on a host that was down"
            if all_slow and committed(attempt) and told(attempt) - attempt["begin_us"] < fault["fsync_us"]:
                services = record.header["services"]
                if any(op["op"] == "add" and services[op["service"]]["state"] == "recoverable" for op in attempt["ops"]):
                    yield f"{name(attempt)} committed faster than any disk can sync"


RULES = [
    header_is_repeated,
    every_try_is_listed,
    fields_agree,
    steps_are_followed,
    written_cells_have_finals,
    faults_land_on_time,
    faults_are_real,
]
