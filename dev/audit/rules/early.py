"""What early locks allow: a plan may take a lock from a plan that then aborts, and so abort too."""

from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from typing import Any

from record import cell, committed, name, told

Line = dict[str, Any]
Address = tuple[int, int, str]


@lru_cache(maxsize=2)
def users(record: Any, only_failed_plans: bool) -> dict[Address, list[Line]]:
    found = defaultdict(list)
    for attempt in record.attempts:
        if not only_failed_plans or attempt.get("plan") and not committed(attempt):
            has_begun = "txn" in attempt or not attempt.get("plan")
            for address in {cell(op) for op in attempt["ops"]} if has_begun else ():
                found[address].append(attempt)
    return found


def rivals(record: Any, attempt: Line, only_failed_plans: bool = False) -> Iterator[Line]:
    """Those that wanted one of its cells, and were not known to be over when it began."""
    for address in {cell(op) for op in attempt["ops"]}:
        for other in users(record, only_failed_plans).get(address, ()):
            began = other["begin_us"] - record.skew <= attempt["end_us"]
            if other is not attempt and began and attempt["begin_us"] <= told(other) + record.skew:
                yield other


def may_take_early(record: Any, taker: str, address: Address, writer: str) -> bool:
    """Whether the one may have seen the other's write to this cell before that was decided."""
    one, other = record.by_name[taker], record.by_name.get(writer, {})
    return bool(
        record.header["services"][address[1]].get("early_locks")
        and one.get("plan")
        and other.get("plan")
        and record.birth(one) == record.birth(other)
        and any(op["op"] == "add" and cell(op) == address for op in other["ops"])
    )


def followed_an_abort(record: Any, attempt: Line) -> bool:
    """Whether it says that it took a lock early from a plan that aborted, and there was such a plan."""
    return (
        attempt.get("reason") == "conflict"
        and "took a lock early" in attempt.get("detail", "")
        and any(
            may_take_early(record, name(attempt), cell(op), name(other))
            for other in rivals(record, attempt, only_failed_plans=True)
            for op in attempt["ops"]
        )
    )
