"""All or nothing, durability, fresh reads and strict serializability.

Every add names the version that it replaced, so a cell's committed versions form a chain. A volatile cell starts a new
chain in each *life* of its service; a recoverable one has a single life. The final line is one more reader.

A plan can commit and lose its replies. Its write is then *blind*: it is put into the chain if only one place fits its value.
"""

from bisect import bisect_left
from collections import Counter, defaultdict, namedtuple
from functools import lru_cache
from math import inf

from record import KILLS, asked, cell, committed, every_step, find_cycle, name, told

# One answer. `who` is None for the final line, and the answer came from a life in `first_life..=last_life`.
Sight = namedtuple("Sight", "who commits sent done writer value delta first_life last_life")


UNSEEN = "a version that nobody was shown"


class Cell:
    def __init__(self, address, sights, blind=(), has_lives=False):
        self.address, self.sights, self.blind, self.has_lives = address, sights, blind, has_lives
        self.foreign = [sight for sight in sights if sight.who is None or sight.writer != sight.who]
        self.versions = {}  # The first add of each commit.
        self.successors = defaultdict(list)
        for sight in self.foreign:
            if sight.commits and sight.delta is not None:
                self.versions[sight.who] = sight
                self.successors[sight.writer].append(sight)
        self.values = defaultdict(int, {who: first.value for who, first in self.versions.items()})
        for sight in sights:
            if sight.commits:
                self.values[sight.who] += sight.delta or 0
        self.unseen = []
        for write in blind:
            self.versions[write.who] = write
            self.values[write.who] = next((sight.value for sight in self.foreign if sight.writer == write.who), None)
            self.unseen += [write] * (self.values[write.who] is None)

    def places_for(self, write: Sight) -> list[str | None]:
        """The versions that no known add has replaced, and that have the value which a blind write must have found."""
        last = [sight.writer for sight in self.foreign if sight.who is None]
        free = (who for who in [None, *self.versions] if who != write.who and who not in last and not self.successors.get(who))
        return [who for who in free if self.values[who] + write.delta == self.values[write.who]]

    def with_blind_writes_placed(self) -> "Cell":
        for write in () if self.unseen or self.has_lives else self.blind:
            if len(places := self.places_for(write)) == 1:
                placed = write._replace(writer=places[0], value=self.values[places[0]])
                return Cell(self.address, [placed, *self.sights], [each for each in self.blind if each is not write]).with_blind_writes_placed()
        return self

    def overwriters(self, sight):
        """The commits that certainly replaced the version which was seen."""
        return [
            other
            for other in self.successors.get(sight.writer, ())
            if other is not sight and (sight.writer or same_life(sight, other))
        ]


def same_life(one, other):
    return one.first_life == one.last_life == other.first_life == other.last_life


def deaths(record, host, service):
    """The earliest times at which a volatile service can have died, and the latest."""
    if record.header["services"][service]["state"] == "recoverable":
        return [], []
    fatal = (f for f in record.faults if f["fault"] in KILLS or f["fault"] == "kill_service" and f["service"] == service)
    spans = [(f["at_us"], f["at_us"] + f.get("lands_us", 0)) for f in fatal if host in f["hosts"]]
    return sorted(start - record.landing for start, _ in spans), sorted(end + record.landing for _, end in spans)


@lru_cache(maxsize=1)
def cells_of(record):
    sights, blind, deaths_of = defaultdict(list), defaultdict(list), lru_cache(None)(lambda *server: deaths(record, *server))

    def note(address, who, commits, sent, done, saw, delta, among=sights):
        earliest, latest = deaths_of(*address[:2])
        lives = bisect_left(latest, sent), bisect_left(earliest, done)
        among[address].append(Sight(who, commits, sent, done, saw["writer"], saw["value"], delta, *lives))

    for attempt in record.attempts:
        for op in attempt["ops"]:
            if "saw" in op:
                sent = attempt["begin_us"] if attempt.get("snapshot") else op["sent_us"]  # A snapshot reads as it begins.
                note(cell(op), name(attempt), committed(attempt), sent, op["done_us"], op["saw"], op.get("delta"))
        for address, delta in blind_writes(attempt).items():
            note(address, name(attempt), True, asked(attempt), told(attempt), {"writer": UNSEEN, "value": None}, delta, blind)
    for line in record.finals:
        note(cell(line["final"]), None, False, inf, inf, line["saw"], None)
    cells = [Cell(address, each) for address, each in sights.items() if address not in blind and not is_plain(each)]
    cells += [Cell(address, sights[address], each, any(deaths_of(*address[:2]))) for address, each in blind.items()]
    return [each.with_blind_writes_placed() for each in cells]


def blind_writes(attempt: dict) -> dict[tuple, int]:
    deltas = defaultdict(int)
    if attempt.get("plan") and committed(attempt) and not any("saw" in op for op in attempt["ops"]):
        for op in (op for op in attempt["ops"] if op["op"] == "add"):
            deltas[cell(op)] += op["delta"]
    return deltas


def is_plain(sights):
    """Most cells of a large history: used once, and found as that left them. No rule needs those."""
    first, final = sights[0], sights[-1]
    if len(sights) > 2 or (first.writer, first.value) != (None, 0):
        return False
    left = (first.who, first.delta) if first.commits and first.delta is not None else (None, 0)
    return final is first or final.who is None and (final.writer, final.value) == left and same_life(first, final)


def each_foreign_sight(record):
    for each in cells_of(record):
        for sight in each.foreign:
            yield each, sight, f"{sight.who or 'the final line'} saw {sight.writer}={sight.value} in {each.address}"


def only_commits_are_seen(record):
    for each, sight, saw in each_foreign_sight(record):
        if sight.writer and sight.writer not in each.versions:
            yield f"{saw}, which never committed there"
        elif sight.writer and sight.done + record.skew < asked(record.by_name[sight.writer]):
            yield f"{saw} before that asked to commit"


def values_add_up(record):
    for each, sight, saw in each_foreign_sight(record):
        if (sight.writer is None or sight.writer in each.versions) and sight.value != each.values[sight.writer]:
            yield f"{saw}, not {each.values[sight.writer]}"


def no_update_is_lost(record):
    for each in cells_of(record):
        for sight in each.versions.values():
            for other in each.overwriters(sight):
                yield f"{sight.who} and {other.who} both replaced {sight.writer} in {each.address}"


def commits_last(record):
    for each, sight, saw in each_foreign_sight(record):
        if sight.who is None:
            yield from (f"{saw}: the commit of {other.who} is lost" for other in each.overwriters(sight))


def blind_writes_count(record):
    """Those that have no certain place in the chain must still count once, and hide all that was before them."""
    for each in (each for each in cells_of(record) if each.blind):
        total = sum(sight.delta or 0 for sight in [*each.sights, *each.blind] if sight.commits)
        for last in (sight for sight in each.foreign if sight.who is None and not each.has_lives):
            if last.value != total:
                yield f"{each.address} ends as {last.value}, but its commits have added {total}"
        for write in each.blind:
            if not (each.unseen or each.has_lives or each.places_for(write)):
                yield f"{write.who} left {each.values[write.who]} in {each.address}, which follows from no version"
            for sight in (sight for sight in each.foreign if write.done + record.skew < sight.sent and same_life(write, sight)):
                if sight.writer is None or sight.writer in each.versions and told(record.by_name[sight.writer]) + record.skew < write.sent:
                    yield f"{sight.who or 'the final line'} saw {sight.writer} in {each.address} after {write.who} was acknowledged"


def sights_by_origin(record, from_old_copy):
    """What an old copy told an attempt that then aborted is judged alike, but named apart, so that it hides nothing."""
    for each, sight, saw in each_foreign_sight(record):
        if from_old_copy == (not sight.commits and "on_old_copy" in record.by_name.get(sight.who, ())):
            yield each, sight, saw


def old_copies_tell_nothing_stale(record):
    yield from reads_are_fresh(record, from_old_copy=True)
    yield from volatile_state_dies(record, from_old_copy=True)


def reads_are_fresh(record, from_old_copy=False):
    for each, sight, saw in sights_by_origin(record, from_old_copy):
        for other in each.overwriters(sight):
            if sight.who and told(record.by_name[other.who]) + record.skew < sight.sent:
                yield f"{saw} after {other.who} was acknowledged"


def commits_kept_their_locks(record):
    """Whoever commits still had what it read when it asked to. A snapshot has no locks."""
    for each, sight, saw in each_foreign_sight(record):
        if sight.commits and not record.by_name[sight.who].get("snapshot"):
            for other in each.overwriters(sight):
                if told(record.by_name[other.who]) + record.skew < asked(record.by_name[sight.who]):
                    yield f"{saw}, and asked to commit after {other.who} had replaced that"


def volatile_state_dies(record, from_old_copy=False):
    for each, sight, saw in sights_by_origin(record, from_old_copy):
        if sight.writer in each.versions and each.versions[sight.writer].last_life < sight.first_life:
            yield f"{saw}, from before its service was killed"


def commits_see_their_own_writes(record):
    for each in cells_of(record):
        by_commit = defaultdict(list)
        for sight in each.sights:
            if sight.commits:
                by_commit[sight.who].append(sight)
        for who, sights in by_commit.items():
            if len(sights) > 1 and not is_one_story(who, sights, each.values[who]):
                yield f"{who} saw {[(sight.writer, sight.value) for sight in sights]} in {each.address}"


def is_one_story(who, sights, last_value):
    """Whether one attempt's answers fit a cell that nobody else changed. Parallel adds may come in any order."""
    before = {(sight.writer, sight.value) for sight in sights if sight.writer != who}
    adds = [sight for sight in sights if sight.delta is not None]
    results = [(who, add.value + add.delta) for add in adds]
    replaced = [(add.writer, add.value) for add in adds]
    return (
        len(before) == 1
        and (not adds or Counter([*before, *results]) == Counter([*replaced, (who, last_value)]))
        and all((sight.writer, sight.value) in results for sight in sights if sight.writer == who)
        and not any(add.done < s.sent and (s.writer, s.value) == (add.writer, add.value) for add in adds for s in sights)
    )


def conflicts(record):
    """{a commit: those that must come after it}"""
    edges = defaultdict(list)
    for each, sight, _ in each_foreign_sight(record):
        if sight.commits:
            if sight.writer:
                edges[sight.writer].append(sight.who)
            edges[sight.who] += [other.who for other in each.overwriters(sight) if other.who != sight.who]
    return edges


def strictly_serializable(record):
    edges = conflicts(record)
    # The clock is a chain of numbered nodes, one for each acknowledgement.
    commits = sorted(filter(committed, record.attempts), key=told)
    acknowledged = [told(attempt) for attempt in commits]
    for tick, attempt in enumerate(commits):
        edges[name(attempt)].append(tick)
        edges[tick].append(tick + 1)
        edges[bisect_left(acknowledged, attempt["begin_us"] - record.skew) - 1].append(name(attempt))
    if cycle := find_cycle(edges):
        yield f"each must come before the next: {[node for node in cycle if isinstance(node, str)][:20]}"


def books_balance(record):
    """Needs no versions at all: whoever reads every account of a bank finds that nothing was made or lost."""
    for _, attempt in record.marked("sums_to_zero"):
        if committed(attempt) and (total := sum(op["saw"]["value"] for op in attempt["ops"] if "saw" in op)):
            yield f"{name(attempt)} counted {total}"


def doomed_readers_see_no_mix(record):
    """The same for one that had all its answers, and then aborted."""
    for plan, _ in record.marked("sums_to_zero"):
        wanted = sum("key" in step for step in every_step(plan["steps"]))
        for attempt in record.tries[plan["id"]]:
            values = [op["saw"]["value"] for op in attempt["ops"] if "saw" in op]
            if not committed(attempt) and len(values) == wanted and sum(values):
                yield f"{name(attempt)} counted {sum(values)}, and then aborted: {attempt.get('detail')}"


RULES = [
    only_commits_are_seen,
    values_add_up,
    no_update_is_lost,
    commits_last,
    blind_writes_count,
    reads_are_fresh,
    commits_kept_their_locks,
    volatile_state_dies,
    old_copies_tell_nothing_stale,
    commits_see_their_own_writes,
    strictly_serializable,
    books_balance,
    doomed_readers_see_no_mix,
]
