"""What only the audit's own driver records: late questions, fleet changes, and the state of processes."""

from record import Record, cell, committed, ends, name, places

from .evidence import evidence


def may_have_a_commits_id(record, attempt):
    """Relays and orders are not in the history, so an id that no other attempt has may have been theirs before a revert."""
    if record.header.get("has_relays") and record.namesakes(attempt) == [attempt]:
        faults = record.faults_on({attempt["from"]}, attempt["begin_us"], attempt["end_us"])
        return any(fault["fault"] == "revert" for fault in faults)
    return any(map(committed, record.namesakes(attempt)))


def may_be_lost(record: Record, attempt: dict) -> bool:
    """Whether the last resort was taken for its birth host's log after it began. That log cannot tell an abort from a lost commit."""
    taken = (line for line in record.commands if line["code"] == 0 and attempt["begin_us"] < line["at_us"])
    return any([*line["command"][:2]] == ["refound", attempt["from"]] for line in taken)


def outcomes_are_remembered(record):
    """At the end another host is asked about every attempt. One that changed nothing may be called aborted.

    What may be called aborted may be called unknown after the last resort. A commit that wrote stays committed even then.
    One that was shown nothing and never asked to commit may have the id of a commit that its reverted machine has forgotten.
    That is a wrong answer too, and is reported in words of its own.
    """
    for attempt in record.attempts:
        was_idle = "commit_us" not in attempt and not any("saw" in op for op in attempt["ops"])
        if "remembered" in attempt:
            wrote = any(op["op"] == "add" for op in attempt["ops"])
            allowed = ["aborted"] if not committed(attempt) else ["committed"] if wrote else ["committed", "aborted"]
            if attempt["remembered"] == "unknown" and "aborted" in allowed and may_be_lost(record, attempt):
                continue
            if attempt["remembered"] not in allowed:
                why = ", since a revert gave its id out again" if was_idle and may_have_a_commits_id(record, attempt) else ""
                yield f"{name(attempt)} ({attempt['txn']}) was {allowed[0]}, and is now {attempt['remembered']}{why}"


def closed_hosts_stay_closed(record):
    """Nothing begins on a drained host, and nothing commits that touched a removed one."""
    for fault in record.faults:
        for attempt in record.attempts if fault["fault"] in ("drain", "remove") else ():
            if fault["at_us"] < attempt["begin_us"] and attempt["end_us"] < ends(fault) and "heir_of" not in attempt:
                if "txn" in attempt and attempt["from"] in fault["hosts"]:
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
