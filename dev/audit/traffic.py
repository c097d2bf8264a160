"""Workloads. Each adds transactions to a `Trace`, some with an extra field that tells a rule what to expect."""

import itertools
import random

from record import MS, SECOND

SERVICES = [
    {"name": "accounts", "state": "recoverable"},
    {"name": "cargo", "state": "recoverable", "comment": "readers must keep this"},
    {"name": "names", "state": "volatile"},
]
RECOVERABLE, VOLATILE, ANY = (0, 1), (2,), (0, 1, 2)


def read(cell, *then):
    return {"op": "read", "host": cell[0], "service": cell[1], "key": cell[2]} | ({"then": list(then)} if then else {})


def add(cell, delta, *then):
    return read(cell, *then) | {"op": "add", "delta": delta}


def at_once(steps):
    return {"op": "all", "steps": list(steps)}


def sleep(us):
    return {"op": "sleep", "us": int(us)}


class Trace:
    def __init__(self, seed, hosts, seconds, **header):
        self.random, self.hosts, self.length = random.Random(seed), list(range(hosts)), seconds * SECOND
        self.header = {"trace": 1, "name": seed, "hosts": hosts, "services": SERVICES, **header}
        self.events, self.numbers = [], itertools.count()

    def lines(self):
        return [self.header, *sorted(self.events, key=lambda event: event["at_us"])]

    def begin(self, at, steps, birth=None, **fields):
        birth = self.random.choice(self.hosts) if birth is None else birth
        self.events.append({"id": next(self.numbers), "at_us": int(at), "from": birth, "steps": steps, **fields})

    def fault(self, kind, at, hosts, lasting=None, **fields):
        lasting = {} if lasting is None else {"for_us": int(lasting)}
        self.events.append({"fault": kind, "at_us": int(at), "hosts": sorted(hosts), **lasting, **fields})

    def arrivals(self, rate):
        at = 0
        while (at := at + self.random.expovariate(rate) * SECOND) < self.length:
            yield at

    def fresh_cell(self, hosts=None, services=ANY):
        return self.random.choice(hosts or self.hosts), self.random.choice(services), f"k{next(self.numbers)}"

    def whims(self):
        """Mostly a patient owner; sometimes one that aborts, vanishes, or has next to no time."""
        odd = [{"end": "abort"}, {"end": "abandon"}, {"timeout_ms": self.random.randint(1, 40)}]
        return {"retries": self.random.randint(0, 2)} | (self.random.choice(odd) if self.random.random() < 0.15 else {})


def bank(trace, rate, banks, think=5 * MS):
    """Transfers among the five accounts of each bank, many by upgrade, and audits that read all five."""
    draw = trace.random
    books = [[trace.fresh_cell(services=RECOVERABLE) for _ in range(5)] for _ in range(banks)]
    for at in trace.arrivals(rate):
        accounts = draw.sample(draw.choice(books), 5)
        source, target, amount = accounts[0], accounts[1], draw.randint(1, 999)
        take, give, pause = add(source, -amount), add(target, amount), sleep(draw.uniform(0, think))
        reads = [read(account) for account in accounts]
        if draw.random() < 0.25:
            steps = draw.choice([[at_once(reads)], [at_once(reads[:2]), pause, at_once(reads[2:])]])
            trace.begin(at, steps, sums_to_zero=True, **trace.whims())
            continue
        shapes = [
            [take, pause, give],
            [at_once([take, give])],
            [add(source, -amount, give), pause],
            [reads[0], reads[1], take, give],
            [reads[2], pause, take, give, reads[0]],
            [at_once([add(source, -amount - 1), add(source, 1)]), give],
        ]
        trace.begin(at, draw.choice(shapes), **trace.whims())


def trees(trace, rate, keys, services=ANY):
    """Calls up to six deep that fork, come back to hosts and cells, sleep and carry payloads."""
    draw = trace.random
    cells = [trace.fresh_cell(services=services) for _ in range(keys)]

    def step(depth):
        if depth and draw.random() < 0.2:
            return at_once([step(depth // 2), step(depth // 2)])
        then = [step(depth - 1)] if depth else []
        then += [sleep(draw.uniform(0, 3 * MS))] if draw.random() < 0.1 else []
        if draw.random() < 0.4:
            return read(draw.choice(cells), *then)
        payload = {"bytes": draw.choice([0, 1, 3000, 70_000])} if draw.random() < 0.05 else {}
        return add(draw.choice(cells), draw.randint(1, 9), *then) | payload

    for at in trace.arrivals(rate):
        trace.begin(at, [step(draw.choice([0, 1, 2, 5])) for _ in range(draw.randint(1, 2))], **trace.whims())


def strangers(trace, rate, hosts=None, **marks):
    """Updates that meet nobody, on keys that only the final lines look at again."""
    for at in trace.arrivals(rate):
        steps = [at_once(add(trace.fresh_cell(hosts), 1) for _ in range(2))]
        trace.begin(at, steps, trace.random.choice(hosts or trace.hosts), **marks)


def payloads(trace, rate, size):
    cells = [trace.fresh_cell(services=RECOVERABLE) for _ in range(30)]
    for at in trace.arrivals(rate):
        trace.begin(at, [add(each, 1) | {"bytes": size} for each in sorted(trace.random.sample(cells, 2))], retries=1)


def rings(trace, rate, asleep=150 * MS):
    """Cycles of 2 to 8, of each kind of wait. Every member takes a lock, sleeps, and wants its neighbour's."""
    draw, nap = trace.random, sleep(asleep)
    for ring, at in enumerate(trace.arrivals(rate)):
        size = draw.randint(2, min(8, len(trace.hosts)))
        hosts = draw.sample(trace.hosts, size) if draw.random() < 0.85 else [draw.choice(trace.hosts)] * size
        cells, kind = [trace.fresh_cell([host]) for host in hosts], ring % 6
        if kind == 5:  # Two readers upgrade.
            cells = cells[:1] * 2
        for index, (mine, theirs) in enumerate(zip(cells, cells[1:] + cells[:1])):
            spare = trace.fresh_cell()
            steps = [
                [add(mine, 1), nap, add(theirs, 1)],
                [read(mine), nap, add(theirs, 1)],
                [add(mine, 1), nap, read(spare, read(trace.fresh_cell(), read(theirs)))],
                [add(mine, 1), nap, at_once([add(spare, 1), add(theirs, 1)])],
                [read(mine) if index == 1 else add(mine, 1), nap, read(theirs)],
                [read(mine), nap, add(theirs, 1)],
            ][kind]
            trace.begin(at, steps, ring=ring)
        if kind == 4:  # A reader could share member 1's lock, but for this writer ahead in the queue.
            trace.begin(at + 75 * MS, [add(cells[1], 1)], ring=ring)


def rings_beside_cuts(trace, rate, cut):
    """Cycles of 2 to 4, some through nested calls, none of whose own calls uses one of the `cut` links."""
    draw = trace.random

    def chain_to(birth, cell, depth):
        """An add on the cell, passed on by so many servers, and the links that it uses."""
        step, hosts = add(cell, 1), [cell[0]]
        for _ in range(depth):
            between = trace.fresh_cell()
            step, hosts = read(between, step), [between[0], *hosts]
        return step, [{*link} for link in zip([birth, *hosts], hosts)]

    def member(mine, theirs):
        while True:
            birth, depth = draw.choice(trace.hosts), draw.choice([0, 0, 1, 2])
            (take, first), (want, second) = chain_to(birth, mine, depth), chain_to(birth, theirs, depth)
            if not any(link in cut for link in first + second):
                return [take, sleep(400 * MS), want], birth

    for ring, at in enumerate(trace.arrivals(rate)):
        cells = [trace.fresh_cell([host]) for host in draw.sample(trace.hosts, draw.randint(2, 4))]
        for mine, theirs in zip(cells, cells[1:] + cells[:1]):
            trace.begin(SECOND + at, *member(mine, theirs), ring=ring)


def spare_tries(trace):
    """Gives the owners so far enough retries to yield. In every third ring some are left without."""
    lap = next(trace.numbers)
    for plan in trace.events:
        if "id" in plan and "yielding_ring" not in plan:
            ring = plan.pop("ring", None)
            if ring is not None:
                plan |= {"yielding_ring": f"{lap}.{ring}", "timeout_ms": 30_000}
            if ring is None or ring // 6 % 3 or trace.random.random() < 0.6:
                plan["retries"] = max(4, plan.get("retries", 0))


def buried_cycle(trace, at, between):
    """A cycle of two through a busy lock, and through a queue in which so many stand between its members."""
    busy, slow = trace.fresh_cell(), trace.fresh_cell()
    trace.begin(at, [add(slow, 1), sleep(600 * MS)])
    for after_ms in [20, *range(60, 60 + between)]:
        trace.begin(at + after_ms * MS, [add(slow, 1)])
    for after_ms in [*range(0, 100, 10), 160, 215]:
        trace.begin(at + after_ms * MS, [add(busy, 1), sleep(10 * MS)])
    later = read(trace.fresh_cell(), sleep(140 * MS), add(busy, 1))
    trace.begin(at + 40 * MS, [at_once([add(slow, 1), later])])
    trace.begin(at + 150 * MS, [add(busy, 1), add(slow, 1)], ring=at)


def knot(trace, at, members, keys):
    """All at once, each takes a lock and then wants two more of a few. No call is nested, so every wait shows."""
    cells = [trace.fresh_cell() for _ in range(keys)]
    for _ in range(members):
        first, *rest = (trace.random.choice([read(each), add(each, 1)]) for each in trace.random.sample(cells, 3))
        trace.begin(at, [first, sleep(50 * MS), at_once(rest)], timeout_ms=20_000)


def gridlock(trace, at, members, hosts, outsider):
    """Each takes a lock of its own, and after 3 s wants those of four others. A few have also called the outsider."""
    draw = trace.random
    cells = [trace.fresh_cell(hosts) for _ in range(members)]
    for mine in cells:
        start, closes = draw.uniform(0, 2500 * MS), draw.uniform(3 * SECOND, 3300 * MS)
        take = [add(mine, 1), *[read(trace.fresh_cell([outsider]))] * (draw.random() < 0.02)]
        want = [add(each, 1) for each in draw.sample(cells, 4) if each != mine]
        trace.begin(at + start, [at_once(take), sleep(closes - start), at_once(want)], draw.choice(hosts), timeout_ms=20_000)


def near_misses(trace, rate):
    """Would-be cycles whose first member runs out of time just as the last wait begins."""
    draw = trace.random
    for at in trace.arrivals(rate):
        cells = [trace.fresh_cell() for _ in range(draw.randint(3, 6))]
        for index, (mine, theirs) in enumerate(zip(cells, cells[1:] + cells[:1])):
            nap = 150 * MS + draw.uniform(-10 * MS, 10 * MS) if index == 1 else 50 * MS
            trace.begin(at, [add(mine, 1), sleep(nap), add(theirs, 1)], timeout_ms=10_000 if index else 150)


HONEST = {"must_commit": True, "timeout_ms": 60_000}


def convoy(trace, at, length, held, spread, impatient=0):
    """A queue for one key behind a slow holder. Each waiter holds a lock of its own."""
    hot = trace.fresh_cell()
    trace.begin(at, [add(hot, 1), sleep(held)], **HONEST)
    for place in range(length):
        want = read(hot) if trace.random.random() < 0.2 else add(hot, 1)
        trace.begin(at + 100 * MS + spread * place / length, [add(trace.fresh_cell(), 1), want], **HONEST)
    for place in range(impatient):
        trace.begin(at + held + spread * place / impatient / 2, [add(hot, 1)], timeout_ms=20)


def chain(trace, at, length, held):
    """Each waits for the one before, across hosts, and the first sleeps: a ring but for one edge."""
    cells = [trace.fresh_cell() for _ in range(length)]
    trace.begin(at, [add(cells[0], 1), sleep(held)], **HONEST)
    for place, (before, mine) in enumerate(zip(cells, cells[1:])):
        trace.begin(at + place * MS, [add(mine, 1), sleep(300 * MS), add(before, 1)], **HONEST)


def caught_in_flight(trace, birth, at, others, probe_with=read):
    """Transactions at every stage when their birth host is lost, and a probe for the locks of each."""
    for index in range(60):
        first, second = trace.fresh_cell(others), trace.fresh_cell(others)
        steps = [add(first, 1, add(second, 1))] if index % 2 else [at_once([add(first, 1), add(second, 1)])]
        if index < 10:
            trace.begin(at - 100 * MS, [*steps, sleep(SECOND)], birth)
        else:
            trace.begin(at + (index - 50) * 500, steps, birth)
        probe = [at_once([probe_with(first), probe_with(second)])]
        trace.begin(at + 30 * MS, probe, trace.random.choice(others), probes=birth, retries=50, timeout_ms=20_000)


def last_words(trace, at, victim, births, until):
    """Commits on a few cells of `victim` up to its crash, from several hosts, and then readers and writers of those cells.

    Some abort between them, and some carry more redo than rides on a reply.
    """
    draw = trace.random
    cells = [trace.fresh_cell([victim], RECOVERABLE) for _ in range(30)]
    for _ in range(200):
        change = add(draw.choice(cells), 1) | {"bytes": draw.choice([0] * 12 + [3000, 3000, 9000])}
        other = trace.fresh_cell(births)
        steps = draw.choice([[at_once([change, add(other, 1)])], [add(other, 1, change)], [change]])
        ending = {"end": "abort"} if draw.random() < 0.1 else {}
        trace.begin(at + 10 * MS - 300 * MS * draw.random() ** 2, steps, draw.choice(births), **ending)
    for _ in range(60):  # Several pages of redo from one host.
        change = add(trace.fresh_cell([victim], RECOVERABLE), 1) | {"bytes": 3000}
        trace.begin(at - draw.uniform(0, 100 * MS), [change], births[0])
    for cell in cells * 4:
        step = draw.choice([read(cell), add(cell, 1)])
        trace.begin(draw.uniform(at, until), [step], draw.choice([victim, *births]), retries=3)


def handed_on(trace, at, birth, others):
    """Transfers from `birth` that wait for a lock, and ask to commit just before `at`, while an audit waits for them."""
    draw = trace.random
    for _ in range(80):
        hot, cold = (trace.fresh_cell([host], RECOVERABLE) for host in draw.sample(others, 2))
        free_at, audit = at - 150 * MS * draw.random() ** 2, [read(hot), read(cold)]
        trace.begin(free_at - 60 * MS, [read(hot), sleep(60 * MS)], draw.choice(others))
        transfer = draw.choice([[at_once([add(hot, -1), add(cold, 1)])], [add(cold, 1, add(hot, -1))]])
        trace.begin(free_at - 30 * MS, transfer, birth)
        trace.begin(free_at - 10 * MS, audit, draw.choice(others), sums_to_zero=True, retries=2)


def write_skew(trace, at, birth, loser, others, until):
    """A reader whose lock on `loser` is lost at `at` never calls there again, and writes what the next holder has read.

    Another commits with no further call, so that no reply is there to be checked.
    """
    draw = trace.random
    first, second = trace.fresh_cell([loser]), trace.fresh_cell(others)
    take = draw.choice([read(first), read(trace.fresh_cell(others), read(first))])
    beside = draw.choice([[], [add(trace.fresh_cell([loser]), 1)]])
    nap = sleep(draw.uniform(150 * MS, until - at + 100 * MS))
    last = draw.choice([add(second, 1), read(trace.fresh_cell(others), add(second, 1))])
    trace.begin(at - draw.uniform(60 * MS, 120 * MS), [take, *beside, nap, last], birth)
    trace.begin(at - draw.uniform(60 * MS, 120 * MS), [take, add(trace.fresh_cell(others), 1), nap], birth)
    for share in (0, 0.15, 0.4, 0.7):
        trace.begin(at + share * (until - at), [add(first, 1), read(second)], draw.choice(others), retries=1)
