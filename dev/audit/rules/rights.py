"""A service's list of callers holds wherever a transaction is born, and for every nested call.

All processes run as one user. So a service that the header marks as `others: "read"` or `"none"`
lets its own host's processes do anything, and those of other hosts only read, or nothing.
"""

from collections.abc import Iterator
from typing import Any

from record import cell, committed, name

Line = dict[str, Any]
REFUSALS = "may not call", "may only read"


def forbidden(record: Any, steps: list[Line], caller: int, only_reads: bool) -> Iterator[Line]:
    for step in steps:
        yield from forbidden(record, step.get("steps", []), caller, only_reads)
        if "key" in step:
            service = record.header["services"][step["service"]]
            right = "all" if step["host"] == caller else service.get("others", "all")
            is_reader = only_reads or right == "read"
            if right == "none" or (is_reader and step["op"] == "add"):
                yield step
            yield from forbidden(record, step.get("then", []), step["host"], is_reader)


def trespasses(record: Any, attempt: Line) -> list[Line]:
    if not any("others" in service for service in record.header["services"]):
        return []
    return list(forbidden(record, record.plans[attempt["id"]]["steps"], attempt["from"], False))


def is_rightly_refused(record: Any, attempt: Line) -> bool:
    says_why = any(words in attempt.get("detail", "") for words in REFUSALS)
    return attempt.get("reason") == "vetoed" and says_why and bool(trespasses(record, attempt))


def rights_are_kept(record: Any) -> Iterator[str]:
    """No forbidden call is answered or commits, and one without any right reaches no handler."""
    handled = {(line["shown_to"], tuple(line["sights"][0][0])) for line in record.shown}
    for attempt in record.attempts:
        for step in trespasses(record, attempt):
            is_closed = record.header["services"][step["service"]].get("others") == "none"
            if committed(attempt):
                yield f"{name(attempt)} committed, but had no right to {step}"
            elif any("saw" in op and cell(op) == cell(step) for op in attempt["ops"]):
                yield f"{name(attempt)} was answered, but had no right to {step}"
            elif is_closed and step["op"] == "read" and (name(attempt), cell(step)) in handled:
                yield f"{name(attempt)} reached a handler, but had no right to {step}"


def nobody_is_refused_wrongly(record: Any) -> Iterator[str]:
    """No fault excuses that."""
    for attempt in record.attempts if record.plans else ():
        says_so = any(words in attempt.get("detail", "") for words in REFUSALS)
        if says_so and attempt.get("reason") == "vetoed" and not trespasses(record, attempt):
            yield f"{name(attempt)} had the right, but heard: {attempt['detail']}"


RULES = [rights_are_kept, nobody_is_refused_wrongly]
