"""Times that Amalgam aims for but does not promise. They depend on the machine, so a miss is shown and fails nothing."""

from collections import defaultdict
from math import inf

from record import KILLS, LANDING, MS, SECOND, committed, ends, told
from rules.deadlocks import rings


def p99(values):
    return sorted(values)[len(values) * 99 // 100]


def show(what, took, limit):
    return f"{what}: {took / MS:.0f} ms (limit {limit // MS}){' MISSED' if took > limit else ''}"


def of_rings(record):
    every_ring = [*rings(record), *rings(record, "yielding_ring")]
    broken = [(ring, victims) for ring in every_ring if (victims := [a for a in ring if "cycle" in a])]
    if broken:
        closed = [max(op["sent_us"] for attempt in ring for op in attempt["ops"]) for ring, _ in broken]
        took = [victims[0]["end_us"] - time for (_, victims), time in zip(broken, closed)]
        victims = sum(len(victims) for _, victims in broken)
        yield show(f"{len(broken)} rings cost {victims} victims; p99 until one is told", p99(took), 250 * MS)


def of_bystanders(record):
    seconds = defaultdict(list)
    for plan, attempt in record.marked("bystander"):
        seconds[plan["at_us"] // SECOND].append(attempt["end_us"] - plan["at_us"] if committed(attempt) else inf)
    seconds.pop(0, None)  # Links are still being made.
    if seconds:
        yield show("bystanders' p99 in the worst second", max(map(p99, seconds.values())), 50 * MS)


def of_lost_hosts(record):
    every_probe = record.marked("probes")
    for fault in record.faults:
        host, start = fault["hosts"][0], fault["at_us"]
        probes = [probe for plan, probe in every_probe if plan["probes"] == host and abs(plan["at_us"] - start) < 100 * MS]
        if not probes or any(low < ends(fault) and start < high for low, high in record.without_majority(host)):
            continue
        kind = fault["fault"] + (" one way" if fault.get("one_way") else "")
        yield show(f"{kind}: its locks elsewhere are free", max(probe.get("commit_us", inf) for probe in probes) - start, 500 * MS)
        lost_too = {each for other in record.faults if other["fault"] in KILLS and abs(other["at_us"] - start) < 100 * MS for each in other["hosts"]} - {host}
        if lost_too and (apart := [probe for probe in probes if not lost_too & record.hosts_of(probe)]):
            yield show(f"{kind}: and those on hosts that stayed up", max(probe.get("commit_us", inf) for probe in apart) - start, 500 * MS)
        during = (a for a in record.attempts if start - LANDING < a["begin_us"] < ends(fault) and a["from"] != host)
        answers = [told(a) - a["begin_us"] for a in during if host in record.hosts_of(a)]
        yield show(f"{kind}: its callers have an answer", max(answers, default=0), SECOND)
        later = (a for a in record.attempts if a["from"] == host and a["begin_us"] > start and committed(a))
        back = min((attempt["end_us"] for attempt in later), default=inf)
        yield show(f"{kind}: it commits again", back - ends(fault), 2 * SECOND)


def figures(record):
    return [*of_rings(record), *of_bystanders(record), *of_lost_hosts(record)]
