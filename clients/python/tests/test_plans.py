# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""What the owner of a plan makes of a daemon that is old, or leaves its commit undecided.

The conformance suite runs plans on a real cluster.
"""

import asyncio

import pytest
from mock_daemon import daemon_for, txn

from amalgam import AsyncHost, Plan, Refused, RepliesLost, TxnId
from amalgam._wire import local_pb2 as local
from amalgam._wire import txn_pb2


def owner(**options):
    """A client that runs a plan, and the queue that gets what that returns or raises."""
    told = asyncio.Queue()

    async def client(path):
        async with AsyncHost(path) as host:
            running = host.run_plan(Plan().call(1, "stock", "take tea"), **options)
            told.put_nowait(*await asyncio.gather(running, return_exceptions=True))

    return client, told


async def begin(daemon, sequence, is_proved=True):
    """Gives the plan, and the tag of its Commit."""
    begin = await daemon.hears("begin")
    begun = local.Begun(tag=begin.tag, txn=txn(sequence), age=1, is_plan_proved=is_proved)
    daemon.tell(begun=begun)
    return begin.plan, (await daemon.hears("commit")).tag


async def resolve(daemon, commit, outcome):
    daemon.tell(finished=local.Finished(tag=commit, outcome=txn_pb2.OUTCOME_UNDECIDED))
    daemon.tell(known=local.Known(tag=(await daemon.hears("ask_outcome")).tag, outcome=outcome))


@pytest.mark.anyio
async def test_a_daemon_that_ignores_the_plan_is_not_asked_to_commit():
    client, told = owner()
    async with daemon_for(client) as daemon:
        daemon.tell(begun=local.Begun(tag=(await daemon.hears("begin")).tag, txn=txn(1), age=1))
        error = await told.get()
        assert isinstance(error, Refused)
        assert "upgrade" in str(error)


@pytest.mark.anyio
async def test_the_replies_are_those_of_the_try_that_has_committed():
    client, told = owner()
    async with daemon_for(client) as daemon:
        for sequence, outcome in [(1, txn_pb2.OUTCOME_ABORTED), (2, txn_pb2.OUTCOME_COMMITTED)]:
            _, commit = await begin(daemon, sequence)
            daemon.tell(plan_report=local.PlanReport(txn=txn(sequence), replies=[b"%d" % sequence]))
            await resolve(daemon, commit, outcome)
        committed = await told.get()
        assert (committed.id, committed.replies) == (TxnId(0, 1, 2), [b"2"])


@pytest.mark.anyio
async def test_an_unproved_id_is_never_asked_about_and_lost_replies_fail_only_who_reads_them():
    client, told = owner()
    async with daemon_for(client) as daemon:
        _, commit = await begin(daemon, 1, is_proved=False)
        daemon.tell(finished=local.Finished(tag=commit, outcome=txn_pb2.OUTCOME_UNDECIDED))
        _, commit = await begin(daemon, 2)
        await resolve(daemon, commit, txn_pb2.OUTCOME_COMMITTED)
        committed = await told.get()
        assert committed.id == TxnId(0, 1, 2)
        with pytest.raises(RepliesLost, match="has committed"):
            _ = committed.replies


@pytest.mark.anyio
async def test_lost_replies_are_fetched_by_their_key():
    client, told = owner(key="k", at=(1, "stock"))
    async with daemon_for(client) as daemon:
        first, commit = await begin(daemon, 1)
        await resolve(daemon, commit, txn_pb2.OUTCOME_COMMITTED)
        second, commit = await begin(daemon, 2)
        assert [first.key.must_be_saved, second.key.must_be_saved] == [False, True]
        daemon.tell(plan_report=local.PlanReport(txn=txn(2), replies=[b"8"]))
        daemon.tell(finished=local.Finished(tag=commit, outcome=txn_pb2.OUTCOME_COMMITTED))
        committed = await told.get()
        assert (committed.id, committed.replies) == (TxnId(0, 1, 1), [b"8"])


def test_a_call_in_neither_form_is_not_added():
    for arguments in [(1, "stock"), ("stock", "stock", "take tea"), (1, b"stock", "take tea")]:
        with pytest.raises(TypeError, match="takes"):
            Plan().call(*arguments)


@pytest.mark.anyio
async def test_plans_whose_ids_differ_only_in_their_birth_hosts_get_their_own_replies():
    told = asyncio.Queue()

    async def client(path):
        async with AsyncHost(path) as host:
            runs = [host.run_plan(Plan().call(1, "stock", "take tea")) for _ in range(2)]
            told.put_nowait(await asyncio.gather(*runs, return_exceptions=True))

    async with daemon_for(client) as daemon:
        ids = [txn_pb2.TxnId(birth=birth, term=1, sequence=1) for birth in (0, 1)]
        begins = [await daemon.hears("begin") for _ in ids]
        for begin, plan in zip(begins, ids, strict=True):
            daemon.tell(begun=local.Begun(tag=begin.tag, txn=plan, age=1, is_plan_proved=True))
        commits = [await daemon.hears("commit") for _ in ids]
        for plan in ids:
            daemon.tell(plan_report=local.PlanReport(txn=plan, replies=[b"%d" % plan.birth]))
        for commit in commits:
            daemon.tell(finished=local.Finished(tag=commit.tag, outcome=txn_pb2.OUTCOME_COMMITTED))
        first, second = await told.get()
        assert (first.replies, second.replies) == ([b"0"], [b"1"])
        assert [first.id.birth, second.id.birth] == [0, 1]
