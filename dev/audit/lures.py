"""Readers that lose a lock, and the commits that would then show them a mix."""

from record import MS
from traffic import add, at_once, read, sleep


def lure(trace, at, birth, middle, loser, others, until, lost_at=None):
    """A reader takes a lock on `loser` before `at`, mostly by way of `middle`, and reads on at some time up to `until`.

    Once the lock is lost, a chain of commits leads from it to the cell of the second read. Returns the reader's plan.
    """
    draw = trace.random
    first, second = trace.fresh_cell([loser]), trace.fresh_cell([*others, birth, loser])
    take = draw.choice([read(first), read(first), add(first, 1)])
    if draw.random() < 0.8:
        take = read(trace.fresh_cell([middle]), take)
    nap = sleep(draw.uniform(150 * MS, until - at + 100 * MS))
    look = draw.choice([read(second), add(second, 1), read(trace.fresh_cell(others), read(second))])
    shapes = [
        [take, nap, look],
        [take, nap, at_once([look, read(trace.fresh_cell(others))])],
        [take, read(trace.fresh_cell(others), nap, look)],
        [at_once([take, read(trace.fresh_cell(others), nap, look)])],  # Both calls are out before the loss.
        [read(trace.fresh_cell(others), take, nap, look)],  # Only a server sees the first before the second.
        [take, nap, read(first)],
    ]
    trace.begin(at - draw.uniform(60 * MS, 120 * MS), draw.choice(shapes), birth)
    reader, at = trace.events[-1], lost_at or at
    cells = [first, *(trace.fresh_cell(others) for _ in range(draw.choice([0, 0, 1, 2]))), second]
    # Two neighbours meet at a cell that at least one of them writes. The later waits there for the earlier.
    meetings = [("add", "add"), ("add", "read"), ("read", "add")]
    uses = [(None, "add"), *(draw.choice(meetings) for _ in cells[2:]), ("add", None)]
    for place in range(len(cells) - 1):
        wait, hold = (
            add(cells[index], 1) if uses[index][side] == "add" else read(cells[index])
            for index, side in ((place, 1), (place + 1, 0))
        )
        for start in (0, 0.2, 0.45):  # First tries, because retries are held back after a failure.
            trace.begin(at + (start + place / 10) * (until - at), [hold, wait], draw.choice(others), retries=1)
    return reader


def browsers(trace, rate, keys, think, **marks):
    """Slow readers of a few cells in every shape of call, among quick commits that tie those cells together."""
    draw, cells = trace.random, [trace.fresh_cell() for _ in range(keys)]
    for at in trace.arrivals(rate):
        start = draw.randrange(keys - 5)
        a, b, c = sorted(draw.sample(range(start, start + 5), 3))  # In one order, so that few deadlock.
        a, b, c, nap = cells[a], cells[b], cells[c], sleep(draw.uniform(0, think))
        if draw.random() < 0.6:
            shapes = [[add(a, 1), add(b, 1)], [read(a), add(b, 1), add(c, 1)], [add(a, 1, read(b)), add(c, 1)]]
            trace.begin(at, draw.choice(shapes), retries=4)
            continue
        shapes = [
            [read(a), nap, read(b), read(c)],
            [read(trace.fresh_cell(), read(a)), nap, at_once([read(b), read(c)])],
            [read(a, nap, read(b)), read(c)],
            [add(a, 1), nap, read(b), read(a)],
        ]
        trace.begin(at, draw.choice(shapes), **marks)
