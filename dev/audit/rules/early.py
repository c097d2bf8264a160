"""What early locks allow: a plan may take a lock from a plan that then aborts, and so abort too."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from typing import Any

from record import SECOND, cell, committed, name, told

Line = dict[str, Any]
Address = tuple[int, int, str]

# An owner that has lost its birth host knows of the abort first. That host notices within this.
UNHEARD_MAX = 2 * SECOND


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
        and began(one) <= told(other) + record.skew + UNHEARD_MAX
        and ("txn" not in other or record.birth(one) == record.birth(other))
        and any(op["op"] == "add" and cell(op) == address for op in other["ops"])
    )


def says_it_followed(attempt: Line) -> bool:
    return attempt.get("reason") == "conflict" and "took a lock early" in attempt.get("detail", "")


@lru_cache(maxsize=1)
def followers(record: Any) -> set[str]:
    """Those that say so, and have a chain back to a plan that ended for another reason."""
    found = set[str]()

    def has_cause(attempt: Line) -> bool:
        ended = (it for it in rivals(record, attempt) if not committed(it))
        causes = (name(it) for it in ended if name(it) in found or not says_it_followed(it))
        cells = {cell(op) for op in attempt["ops"]}
        return any(may_take_early(record, name(attempt), at, it) for it in causes for at in cells)

    left = sorted(filter(says_it_followed, record.attempts), key=began)
    while left:
        for attempt in filter(has_cause, left):
            found.add(name(attempt))
        if len(rest := [it for it in left if name(it) not in found]) == len(left):
            break
        left = rest
    return found


def followed_an_abort(record: Any, attempt: Line) -> bool:
    return says_it_followed(attempt) and name(attempt) in followers(record)
