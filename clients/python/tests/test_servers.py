import asyncio
import signal

import pytest
from cluster import Cluster, eventually
from helpers import Interrupted, once, once_async, serving
from services import bank

import amalgam
from amalgam import AsyncHost, Host, TxnId, store
from amalgam.server import Call, Server, Style, Vote


class Gate(Server):
    """Holds up a commit: it votes only when it is told how."""

    def __init__(self) -> None:
        self.ballot: asyncio.Future[Vote] = asyncio.Future()
        self.last_words: list[tuple[int, str, str]] = []
        self.ends: asyncio.Queue[tuple[TxnId, bool]] = asyncio.Queue()

    async def handle(self, call: Call, request: bytes) -> bytes:
        return request

    async def vote(self, call: Call) -> Vote:
        while self.last_words:
            await call.call(*self.last_words.pop())
        return await self.ballot

    def end(self, txn: TxnId, committed: bool) -> None:
        self.ends.put_nowait((txn, committed))


def test_a_recoverable_store_survives_and_a_volatile_one_starts_empty(
    cluster: Cluster, host: Host
) -> None:
    names = ["bank", "cache"]
    for name in names:
        cluster.serve(1, name)
        once(host, 1, name, "add kept 5; add gone 1")
        once(host, 1, name, "delete gone")
        with pytest.raises(amalgam.Vetoed), host.transaction() as tx:
            tx.call(1, name, "add kept 100")
            tx.call(1, name, "raise Bug")
        assert once(host, 1, name, "count kept") == "5"
    cluster.restart_daemon(1)
    assert [once(host, 1, name, "add kept 1") for name in names] == ["6", "1"]
    for name in names:
        cluster.kill_service(1, name)
        cluster.serve(1, name)
    assert [once(host, 1, name, "count kept") for name in names] == ["6", "0"]
    assert once(host, 1, "bank", "count gone") == "0"


@pytest.mark.anyio
@pytest.mark.parametrize("vote", [Vote.VOLATILE, Vote.ABORT])
# A store on the coordinator log is in doubt like a plain one if Prepare passes through its host.
@pytest.mark.parametrize(("name", "more"), [("plain", ""), ("bank", "; call 2 plain count a")])
async def test_recovery_retakes_the_locks_of_what_is_in_doubt(
    cluster: Cluster, vote: Vote, name: str, more: str
) -> None:
    cluster.serve(2, "plain")
    cluster.serve(1, name)
    gate = Gate()

    async def pay() -> None:
        async with host.transaction() as tx:
            await tx.call(1, name, f"add a 5{more}")
            await tx.call(0, "gate", "")

    async with (
        serving(cluster, 0, "gate", Style.TWO_PHASE, gate),
        AsyncHost(cluster.socket(0)) as host,
    ):
        payment = asyncio.create_task(pay())
        await asyncio.to_thread(eventually, lambda: cluster.status(1).in_doubt)
        cluster.kill_service(1, name)
        cluster.serve(1, name)
        reader = asyncio.create_task(once_async(host, 1, name, "count a"))
        assert await once_async(host, 1, name, "count other") == "0"
        await asyncio.sleep(0.1)
        assert not reader.done() and not payment.done()
        gate.ballot.set_result(vote)
        await asyncio.wait([payment])
        if vote is Vote.ABORT:
            assert isinstance(payment.exception(), amalgam.Vetoed) and await reader == "0"
        else:
            assert payment.exception() is None and await reader == "5"


@pytest.mark.settings(checkpoint_bytes=10_000)
def test_checkpoints_keep_what_is_committed_and_what_is_undecided(
    cluster: Cluster, host: Host
) -> None:
    def checkpoints() -> int:
        return cluster.status(1).counters.get("checkpoints", 0)

    cluster.serve(1, "bank")
    once(host, 1, "bank", "add old 1; add gone 1; fill big 3 300000")
    eventually(checkpoints)
    once(host, 1, "bank", "delete gone")
    for round in range(3):
        before = checkpoints()
        # The second is still undecided when the first lets the checkpoint begin.
        with host.transaction() as outlasting:
            with host.transaction() as delaying:
                delaying.call(1, "bank", "add delaying 1")
                for _ in range(8):
                    once(host, 1, "bank", "fill big 3 300000")
                outlasting.call(1, "bank", "add outlasting 1")
            eventually(lambda: checkpoints() > before)  # noqa: B023
        cluster.kill_service(1, "bank")
        cluster.serve(1, "bank")
        keys = ("old", "gone", "delaying", "outlasting")
        counts = [int(once(host, 1, "bank", f"count {key}")) for key in keys]
        assert counts == [1, 0, round + 1, round + 1]
    assert once(host, 1, "bank", "count big2") == "7" * 300_000


def test_a_transaction_may_be_far_larger_than_a_record(cluster: Cluster, host: Host) -> None:
    cluster.serve(1, "bank")
    once(host, 1, "bank", "fill big 6000 1000")
    cluster.kill_service(1, "bank")
    cluster.serve(1, "bank")
    assert {once(host, 1, "bank", f"count big{n}") for n in (0, 3000, 5999)} == {"7" * 1000}


def test_half_a_call_never_commits(cluster: Cluster, host: Host) -> None:
    cluster.serve(1, "bank")
    with pytest.raises(amalgam.Rejected):
        once(host, 1, "bank", "count a; nonsense")
    with pytest.raises(amalgam.Vetoed, match="no such command"):
        once(host, 1, "bank", "add a 1; nonsense")
    assert once(host, 1, "bank", "count a") == "0"


def test_a_handler_that_ignores_its_abort_takes_no_lock(cluster: Cluster, host: Host) -> None:
    cluster.serve(1, "bank")
    with pytest.raises(amalgam.Timeout):
        once(Host(cluster.socket(0), timeout=0.5, patience=0), 1, "bank", "stubbornly add a 1")
    cluster.await_idle()
    assert once(Host(cluster.socket(0), patience=0), 1, "bank", "add a 1") == "1"


def test_a_handler_calls_other_servers(cluster: Cluster, host: Host) -> None:
    cluster.serve(1, "bank")
    assert once(host, 1, "bank", "add a 1; call 2 inventory add tea 4") == "4"
    assert once(host, 2, "inventory", "count tea") == "4"


@pytest.mark.anyio
async def test_a_late_call_may_use_its_locks_but_take_no_new_one(cluster: Cluster) -> None:
    cluster.serve(1, "bank")
    gate = Gate()
    gate.ballot.set_result(Vote.READ_ONLY)

    async def commit_with(last_words: str) -> None:
        gate.last_words.append((1, "bank", last_words))
        async with host.transaction() as tx:
            await tx.call(1, "bank", "add a 1")
            await tx.call(2, "gate", "")

    async with (
        serving(cluster, 2, "gate", Style.TWO_PHASE, gate),
        AsyncHost(cluster.socket(0)) as host,
    ):
        await commit_with("add a 10")
        with pytest.raises(amalgam.Vetoed, match="new lock"):
            await commit_with("quietly add b 1")
        cluster.restart_daemon(1)
        assert await once_async(host, 1, "bank", "count a") == "11"


@pytest.mark.anyio
@pytest.mark.parametrize(
    ("style", "hears"), [(Style.IMMEDIATE, False), (Style.STANDARD, True), (Style.DELAYED, True)]
)
async def test_a_one_phase_server_hears_the_end(
    cluster: Cluster, style: Style, hears: bool
) -> None:
    gate = Gate()
    async with serving(cluster, 1, "gate", style, gate), AsyncHost(cluster.socket(0)) as host:
        async with host.transaction() as tx:
            assert await tx.call(1, "gate", "echo") == b"echo"
            await tx.call(2, "inventory", "add tea 1")
        assert await gate.ends.get() == (tx.id, hears)


@pytest.mark.anyio
async def test_serve_gives_up_where_it_could_only_do_harm(cluster: Cluster) -> None:
    socket = cluster.socket(1)
    with pytest.raises(amalgam.Refused, match="at most 128 bytes"):
        await store.serve("x" * 200, bank, socket=socket)
    cluster.serve(1, "bank")
    async with AsyncHost(socket) as host:
        await once_async(host, 1, "bank", "add a 1")
    cluster.kill_service(1, "bank")
    with pytest.raises(amalgam.Unrecoverable):
        await store.serve("bank", bank, recoverable=False, socket=socket)


@pytest.mark.anyio
@pytest.mark.parametrize("is_declared", [False, True])
async def test_an_abort_is_forced_first_unless_the_server_prepares_only_when_asked(
    cluster: Cluster, is_declared: bool
) -> None:
    gate, traits = Gate(), {"prepares_when_asked": True} if is_declared else {}
    async with (
        serving(cluster, 0, "gate", Style.TWO_PHASE, gate, **traits),
        AsyncHost(cluster.socket(0)) as host,
    ):
        with pytest.raises(Interrupted):
            async with host.transaction() as tx:
                await tx.call(0, "gate", "")
                for guardian in (1, 2):
                    cluster.signal_daemon(guardian, signal.SIGSTOP)
                raise Interrupted
        end = asyncio.ensure_future(gate.ends.get())
        heard, _ = await asyncio.wait([end], timeout=30 if is_declared else 2)
        for guardian in (1, 2):
            cluster.signal_daemon(guardian, signal.SIGCONT)
        assert bool(heard) == is_declared
        assert await end == (tx.id, False)
