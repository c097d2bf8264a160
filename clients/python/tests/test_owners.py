import asyncio
import multiprocessing
import os
import signal
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import pytest
from cluster import Cluster
from helpers import once, once_async

import amalgam
from amalgam import AsyncHost, AsyncTransaction, Host, Transaction, TxnId
from amalgam._wire import local_pb2 as local


def test_a_block_commits_when_it_ends_and_aborts_when_it_raises(host: Host) -> None:
    with host.transaction() as committed:
        committed.call(1, "inventory", "add tea 5")
        with pytest.raises(amalgam.Rejected, match="0 of tea"):
            committed.call(2, "inventory", "take tea 1")
    with pytest.raises(KeyError), host.transaction() as aborted:
        aborted.call(1, "inventory", "add tea 100")
        raise KeyError
    assert once(host, 1, "inventory", "count tea") == "5"
    assert host.resolve(TxnId.parse(str(committed.id)))
    assert not host.resolve(aborted.id)
    with pytest.raises(amalgam.Refused, match="is over"):
        committed.call(1, "inventory", "add tea 1")


@pytest.mark.parametrize(
    "kind", [amalgam.Failure, amalgam.Timeout, amalgam.Overload, amalgam.Conflict]
)
def test_a_transient_abort_is_retried_at_the_same_age(
    cluster: Cluster, host: Host, kind: type[amalgam.Aborted]
) -> None:
    cluster.serve(1, "bank")
    ages, seen = [], []

    @host.transactional
    def pay(tx: Transaction, amount: int) -> bytes:
        ages.append(tx.age)
        balance = tx.call(1, "bank", f"add a {amount}")
        if len(ages) < 3:
            try:
                tx.call(1, "bank", f"raise {kind.__name__}")
            except amalgam.Aborted as error:
                seen.append(type(error))  # Swallowed, so it is the commit that fails.
        return balance

    assert pay(7) == b"7"
    assert ages == [ages[0]] * 3
    assert seen == [kind] * 2


@pytest.mark.parametrize(
    ("raised", "heard"), [("Bug", amalgam.Vetoed), ("Requested", amalgam.Requested)]
)
def test_a_lasting_abort_is_not_retried(
    cluster: Cluster, host: Host, raised: str, heard: type[amalgam.Aborted]
) -> None:
    cluster.serve(1, "bank")
    runs = []

    def work(tx: Transaction) -> None:
        runs.append(tx.id)
        tx.call(1, "bank", f"raise {raised}")

    with pytest.raises(heard, match="as asked"):
        host.transact(work)
    assert len(runs) == 1


def test_a_deadline_aborts_even_while_the_daemon_stands_still(cluster: Cluster) -> None:
    with Host(cluster.socket(0), timeout=0.3) as host:
        with pytest.raises(amalgam.Timeout), host.transaction() as tx:
            time.sleep(0.6)
        with pytest.raises(amalgam.Timeout), host.transaction() as tx:
            daemon = cluster.signal_daemon(0, signal.SIGSTOP)
            with suppress(amalgam.Timeout):
                tx.call(0, "inventory", "add tea 1")
        os.kill(daemon, signal.SIGCONT)
        with pytest.raises(amalgam.Timeout), host.transaction() as tx:
            cluster.signal_daemon(0, signal.SIGSTOP)
            time.sleep(1.4)  # To ask for a commit now would only make the outcome unknown.
        os.kill(daemon, signal.SIGCONT)
    with Host(cluster.socket(0)) as host:
        assert once(host, 0, "inventory", "count tea") == "0"


def test_patience_ends_with_the_last_error(tmp_path: Path) -> None:
    with pytest.raises(amalgam.Failure, match="nowhere"):
        Host(tmp_path / "nowhere", patience=0.2).transact(lambda _: None)


def test_a_wrong_request_harms_no_other_transaction(host: Host) -> None:
    with host.transaction() as tx:
        with pytest.raises(amalgam.Refused, match="over the limit"):
            tx.call(1, "inventory", bytes(9 << 20))
        with pytest.raises(amalgam.Refused, match="no host 77"):
            tx.call(77, "inventory", "count tea")
        with pytest.raises(ValueError):
            tx.call(-1, "inventory", "count tea")
        tx.call(1, "inventory", "add tea 1")


def test_a_forked_process_gets_a_connection_of_its_own(host: Host) -> None:
    with host.transaction() as tx:
        tx.call(1, "inventory", "add tea 1")
        arguments = (host, 1, "inventory", "add rum 1")
        child = multiprocessing.get_context("fork").Process(
            target=once, args=arguments, daemon=True
        )
        child.start()
        child.join(8)
    assert [once(host, 1, "inventory", f"count {sku}") for sku in ("tea", "rum")] == ["1", "1"]


@pytest.mark.anyio
async def test_commit_waits_for_a_call_that_was_abandoned(cluster: Cluster) -> None:
    async with AsyncHost(cluster.socket(0)) as host:
        async with host.transaction() as tx:
            call = asyncio.create_task(tx.call(1, "inventory", "add tea 1"))
            await asyncio.sleep(0)
            call.cancel()
        assert await once_async(host, 1, "inventory", "count tea") == "1"


@pytest.mark.anyio
async def test_cancelling_an_owner_at_any_step_leaves_nothing_behind(cluster: Cluster) -> None:
    async with AsyncHost(cluster.socket(0), timeout=600) as host:
        await once_async(host, 1, "inventory", "count tea")
        for steps in range(200):
            task = asyncio.create_task(once_async(host, 1, "inventory", "add tea 1"))
            for _ in range(steps):
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
        await asyncio.to_thread(cluster.await_idle)


@pytest.mark.anyio
async def test_a_task_group_of_transient_aborts_is_retried(cluster: Cluster) -> None:
    cluster.serve(1, "bank")
    requests = ["add a 1", "raise Overload"]

    async def work(tx: AsyncTransaction) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(tx.call(1, "bank", requests.pop()))
            group.create_task(tx.call(2, "inventory", "add tea 1"))

    async with AsyncHost(cluster.socket(0)) as host:
        await host.transactional(work)()
        assert await once_async(host, 2, "inventory", "count tea") == "1"


@asynccontextmanager
async def cutting_first_commit(
    cluster: Cluster, *, arrives: bool, stays: bool
) -> AsyncIterator[Path]:
    """A way to host 0 that breaks when it first carries a Commit, and then maybe `stays` broken."""
    cuts = 0

    async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonlocal cuts
        if cuts and stays:
            return writer.close()
        notices, requests = await asyncio.open_unix_connection(cluster.socket(0))

        async def relay_notices() -> None:
            while data := await notices.read(1 << 16):
                writer.write(data)

        back = asyncio.create_task(relay_notices())
        with suppress(asyncio.IncompleteReadError):
            while True:
                length = await reader.readexactly(4)
                frame = await reader.readexactly(int.from_bytes(length, "little"))
                if not cuts and local.RequestFrame.FromString(frame).HasField("commit"):
                    cuts += 1
                    break
                requests.write(length + frame)
        back.cancel()
        await asyncio.wait([back])
        if arrives and local.RequestFrame.FromString(frame).HasField("commit"):
            requests.write(length + frame)
            await notices.read(1)
        writer.close()
        requests.close()

    path = cluster.directory / "relay"
    async with await asyncio.start_unix_server(relay, path):
        yield path
    assert cuts == 1


@pytest.mark.anyio
@pytest.mark.parametrize("blocking", [False, True])
@pytest.mark.parametrize("arrives", [False, True])
async def test_an_unknown_outcome_is_resolved_before_any_retry(
    cluster: Cluster, arrives: bool, blocking: bool
) -> None:
    bill = (1, "inventory", "add bills 1")
    async with cutting_first_commit(cluster, arrives=arrives, stays=False) as path:
        if blocking:
            with Host(path) as blocker:
                await asyncio.to_thread(once, blocker, *bill)
        else:
            async with AsyncHost(path) as host:
                await once_async(host, *bill)
    async with AsyncHost(cluster.socket(2)) as host:
        assert await once_async(host, 1, "inventory", "count bills") == "1"


@pytest.mark.anyio
async def test_an_outcome_that_stays_unknown_can_be_resolved_elsewhere(cluster: Cluster) -> None:
    async with cutting_first_commit(cluster, arrives=True, stays=True) as path:
        with pytest.raises(amalgam.OutcomeUnknown) as raised:
            await once_async(AsyncHost(path, patience=1), 1, "inventory", "add bills 1")
    async with AsyncHost(cluster.socket(2)) as host:
        assert await host.resolve(raised.value.txn)


def test_a_rejection_is_passed_on_only_if_what_was_read_still_stands(
    cluster: Cluster, host: Host
) -> None:
    tries: list[amalgam.TxnId] = []

    def work(tx: Transaction) -> None:
        tries.append(tx.id)
        tx.call(1, "inventory", "count tea")
        if len(tries) == 1:
            cluster.restart_daemon(1)
        raise LookupError(len(tries) > 1)

    with pytest.raises(LookupError, match="True"):
        host.transact(work)


@pytest.mark.anyio
async def test_so_it_is_with_asyncio(cluster: Cluster) -> None:
    tries: list[amalgam.TxnId] = []

    async def work(tx: AsyncTransaction) -> None:
        tries.append(tx.id)
        await tx.call(1, "inventory", "count tea")
        await tx.confirm()
        if len(tries) == 1:
            await asyncio.to_thread(cluster.restart_daemon, 1)
        raise LookupError(len(tries) > 1)

    async with AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(LookupError, match="True"):
            await host.transact(work)


@pytest.mark.parametrize("blocks", [False, True])
@pytest.mark.anyio
async def test_an_exception_leaves_a_block_only_once_its_reads_are_confirmed(
    cluster: Cluster, blocks: bool
) -> None:
    def refuse(loses_lock: bool) -> None:
        with Host(cluster.socket(0), timeout=60) as host, host.transaction() as tx:
            tx.call(1, "inventory", "count tea")
            if loses_lock:
                cluster.restart_daemon(1)
            raise LookupError

    async def refuse_async(loses_lock: bool) -> None:
        async with AsyncHost(cluster.socket(0), timeout=60) as host, host.transaction() as tx:
            await tx.call(1, "inventory", "count tea")
            if loses_lock:
                await asyncio.to_thread(cluster.restart_daemon, 1)
            raise LookupError

    for loses_lock, error in [(False, LookupError), (True, amalgam.Transient)]:
        with pytest.raises(error):
            await (asyncio.to_thread(refuse, loses_lock) if blocks else refuse_async(loses_lock))
