"""What a run contained, and so which promises it tried."""

from collections import Counter, defaultdict
from itertools import accumulate

from record import KILLS, MS, asked, cell, committed, name, told

from .cells import blind_writes, cells_of
from .early import followed_an_abort
from .rights import is_rightly_refused
from .views import lost_locks


def commits_just_before_a_crash(record):
    """They wrote on another host than their own, which died within 100 ms of the acknowledgement, or before it."""
    crashes = [fault for fault in record.faults if fault["fault"] in KILLS]
    return sum(
        any(op["op"] == "add" and op["host"] != record.birth(attempt) and op["host"] in crash["hosts"] for op in attempt["ops"])
        for crash in crashes
        for attempt in record.attempts
        if attempt["begin_us"] < crash["at_us"] < told(attempt) + 100 * MS and committed(attempt)
    )


def waiters_left_in_doubt(record):
    """They asked for a lock that another held, got it, and lost their birth host in mid-commit."""
    held = defaultdict(list)
    for attempt in record.attempts:
        for op in attempt["ops"]:
            if "done_us" in op:
                held[cell(op)].append((op["done_us"], attempt.get("commit_us", attempt["end_us"])))
    return sum(
        any(low < op["sent_us"] < high < op.get("done_us", 0) for op in attempt["ops"] for low, high in held[cell(op)])
        for attempt in record.attempts
        if attempt["outcome"] == "unknown"
    )


def waits_at_once(record):
    """The most calls that had all been out for 100 ms, which is when sweeps begin."""
    spans = ((op["sent_us"] + 100 * MS, op.get("done_us", a["end_us"])) for a in record.attempts for op in a["ops"])
    edges = sorted(edge for start, end in spans if start < end for edge in ((start, 1), (end, -1)))
    return max(accumulate(change for _, change in edges), default=0)


def overtaken_snapshots(record) -> int:
    """A writer replaced what they had read, and was acknowledged before they ended. So they held no lock."""
    snapshots = {name(attempt): attempt for attempt in record.attempts if attempt.get("snapshot") and committed(attempt)}
    reads = ((each, sight) for each in (cells_of(record) if snapshots else ()) for sight in each.foreign if sight.who in snapshots)
    return len({sight.who for each, sight in reads for other in each.overwriters(sight) if told(record.by_name[other.who]) < asked(snapshots[sight.who])})


def answers_from(record, layout):
    return sum("saw" in op and op["key"].startswith(layout) for attempt in record.attempts for op in attempt["ops"])


def evidence(record):
    reasons = Counter(attempt.get("reason", attempt["outcome"]) for attempt in record.attempts)
    commits = list(filter(committed, record.attempts))
    counts = {
        "attempts": len(record.attempts),
        "commits": len(commits),
        "commits just before a crash": commits_just_before_a_crash(record),
        "requests to commit": sum("commit_us" in attempt for attempt in record.attempts),
        "plans": sum(attempt.get("plan", False) for attempt in commits),
        "plans that lost their replies": sum(bool(blind_writes(attempt)) for attempt in commits),
        "plans that moved": sum(record.birth(a) != record.plans.get(a["id"], {}).get("birth", a["from"]) for a in commits if a.get("plan")),
        "plans that followed an abort": sum(followed_an_abort(record, attempt) for attempt in record.attempts),
        "remote owners": sum(record.birth(attempt) != attempt["from"] for attempt in commits),
        "snapshots": sum(attempt.get("snapshot", False) for attempt in commits),
        "overtaken snapshots": overtaken_snapshots(record),
        "refused callers": sum(is_rightly_refused(record, attempt) for attempt in record.attempts),
        "unknown outcomes": reasons["unknown"],
        "waiters left in doubt": waiters_left_in_doubt(record),
        "waits at once": waits_at_once(record),
        "deadlocks": reasons["deadlock"],
        "timeouts": reasons["timeout"],
        "answers": sum("saw" in op for attempt in record.attempts for op in attempt["ops"]),
        "heirs": sum("heir_of" in attempt and committed(attempt) for attempt in record.attempts),
        "lost locks": lost_locks(record),
        "views of doomed handlers": len(record.shown),
        "confirmed views": sum("confirmed_us" in line for line in record.shown),
        "rejections": sum("rejected_us" in attempt for attempt in record.attempts),
        "reverts": sum(fault["fault"] == "revert" for fault in record.faults),
        "moves": sum(fault["fault"] == "move" and fault.get("code") == 0 for fault in record.faults),
        "failovers": sum("fails over" in line["expect"] for line in record.expectations),
        "scans": answers_from(record, "range:"),
        "large values": answers_from(record, "large:"),
        "events": len(record.deliveries),
        "orders": len(record.orders),
        "restores": len(record.restores),
        "restores of one service": sum("as" in cut for cut in record.restores),
        "restores that guardians supplied": sum(bool(cut["absent_hosts"]) for cut in record.restores),
        "faults": len(record.faults),
        "expectations": len(record.expectations),
        "fleet commands": sum(line["code"] == 0 and line["command"][0] != "show" for line in record.commands),
    }
    return Counter(counts)
