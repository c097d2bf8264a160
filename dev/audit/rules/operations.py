"""What only the audit's own driver records: late questions, fleet changes, and the state of processes."""

from record import Record, cell, committed, ends, name, places

from .evidence import evidence


def may_be_lost(record: Record, attempt: dict) -> bool:
    """Whether the last resort was taken for its birth host's log after it began. That log cannot tell an abort from a lost commit."""
    taken = (line for line in record.commands if line["code"] == 0 and attempt["begin_us"] < line["at_us"])
    return any([*line["command"][:2]] == ["refound", record.birth(attempt)] for line in taken)


def outcomes_are_remembered(record):
    """At the end another host is asked about every attempt. One that changed nothing may be called aborted.

    What may be called aborted may be called unknown after the last resort. A commit that wrote stays committed even then.
    """
    for attempt in record.attempts:
        if "remembered" in attempt:
            wrote = any(op["op"] == "add" for op in attempt["ops"])
            allowed = ["aborted"] if not committed(attempt) else ["committed"] if wrote else ["committed", "aborted"]
            if attempt["remembered"] == "unknown" and "aborted" in allowed and may_be_lost(record, attempt):
                continue
            if attempt["remembered"] not in allowed:
                yield f"{name(attempt)} ({attempt['txn']}) was {allowed[0]}, and is now {attempt['remembered']}"


def closed_hosts_stay_closed(record):
    """Nothing begins on a drained host, and nothing commits that touched a removed one."""
    for fault in record.faults:
        for attempt in record.attempts if fault["fault"] in ("drain", "remove") else ():
            if fault["at_us"] < attempt["begin_us"] and attempt["end_us"] < ends(fault) and "heir_of" not in attempt:
                if "txn" in attempt and record.birth(attempt) in fault["hosts"]:
                    yield f"{name(attempt)} began during {fault}"
                if fault["fault"] == "remove" and any("saw" in op and {*places(record.header, cell(op))} <= {*fault["hosts"]} for op in attempt["ops"]):
                    yield f"{name(attempt)} was answered after {fault}"


def expectations_are_met(record):
    for line in record.expectations:
        if line["got"] != line["wanted"]:
            yield f"at {line['at_us']}, {line['expect']} was {line['got']!r}, not {line['wanted']!r}"


def enough_happened(record):
    """A run in which nothing works breaks no other rule."""
    for what, least in record.header.get("needs", {}).items():
        if (count := evidence(record)[what]) < least:
            yield f"only {count} {what}, of {least}"


RULES = [outcomes_are_remembered, closed_hosts_stay_closed, expectations_are_met, enough_happened]
