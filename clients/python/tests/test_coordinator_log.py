"""What Python servers tell the daemon about their votes, and what follows from that."""

import asyncio

import pytest
from cluster import Cluster, eventually
from helpers import once

import amalgam
from amalgam import AsyncHost, Host, TxnId
from amalgam.server import Call, Server, Start, Style, Visit, Vote, door

# A host's first votes are forced, until its log names the witnesses of the later ones.
ROUNDS = 3


@pytest.mark.parametrize(("name", "is_from_memory"), [("bank", True), ("plain", False)])
def test_a_store_chooses_how_it_votes(
    cluster: Cluster, host: Host, name: str, is_from_memory: bool
) -> None:
    cluster.serve(1, name)
    for _ in range(ROUNDS):
        once(host, 1, name, "add tea 1")
    assert ("votes_from_memory" in cluster.status(1).counters) == is_from_memory
    cluster.restart_daemon(1)
    assert once(host, 1, name, "count tea") == str(ROUNDS)


@pytest.mark.settings(patience_ms=60_000)
@pytest.mark.parametrize(("work", "closures"), [("add tea 1", 0), ("add tea 1; count rum", 1)])
def test_a_store_that_dies_after_its_vote_stays_closed_only_for_locks_that_are_not_logged(
    cluster: Cluster, host: Host, work: str, closures: int
) -> None:
    cluster.serve(1, "bank")
    once(host, 1, "bank", "add tea 1")
    cluster.await_idle()
    with pytest.raises(amalgam.Failure), host.transaction() as tx:
        tx.call(1, "bank", work)
        cluster.kill_service(1, "bank")
        eventually(lambda: cluster.status(1).transactions == 0)
    assert cluster.status(1).counters.get("servers_kept_closed", 0) == closures
    cluster.serve(1, "bank")
    assert once(host, 1, "bank", "count tea") == "1"


class Turnstile(Server):
    """Counts the visitors whose transactions commit."""

    def __init__(self) -> None:
        self.inside: set[TxnId] = set()
        self.passed = 0

    async def handle(self, call: Call, request: bytes) -> str:
        return str(self.passed)

    def offer(self, txn: TxnId) -> Vote:
        return Vote.VOLATILE if txn in self.inside else Vote.READ_ONLY

    def end(self, txn: TxnId, committed: bool) -> None:
        self.passed += committed and txn in self.inside


@pytest.mark.anyio
@pytest.mark.parametrize("coordinator_log", [True, False])
async def test_a_server_behind_a_door_chooses_how_it_votes(
    cluster: Cluster, coordinator_log: bool
) -> None:
    async def recover(_: Start) -> Turnstile:
        return Turnstile()

    async def visit(visit: Visit[Turnstile]) -> None:
        visit.server.inside.add(visit.call.id)

    async def send(token: str) -> str:
        await way.enter(token, visit)
        return token

    socket = cluster.socket(1)
    way = door("gate", Style.TWO_PHASE, recover, socket=socket, coordinator_log=coordinator_log)
    serving = asyncio.create_task(way.serve())
    await asyncio.to_thread(cluster.await_server, 1, "gate")
    async with AsyncHost(cluster.socket(0)) as host:
        for _ in range(ROUNDS):
            async with host.transaction() as tx:
                await tx.carry(send, lambda receipt: receipt)
        status = await asyncio.to_thread(cluster.status, 1)
        assert ("votes_from_memory" in status.counters) == coordinator_log
        assert await host.transact(lambda tx: tx.call(1, "gate", "")) == b"%d" % ROUNDS
    serving.cancel()
