"""A store opens the records of the package of a3d0c0d2, whose store was written in Python.

`old_records.txt.xz` is the log of that version's `bank` after `HISTORY`, as `Log.scan` gave it. It
has a checkpoint, redo, deletes and an aborted transaction. Each line is a record as a tuple.
"""

import ast
import asyncio
import lzma
from contextlib import suppress

import pytest
from cluster import TESTS, Cluster, eventually
from helpers import once_async
from mock_daemon import daemon_for, txn
from services import bank

from amalgam import AsyncHost, Rejected, TxnId, store
from amalgam._id import id_to_wire
from amalgam._wire import local_pb2 as local
from amalgam.server import Call, Record, Server, Start, Style, Vote, serve

pytestmark = pytest.mark.anyio

HISTORY = [
    "add tea 5; add rum 3; add gone 1; fill empty 1 0",
    "fill ~big 60 100000",  # This brings about a checkpoint.
    "add tea 2; delete gone",
    "add rum 100",  # Aborted.
    "add salt 1",
]
CONTENTS = "empty0= rum=3 salt=1 tea=7"


def old_records() -> list[Record]:
    with lzma.open(TESTS / "old_records.txt.xz", "rt") as lines:
        tuples = map(ast.literal_eval, lines)
        return [Record(lsn, of and TxnId(*of), *rest) for lsn, of, *rest in tuples]


class Copyist(Server):
    """Writes the old records with their old numbers, one for each call."""

    def __init__(self, start: Start) -> None:
        self.log, self.records = start.log, old_records()

    async def handle(self, call: Call, request: bytes) -> bytes:
        record = self.records.pop(0)
        if self.log.next < record.lsn:
            while self.log.next < record.lsn:
                self.log.write(None, b"below the tail")
            await self.log.force()
            self.log.move_tail(record.lsn)
        self.log.write(record.txn and call.id, record.data)
        return b""

    async def vote(self, call: Call) -> Vote:
        return Vote.RECOVERABLE


async def test_old_records_open_alone_and_beside_new_ones(cluster: Cluster) -> None:
    async def recover(start: Start) -> Server:
        return Copyist(start)

    async with AsyncHost(cluster.socket(0)) as host:
        copyist = asyncio.create_task(
            serve("bank", Style.TWO_PHASE, recover, socket=cluster.socket(1))
        )
        await asyncio.to_thread(cluster.await_server, 1, "bank")
        for record in old_records():
            with suppress(Rejected):
                async with host.transaction() as tx:
                    await tx.call(1, "bank", "")
                    if record.aborted:
                        raise Rejected
        copyist.cancel()
        await asyncio.to_thread(eventually, lambda: "bank" not in cluster.status(1).servers)

        for tea, work in [
            (7, "bump tea 1"),
            (8, "bump tea 1; fill ~more 200 100000"),
            (9, "count tea"),
        ]:
            await asyncio.to_thread(cluster.serve, 1, "bank")
            assert await once_async(host, 1, "bank", "range a ~") == f"{CONTENTS[:-1]}{tea}"
            for number in range(60):
                assert await once_async(host, 1, "bank", f"count ~big{number}") == "7" * 100_000
            await once_async(host, 1, "bank", work)
            await asyncio.to_thread(cluster.kill_service, 1, "bank")


@pytest.mark.parametrize("committed", [True, False])
async def test_an_old_record_that_is_in_doubt_waits_for_its_outcome(committed: bool) -> None:
    records = [
        local.LogRecord(lsn=lsn, txn=id_to_wire(of) if of else None, data=data, aborted=aborted)
        for lsn, of, data, aborted in old_records()
    ]
    first, last = records[0], records[-1]
    async with daemon_for(lambda path: store.serve("bank", bank, socket=path)) as daemon:
        tag = (await daemon.hears("attach")).tag
        daemon.tell(
            attached=local.Attached(tag=tag, tail=first.lsn, next=last.lsn + 1, in_doubt=[last.txn])
        )
        daemon.tell(scanned=local.Scanned(tag=(await daemon.hears("scan")).tag, records=records))
        await daemon.hears("ready")
        daemon.invoke(1, txn(1), b"count salt")
        daemon.invoke(2, txn(2), b"count tea")
        assert (await daemon.result_of(2)).reply == b"7"
        daemon.tell(end=local.End(txn=last.txn, committed=committed))
        assert (await daemon.result_of(1)).reply == b"%d" % committed
