"""What a restored cut holds, against the history of the cluster that it was taken from.

A cell's commits form a chain, so its restored version tells which of them the cut has.
"""

from collections.abc import Iterator
from typing import Any

from record import asked, cell, committed, name, told


def versions_of(record: Any) -> dict[Any, dict[str, Any]]:
    """For each cell and each commit that wrote it, the writer before it and the value it left."""
    versions: dict[Any, dict[str, Any]] = {}
    for attempt in filter(committed, record.attempts):
        adds = [op for op in attempt["ops"] if op["op"] == "add" and "saw" in op]
        for first in (op for op in adds if op["saw"]["writer"] != name(attempt)):
            change = sum(op["delta"] for op in adds if cell(op) == cell(first))
            version = first["saw"]["writer"], first["saw"]["value"] + change
            versions.setdefault(cell(first), {})[name(attempt)] = version
    return versions


def each_cut(record: Any) -> Iterator[tuple[Any, set[str], set[str]]]:
    """With the commits of which it has some write, and those of which it lacks some."""
    versions = versions_of(record) if record.restores else {}
    for cut in record.restores:
        has, lacks = set[str](), set[str]()
        for address, saw in cut["restored"]:
            later, writer = dict(versions.get(tuple(address), {})), saw["writer"]
            while writer in later:
                has.add(writer)
                writer, _ = later.pop(writer)
            lacks.update(later)
        yield cut, has, lacks


def cuts_hold_only_commits(record: Any) -> Iterator[str]:
    versions = versions_of(record) if record.restores else {}
    for cut in record.restores:
        for address, saw in cut["restored"]:
            _, value = versions.get(tuple(address), {}).get(saw["writer"], (None, None))
            if saw["value"] != (value if saw["writer"] else 0):
                yield f"cut {cut['cut']} has {saw} in {address}, which no commit left there"


def cuts_are_consistent(record: Any) -> Iterator[str]:
    for cut, has, lacks in each_cut(record):
        for who in sorted(has):
            read_from = {op["saw"]["writer"] for op in record.by_name[who]["ops"] if "saw" in op}
            if who in lacks:
                yield f"cut {cut['cut']} has only a part of {who}"
            elif missing := read_from & lacks:
                yield f"cut {cut['cut']} has {who}, but not {missing}, whose writes that read"


def cuts_match_their_times(record: Any) -> Iterator[str]:
    for cut, has, lacks in each_cut(record):
        for who in sorted(lacks):
            if told(record.by_name[who]) < cut["time_us"]:
                yield f"cut {cut['cut']} of {cut['time_us']} lacks {who}, which had committed"
        for who in sorted(has):
            if asked(record.by_name[who]) > cut["end_us"]:
                yield f"cut {cut['cut']} has {who}, which asked to commit after it"


RULES = [cuts_hold_only_commits, cuts_are_consistent, cuts_match_their_times]
