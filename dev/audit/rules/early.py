"""What early locks allow: a plan may take a lock from a plan that then aborts, and so abort too."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from typing import Any

from record import cell, committed, name, told

Line = dict[str, Any]
Address = tuple[int, int, str]


@lru_cache(maxsize=1)
def users(record: Any) -> dict[Address, tuple[list[Line], float]]:
    """Of each cell, in the order in which they began, and the longest that one of them took."""
    found = defaultdict(list)
    for attempt in sorted(record.attempts, key=began):
        for address in {cell(op) for op in attempt["ops"]}:
            found[address].append(attempt)
    return {at: (its, max(told(it) - began(it) for it in its)) for at, its in found.items()}


def began(attempt: Line) -> int:
    return int(attempt["begin_us"])


def rivals(record: Any, attempt: Line) -> Iterator[Line]:
    """Those that wanted one of its cells, and were not known to be over when it began."""
    start, end = began(attempt) - record.skew, attempt["end_us"] + record.skew
    for address in {cell(op) for op in attempt["ops"]}:
        its, longest = users(record)[address]
        near = its[bisect_left(its, start - longest, key=began) : bisect_right(its, end, key=began)]
        yield from (it for it in reversed(near) if it is not attempt and start <= told(it))


def may_take_early(record: Any, taker: str, address: Address, writer: str) -> bool:
    """Whether the one may have seen the other's write to this cell before that was decided."""
    one, other = record.by_name[taker], record.by_name.get(writer, {})
    return bool(
        record.header["services"][address[1]].get("early_locks")
        and one.get("plan")
        and other.get("plan")
        and ("txn" not in other or record.birth(one) == record.birth(other))
        and any(op["op"] == "add" and cell(op) == address for op in other["ops"])
    )


def followed_an_abort(record: Any, attempt: Line) -> bool:
    """Whether it says that it took a lock early from a plan that aborted, and there was one."""
    return (
        attempt.get("reason") == "conflict"
        and "took a lock early" in attempt.get("detail", "")
        and any(
            may_take_early(record, name(attempt), cell(op), name(other))
            for other in rivals(record, attempt)
            if not committed(other)
            for op in attempt["ops"]
        )
    )
