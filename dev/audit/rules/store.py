"""Events and idempotent requests. The rules for cells judge scans and large values."""

from collections.abc import Iterator
from typing import Any

from record import cell

from .backups import versions_of


def identity(event: dict[str, Any]) -> Any:
    return (cell(event), event["writer"], event["value"], event["part"]) if "key" in event else None


def published(record: Any) -> dict[Any, Any]:
    """Each event of a commit, with the one that was published before it under the same lock."""
    events = {}
    for address, chain in versions_of(record).items() if record.header.get("has_relays") else ():
        for who, (before, value) in chain.items() if address[2].startswith("published:") else ():
            earlier = (address, before, chain[before][1], 1) if before in chain else None
            events[address, who, value, 0] = earlier
            events[address, who, value, 1] = address, who, value, 0
    return events


def events_are_those_of_commits(record: Any) -> Iterator[str]:
    events = published(record)
    for line in record.deliveries:
        if identity(line["delivered"]) not in events:
            yield f"{line['event_id']} came as {line['delivered']}, which no commit published"
    for event in events.keys() - {identity(line["delivered"]) for line in record.deliveries}:
        yield f"{event} was committed, and never delivered"


def events_keep_their_ids_and_order(record: Any) -> Iterator[str]:
    """An event may come again at any time, so only its first delivery has a place in the order."""
    events, ids, owners = published(record), dict[Any, str](), dict[str, Any]()
    for line in record.deliveries:
        if (event := identity(line["delivered"])) not in events:
            continue
        if event not in ids and events[event] and events[event] not in ids:
            yield f"{event} came before {events[event]}"
        if ids.setdefault(event, line["event_id"]) != line["event_id"]:
            yield f"{event} came as {ids[event]} and as {line['event_id']}"
        if owners.setdefault(line["event_id"], event) != event:
            yield f"{event} and {owners[line['event_id']]} both came as {line['event_id']}"


def orders_take_effect_once(record: Any) -> Iterator[str]:
    """Every repeat is answered with the name of the one run whose writes are there."""
    for line in record.orders:
        answers, effects = line["answers"], line["effects"]
        if any(saw != {"writer": run, "value": 1} for run in answers for saw in effects):
            yield f"{line['order']} was answered with {answers}, and left {effects}"


RULES = [events_are_those_of_commits, events_keep_their_ids_and_order, orders_take_effect_once]
