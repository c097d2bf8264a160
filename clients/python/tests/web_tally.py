"""A server that changes its state in place and undoes it on an abort, by call or over HTTP."""

import asyncio
from collections import Counter

from fastapi import FastAPI, Request

from amalgam import TxnId
from amalgam.http import Join, joined
from amalgam.server import Call, Server, Start, Style, Vote, door


class Tally(Server):
    def __init__(self, start: Start) -> None:
        self.locks = start.locks
        self.total = 0
        self.undo: Counter[TxnId] = Counter()

    async def handle(self, call: Call, request: bytes) -> str:
        await self.locks.acquire(call, b"total", exclusive=True)
        for _ in range(int(request)):
            self.total += 1
            self.undo[call.id] += 1
            await asyncio.sleep(0)
        return str(self.total)

    async def vote(self, call: Call) -> Vote:
        return Vote.VOLATILE

    def end(self, txn: TxnId, committed: bool) -> None:
        added = self.undo.pop(txn, 0)
        if not committed:
            self.total -= added


async def recover(start: Start) -> Tally:
    return Tally(start)


tally_door = door("tally", Style.TWO_PHASE, recover)
tally = FastAPI()
tally.add_middleware(Join, door=tally_door)


@tally.post("/")
async def count(request: Request) -> str:
    with joined(request, tally_door) as visit:
        assert visit
        return await visit.server.handle(visit.call, await request.body())
