# mypy: allow-untyped-defs, allow-untyped-calls, allow-incomplete-defs, no-check-untyped-defs
import subprocess
import sys
from concurrent.futures import Future, ThreadPoolExecutor, wait

import pytest
from cluster import Cluster
from helpers import once

import amalgam
from amalgam import Host, Transaction
from amalgam._link import Link


def test_a_checkpoint_keeps_its_work_and_its_locks(cluster: Cluster, host: Host) -> None:
    cluster.serve(1, "bank")
    cluster.serve(2, "bank")

    def work(tx: Transaction) -> None:
        tx.call(1, "bank", "add written 1")
        tx.call(2, "bank", "count read")
        tx.call(2, "inventory", "add tea 1")
        tx.checkpoint()
        others.append(threads.submit(once, host, 1, "bank", "count written"))
        others.append(threads.submit(once, host, 2, "bank", "add read 1"))
        assert not wait(others, timeout=0.3).done
        assert (tx.call(1, "bank", "add written 10"), tx.checkpoints) == (b"11", 1)
        tx.call(1, "bank", "raise Overload")

    others: list[Future[str]] = []
    with ThreadPoolExecutor() as threads, pytest.raises(amalgam.Overload), host.transaction() as tx:
        work(tx)
    assert [other.result() for other in others] == ["1", "1"]
    with host.transaction() as tx:
        for _ in range(3):
            tx.call(1, "bank", "add written 1")
            tx.checkpoint()
    cluster.restart_daemon(1)
    assert (once(host, 1, "bank", "count written"), once(host, 2, "inventory", "count tea")) == (
        "4",
        "1",
    )


def test_a_transaction_outlives_the_process_that_hands_it_over(
    cluster: Cluster, host: Host
) -> None:
    script = f"""
import amalgam
with amalgam.Host({str(cluster.socket(0))!r}).transaction() as tx:
    tx.call(1, "inventory", "add tea 1")
    print(tx.hand_over())
"""
    token = subprocess.check_output([sys.executable, "-c", script], text=True).strip()
    with host.take_over(token) as tx:
        assert tx.call(1, "inventory", "add tea 1") == b"2"
        with pytest.raises(amalgam.Refused), host.take_over(token):
            pass
    assert once(host, 1, "inventory", "count tea") == "2"


def test_work_that_may_be_retried_cannot_checkpoint(host):
    def work(tx):
        tx.call(1, "inventory", "add tea 1")
        tx.checkpoint()

    with pytest.raises(amalgam.Refused):
        host.transact(work)
    assert once(host, 1, "inventory", "count tea") == "0"


def test_a_checkpoint_that_has_committed_returns_although_its_answer_is_lost(host):
    steps = []
    with pytest.raises(amalgam.Failure), host.transaction() as tx:
        tx.call(1, "inventory", "add tea 1")
        link = tx._caller._link
        link.on_data = lambda _: link.close()
        tx.checkpoint()
        steps.append("checkpoint")
        tx.call(1, "inventory", "add tea 1")
    assert (steps, once(host, 1, "inventory", "count tea")) == (["checkpoint"], "1")


@pytest.mark.anyio
async def test_a_step_whose_heir_was_lost_has_no_committed_id(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def lose_the_answer(link: Link, request: object) -> None:
        await link.ask(request)
        link.close()

    async with amalgam.AsyncHost(cluster.socket(0)) as host:
        with pytest.raises(amalgam.Failure, match="locks were lost"):
            async with host.transaction() as tx:
                await tx.call(1, "inventory", "add tea 1")
                monkeypatch.setattr("amalgam._transaction.ask_to_own", lose_the_answer)
                await tx.checkpoint()
        assert (tx.checkpoints, await host.resolve(str(tx.id))) == (1, False)
