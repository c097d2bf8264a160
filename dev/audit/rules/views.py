"""What an owner is shown is one state, whatever becomes of its transaction, and the present one once it is confirmed.

An attempt that does not commit is judged as a reader that needs a place among the commits. It has none if a commit
that replaced something it saw must come before another whose write it saw. No clock is used, but to tell the lives of
a volatile service apart.
"""

import heapq
from collections import Counter, defaultdict
from functools import lru_cache
from math import inf

from record import asked, cell, committed, ends, every_step, name, told

from .cells import blind_writes, cells_of, conflicts, is_one_story
from .early import may_take_early


def line_of(who):
    """A checkpoint's heir is a later try of the same transaction."""
    return who.partition(".")[0]


def replacers(each, sight):
    """As `overwriters`, and those who wrote a volatile cell afresh after the life that was seen."""
    return each.overwriters(sight) + [s for s in each.successors.get(None, ()) if s.first_life > sight.last_life]


@lru_cache(maxsize=1)
def views(record):
    """{an attempt that did not commit: [(cell, sight)]}. An heir has also seen what its line read and wrote."""
    shown, heirs = defaultdict(list), defaultdict(list)
    for attempt in record.attempts:
        for ancestor in record.ancestors(attempt):
            heirs[name(ancestor)].append(attempt)
    for each in cells_of(record):
        for sight in each.foreign:
            if sight.who and not sight.commits:
                shown[sight.who].append((each, sight))
            for heir in heirs.get(sight.who, ()):
                shown[name(heir)].append((each, sight if sight.delta is None else sight._replace(writer=sight.who)))
    return shown


def missed(who, view):
    """{a commit that replaced something in the view: where}"""
    others = ((other.who, each) for each, sight in view for other in replacers(each, sight))
    return {other: each.address for other, each in others if line_of(other) != line_of(who)}


def ranks(record, edges):
    """One serial order, close to that in time, so that most searches end at once. It omits whatever follows a cycle."""
    before, rank = Counter(later for each in edges.values() for later in each), {}

    def entry(who):
        return asked(record.by_name.get(who, {})), who

    ready = sorted(entry(who) for who in edges if not before[who])
    while ready:
        _, who = heapq.heappop(ready)
        rank[who] = len(rank)
        for later in edges.get(who, ()):
            before[later] -= 1
            if not before[later]:
                heapq.heappush(ready, entry(later))
    return rank


def chain(edges, rank, starts, goals):
    """A path of commits from a start to a goal, or None."""
    last = max((rank.get(goal, inf) for goal in goals), default=-1)
    came_from, open_ends = dict.fromkeys(starts), list(starts)
    for who in open_ends:
        if who in goals:
            path = [who]
            while who := came_from[who]:
                path.append(who)
            return path[::-1]
        for later in edges.get(who, ()):
            if later not in came_from and rank.get(later, inf) <= last:
                came_from[later] = who
                open_ends.append(later)
    return None


def no_owner_sees_a_mix(record):
    edges = conflicts(record)
    rank = ranks(record, edges)
    for who, view in views(record).items():
        old = missed(who, view)
        new = {sight.writer: each.address for each, sight in view if sight.writer in each.versions}
        if path := chain(edges, rank, old, new):
            ending = record.by_name[who].get("detail")
            yield f"{who} missed {path[0]} in {old[path[0]]} but saw {path[-1]} in {new[path[-1]]}, by {path}: {ending}"


def callers(steps, address):
    """The cells whose handlers lead to a call for this cell, itself included."""
    on_the_way = (step for step in every_step(steps) if "key" in step)
    return {cell(step) for step in on_the_way if any("key" in each and cell(each) == address for each in every_step([step]))}


def is_on_a_reverted_machine(record, attempt, address):
    """Whether the handler for this cell runs on a reverted machine, or is called from one."""
    cells = {address} | callers(record.plans.get(attempt["id"], {}).get("steps", []), address)
    hosts = record.homes(attempt) | {host for each in cells for host in record.places_for(attempt, each)}
    return any(
        fault.get("to_us", fault["at_us"]) <= attempt["end_us"] and attempt["begin_us"] <= ends(fault)
        for fault in record.faults
        if fault["fault"] == "revert" and not hosts.isdisjoint(fault["hosts"])
    )


def no_handler_sees_a_mix(record):
    """A handler's view is what it read, what its own calls returned, and what its owner knew when it called.

    Only the audit's own services say what they were shown. A volatile cell that nobody has written is left out, since
    a handler cannot tell in which life it saw that. A mix on a reverted machine is reported in words of its own.
    Once a handler has confirmed its view, that is one state on any machine, and stood when it asked.
    With early locks, a plan's handler may see an aborted plan's write, until it confirms or hears from another server.
    """
    if not record.shown:
        return
    edges, writers, successors = conflicts(record), set(), defaultdict(set)
    rank = ranks(record, edges)
    for attempt in filter(committed, record.attempts):
        for op in (op for op in attempt["ops"] if op["op"] == "add"):
            writers.add((cell(op), name(attempt)))
            if "saw" in op and (op["saw"]["writer"] or record.header["services"][op["service"]]["state"] == "recoverable"):
                successors[cell(op), op["saw"]["writer"]].add(name(attempt))
    for each in (each for each in cells_of(record) if not each.has_lives):
        for who, version in each.versions.items():
            if blind_writes(record.by_name[who]):
                successors[each.address, version.writer].add(who)
    for line in record.shown:
        who, view = line["shown_to"], [(tuple(address), saw["writer"]) for address, saw in line["sights"]]
        ops = record.by_name[who]["ops"]
        called = min((op["sent_us"] for op in ops if cell(op) == view[0][0]), default=0)
        view += [(cell(op), op["saw"]["writer"]) for op in ops if op.get("done_us", inf) <= called]
        view = [(address, writer) for address, writer in view if writer != who]
        new = {writer: address for address, writer in view if writer}
        old = {other: seen[0] for seen in view for other in successors[seen] - {seen[1]} if line_of(other) != line_of(who)}
        is_early = len(line["sights"]) == 1 and "confirmed_us" not in line
        if dirty := [seen for seen in view if seen[1] and seen not in writers and not (is_early and may_take_early(record, who, *seen))]:
            yield f"a handler of {who} saw {dirty}, which never committed there"
        elif stale := [other for other in old if told(record.by_name[other]) + record.skew < line.get("confirmed_us", -inf)]:
            yield f"a handler of {who} confirmed what {stale[0]} had replaced in {old[stale[0]]}"
        elif path := chain(edges, rank, old, new):
            is_stale = "confirmed_us" not in line and is_on_a_reverted_machine(record, record.by_name[who], view[0][0])
            where = "on or below a reverted machine, " if is_stale else ""
            yield f"{where}a handler of {who} missed {path[0]} in {old[path[0]]} but saw {path[-1]} in {new[path[-1]]}, by {path}"


def aborts_see_their_own_writes(record):
    """A cell that forgets an owner's write, or changes under its lock, is a mix too."""
    for each in cells_of(record):
        by_attempt = defaultdict(list)
        for sight in each.sights:
            if sight.who and not sight.commits:
                by_attempt[sight.who].append(sight)
        for who, sights in by_attempt.items():
            if len(sights) < 2 or record.has_unanswered_add(who, each.address, max(sight.done for sight in sights)):
                continue
            first = next((sight.value for sight in sights if sight.writer != who), 0)
            if not is_one_story(who, sights, first + sum(sight.delta or 0 for sight in sights)):
                yield f"{who} saw {[(sight.writer, sight.value) for sight in sights]} in {each.address}"


def rejections_are_true(record):
    """`rejected_us` is when the work gave the rejection that `transact` passed on. All that it saw still stood then."""
    for who, view in views(record).items():
        if rejected := record.by_name[who].get("rejected_us"):
            for other, address in missed(who, view).items():
                if told(record.by_name[other]) + record.skew < rejected:
                    yield f"{who} was passed on as a rejection, though {other} had replaced what it saw in {address}"


def lost_locks(record):
    """How many attempts ran on after a commit had replaced what they saw. Only these can be shown a mix."""
    return sum(
        any(told(record.by_name[other]) < record.by_name[who]["end_us"] for other in missed(who, view))
        for who, view in views(record).items()
        if not record.by_name[who].get("snapshot")
    )


RULES = [no_owner_sees_a_mix, no_handler_sees_a_mix, aborts_see_their_own_writes, rejections_are_true]
