# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""An owner is given no id, and no commit, that may be those of another history of its machine."""

import asyncio

import pytest
from mock_daemon import daemon_for

from amalgam import AsyncHost, Failure, OutcomeUnknown, Refused, TxnId
from amalgam._id import id_to_wire
from amalgam._wire import local_pb2 as local
from amalgam._wire import txn_pb2

ID = TxnId(0, 1, 1)


def owner(work):
    """A client that runs `work` in a block, and the queue that gets what the block raises."""
    told = asyncio.Queue()

    async def block(host):
        async with host.transaction() as tx:
            await work(tx)

    async def client(path):
        async with AsyncHost(path) as host:
            told.put_nowait(*await asyncio.gather(block(host), return_exceptions=True))

    return client, told


async def begin(daemon):
    daemon.tell(begun=local.Begun(tag=(await daemon.hears("begin")).tag, txn=id_to_wire(ID), age=1))


async def leave_commit_undecided(daemon):
    tag = (await daemon.hears("commit")).tag
    daemon.tell(finished=local.Finished(tag=tag, outcome=txn_pb2.OUTCOME_UNDECIDED))


@pytest.mark.anyio
async def test_the_outcome_of_an_unproved_id_is_never_asked_for():
    client, told = owner(lambda _: asyncio.sleep(0))
    async with daemon_for(client) as daemon:
        await begin(daemon)
        await leave_commit_undecided(daemon)
        assert isinstance(await told.get(), Failure)


@pytest.mark.anyio
async def test_an_id_whose_proof_fails_is_a_stand_in_and_nothing_commits():
    ids = []

    async def work(tx):
        ids.append(await asyncio.to_thread(lambda: tx.id))

    client, told = owner(work)
    async with daemon_for(client) as daemon:
        await begin(daemon)
        result = txn_pb2.CallResult(aborted=txn_pb2.Abort(reason=txn_pb2.REASON_FAILURE, detail=""))
        daemon.tell(returned=local.Returned(tag=(await daemon.hears("confirm")).tag, result=result))
        await daemon.hears("cancel")
        assert isinstance(await told.get(), Failure)
    assert ids == [TxnId(0, 1, 2**64 - 1)]


@pytest.mark.anyio
@pytest.mark.parametrize("is_its_own", [True, False])
async def test_a_commit_is_the_owners_only_if_its_receipt_has_committed_too(is_its_own):
    client, told = owner(lambda tx: tx.call(1, "stock", "add"))
    async with daemon_for(client) as daemon:
        await begin(daemon)
        tag, result = (await daemon.hears("call")).tag, txn_pb2.CallResult(reply=b"")
        daemon.tell(returned=local.Returned(tag=tag, result=result, receipt=7))
        await leave_commit_undecided(daemon)
        await answer_outcomes(daemon, [(1, True), (7, is_its_own)])
        assert isinstance(await told.get(), type(None) if is_its_own else OutcomeUnknown)


@pytest.mark.anyio
async def test_an_id_that_is_read_before_any_call_is_the_one_that_commits(cluster):
    async with AsyncHost(cluster.socket(0)) as host:
        for _ in range(2):
            async with host.transaction() as tx:
                early = tx.id
                await tx.call(1, "inventory", "add tea 1")
            assert early == tx.id
            assert await host.resolve(early)


@pytest.mark.anyio
async def test_an_id_can_be_read_at_once_beside_a_large_call_that_has_yet_to_leave():
    ids = asyncio.Queue()

    async def send_much(host):
        async with host.transaction() as tx:
            await tx.call(1, "stock", bytes(1_000_000))

    async def read_id(host):
        async with host.transaction() as tx:
            ids.put_nowait(tx.id)

    async def client(path):
        async with AsyncHost(path) as host, asyncio.TaskGroup() as tasks:
            tasks.create_task(send_much(host))
            tasks.create_task(read_id(host))

    async with daemon_for(client) as daemon:
        first, second = [(await daemon.hears("begin")).tag for _ in range(2)]
        daemon.tell(begun=local.Begun(tag=first, txn=id_to_wire(TxnId(0, 1, 2)), age=1))
        daemon.tell(begun=local.Begun(tag=second, txn=id_to_wire(ID), age=2))
        await daemon.hears("call")
        tag, result = (await daemon.hears("confirm")).tag, txn_pb2.CallResult(reply=b"")
        daemon.tell(returned=local.Returned(tag=tag, result=result))
        assert await ids.get() == ID


def test_a_reader_that_has_committed_has_had_no_effect(host):
    with host.transaction() as tx:
        tx.call(1, "inventory", "count tea")
    assert not host.resolve(tx.id)


async def answer_outcomes(daemon, outcomes):
    for sequence, has_committed in outcomes:
        asked = await daemon.hears("ask_outcome")
        assert asked.txn.sequence == sequence
        outcome = txn_pb2.OUTCOME_COMMITTED if has_committed else txn_pb2.OUTCOME_ABORTED
        daemon.tell(known=local.Known(tag=asked.tag, outcome=outcome))


@pytest.mark.anyio
@pytest.mark.parametrize("has_committed", [True, False])
async def test_a_reader_that_gets_no_answer_finds_its_commit_by_its_receipt(has_committed):
    client, told = owner(lambda tx: tx.call(1, "stock", "get"))
    async with daemon_for(client) as daemon:
        await begin(daemon)
        tag, result = (await daemon.hears("call")).tag, txn_pb2.CallResult(reply=b"")
        daemon.tell(returned=local.Returned(tag=tag, result=result, receipt=7))
        await leave_commit_undecided(daemon)
        await answer_outcomes(daemon, [(1, False), (7, has_committed)])
        assert isinstance(await told.get(), type(None) if has_committed else Failure)


@pytest.mark.anyio
async def test_a_saved_receipt_names_no_commit_of_other_calls(cluster):
    async with AsyncHost(cluster.socket(0)) as host, AsyncHost(cluster.socket(2)) as other:
        async with host.transaction() as tx:
            await tx.call(1, "inventory", "add tea 1")
            of_fewer_calls = tx.receipt
            await tx.call(1, "inventory", "add tea 1")
            saved = tx.receipt
        assert await other.resolve(saved)
        with pytest.raises(OutcomeUnknown):
            await other.resolve(of_fewer_calls)


@pytest.mark.anyio
async def test_an_unknown_outcome_names_the_owners_calls_and_not_only_its_id():
    client, told = owner(lambda tx: tx.call(1, "stock", "add"))
    async with daemon_for(client) as daemon:
        await begin(daemon)
        tag, result = (await daemon.hears("call")).tag, txn_pb2.CallResult(reply=b"")
        daemon.tell(returned=local.Returned(tag=tag, result=result, receipt=7))
        await leave_commit_undecided(daemon)
        await answer_outcomes(daemon, [(1, True), (7, False)])
        unknown = await told.get()
    assert (unknown.txn, unknown.receipt) == (ID, f"{ID}+7")
    assert unknown.receipt in str(unknown)


def test_work_with_a_key_gets_no_receipt_that_its_commit_would_outdate(host):
    with pytest.raises(Refused, match="repeat the request with its key"):
        host.transact(lambda tx: tx.receipt, key="has no receipt", at=(1, "inventory"))
