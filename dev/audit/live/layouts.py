"""How the Python service keeps a cell. The start of its key chooses the layout.

A cell behaves the same in each, so the ordinary rules judge scans and large values too.
"""

import hashlib
import json
from typing import Any

from amalgam.store import Access

Cell = dict[str, Any]
EMPTY: Cell = {"writer": None, "value": 0}
ENTRIES_MAX = 40
PIECE_BYTES = 400_000


class Plain:
    """One key."""

    def __init__(self, store: Access, step: dict[str, Any]) -> None:
        self.store, self.step, self.key = store, step, step["key"]

    async def read(self) -> Cell:
        get = self.store.get_for_update if "delta" in self.step else self.store.get
        stored = await get(self.key)
        return json.loads(stored.rstrip()) if stored else EMPTY

    async def write(self, cell: Cell) -> None:
        await self.store.put(self.key, json.dumps(cell) + " " * self.step.get("bytes", 0))


class Range(Plain):
    """Each add inserts a key at a random place in a range, and the value is the range's sum.

    Only the scan's lock keeps two adds apart, so a phantom shows as a lost update or a mix.
    """

    async def read(self) -> Cell:
        scan = self.store.scan(f"{self.key}/")
        self.entries = {key: json.loads(entry) async for key, entry in scan}
        last: list[Any] = max(self.entries.values(), default=[0, None, 0])
        self.number, writer, _ = last
        return {"writer": writer, "value": sum(delta for *_, delta in self.entries.values())}

    async def write(self, cell: Cell) -> None:
        is_full = len(self.entries) >= ENTRIES_MAX
        for key in self.entries if is_full else ():
            await self.store.delete(key)
        delta = cell["value"] if is_full else self.step["delta"]
        entry = json.dumps([self.number + 1, cell["writer"], delta]).encode()
        await self.store.put(f"{self.key}/{hashlib.sha256(entry).hexdigest()[:16]}", entry)


class Large(Plain):
    """Beside the cell is a value of 0.5 to 1.5 MB, every byte of which follows from the cell."""

    @staticmethod
    def contents(cell: Cell) -> bytes:
        stream = hashlib.shake_128(json.dumps(cell).encode())
        return stream.digest(500_000 + 4001 * stream.digest(1)[0]) if cell["writer"] else b""

    async def read(self) -> Cell:
        cell, found = await super().read(), b""
        while piece := await self.store.get_slice(f"{self.key}/", len(found), PIECE_BYTES + 1):
            found += piece
        if found != self.contents(cell):
            return cell | {"writer": f"{len(found)} wrong bytes beside {cell['writer']}"}
        return cell

    async def write(self, cell: Cell) -> None:
        await super().write(cell)
        contents = self.contents(cell)
        first = [0, 100, 600_000, len(contents)][len(contents) % 4]
        await self.store.put(f"{self.key}/", contents[:first])
        for start in range(first, len(contents), PIECE_BYTES):
            await self.store.append(f"{self.key}/", contents[start : start + PIECE_BYTES])


class Published(Plain):
    """Each add publishes two events, which name the cell's new version."""

    async def write(self, cell: Cell) -> None:
        await super().write(cell)
        address = {field: self.step[field] for field in ("host", "service", "key")}
        for part in range(2):
            await self.store.publish("adds", json.dumps(address | cell | {"part": part}))


def layout(store: Access, step: dict[str, Any]) -> Plain:
    kinds = {"range": Range, "large": Large, "published": Published}
    kind, colon, _ = step["key"].partition(":")
    return (kinds[kind] if colon else Plain)(store, step)
