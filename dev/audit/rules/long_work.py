"""Checkpoints keep their locks. An heir is an attempt with `heir_of`."""

from collections import defaultdict

from record import cell, committed, name


def heirs_keep_locks(record):
    """An heir that commits has held all the locks of its line without a gap."""
    heirs = [attempt for attempt in record.attempts if "heir_of" in attempt and committed(attempt)]
    answers = defaultdict(list)
    for attempt in record.attempts if heirs else ():
        for op in attempt["ops"]:
            if "saw" in op:
                answers[cell(op)].append((attempt, op))
    for heir in heirs:
        for held in record.inherited(heir):
            for other, op in answers[cell(held)]:
                if other["id"] == heir["id"] or "add" not in (held["op"], op["op"]) or op["done_us"] >= heir["commit_us"]:
                    continue
                if op["sent_us"] > held["done_us"] or (op["saw"]["writer"] or "").startswith(f"{heir['id']}."):
                    yield f"{name(other)} got {cell(op)} while {name(heir)} should have held it"


RULES = [heirs_keep_locks]
