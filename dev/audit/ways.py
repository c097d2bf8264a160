"""Other ways to run a trace's transactions: as plans, as snapshots, or born on another host."""

from typing import Any

from record import MS, every_step, is_one_request
from traffic import RECOVERABLE, add, at_once, read, sleep

Line = dict[str, Any]


def some(trace: Any, share: float) -> list[Line]:
    """Of the transactions so far. A snapshot stays as it is."""
    plain = (line for line in trace.events if "id" in line and "snapshot" not in line)
    return [line for line in plain if trace.random.random() < share]


def with_early_locks(services: list[Line]) -> list[Line]:
    return [
        each | {"early_locks": True} if index in RECOVERABLE else each
        for index, each in enumerate(services)
    ]


def as_plans(trace: Any, share: float) -> None:
    for line in some(trace, share):
        if is_one_request(line | {"plan": True}):
            line["plan"] = True


def born_elsewhere(trace: Any, share: float) -> None:
    for line in some(trace, share):
        line["birth"] = trace.random.choice([it for it in trace.hosts if it != line["from"]])


def as_snapshots(trace: Any, share: float) -> None:
    """Those that only read. They take their time, so that writers overtake them."""
    for line in some(trace, share):
        steps = [step for step in every_step(line["steps"]) if "key" in step]
        if all(step["op"] == "read" for step in steps) and not line.pop("plan", False):
            for step in steps:
                step.pop("confirms", None)
            line["snapshot"] = sorted({(step["host"], step["service"]) for step in steps})
            naps = (sleep(300 * MS * trace.random.random() ** 2) for _ in line["steps"])
            line["steps"] = [it for pair in zip(naps, line["steps"], strict=True) for it in pair]


def hot_plans(trace: Any, rate: int, keys: int, born_there: float = 0) -> list[int]:
    """Transfers from a few hot keys, and readers of all of a key's accounts. Returns their hosts.

    Some have next to no time, and some handlers call on, so plans abort with others behind them.
    """
    draw = trace.random
    books = [[trace.fresh_cell(services=RECOVERABLE)] for _ in range(keys)]
    for book in books:
        book += [(*book[0][:2], f"beside {book[0][2]}")]
    for at in trace.arrivals(rate):
        hot, beside = draw.choice(books)
        amount, cold = draw.randint(1, 999), trace.fresh_cell(services=RECOVERABLE)
        shapes = [
            [at_once([add(hot, amount), add(cold, -amount)])],
            [at_once([add(hot, amount), add(beside, 1)])],
            [at_once([read(hot), read(beside)])],
            [at_once([read(hot), add(cold, 1)])],
            [add(hot, amount, add(cold, -amount))],
        ]
        [steps] = draw.choices(shapes, [80, 8, 5, 5, 2])
        fields: Line = {"plan": draw.random() < 0.98, "retries": 4}
        if draw.random() < 0.1:
            fields |= {"timeout_ms": draw.randint(2, 40), "retries": 0}
        if draw.random() < born_there:
            fields["birth"] = hot[0]
        trace.events.append(
            {"id": next(trace.numbers), "at_us": int(at), "from": draw.choice(trace.hosts)}
            | {"steps": steps, **fields}
        )
    return [hot[0] for hot, _ in books]
