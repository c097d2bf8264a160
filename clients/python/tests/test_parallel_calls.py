# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""A transaction's parallel calls at one server are serializable."""

import asyncio
from contextlib import nullcontext, suppress

import pytest
from helpers import once_async, serving, storing

from amalgam import AsyncHost, Vetoed
from amalgam.server import Server, Style, Vote, serve

pytestmark = pytest.mark.anyio


async def in_parallel(host, *requests):
    return await host.transact(lambda tx: asyncio.gather(*(tx.call(1, "s", r) for r in requests)))


async def test_parallel_calls_that_each_read_what_the_other_writes_do_not_both_commit(cluster):
    both_have_read = asyncio.Barrier(2)

    async def take_if_the_other_is_free(access, keys):
        is_free = await access.get_for_update(keys[:1]) is None
        await both_have_read.wait()
        if is_free:
            await access.put(keys[1:], "taken")
        return b""

    host = AsyncHost(cluster.socket(0))
    async with host, storing(cluster, 1, "s", take_if_the_other_is_free):
        with pytest.raises(Vetoed, match="no serial order"):
            await in_parallel(host, "ab", "ba")
        await in_parallel(host, "ab", "cd")


async def test_transact_commits_parallel_calls_that_read_a_key_and_then_add_to_it(cluster):
    async def count_up(access, _):
        seen = await access.count("n")
        await asyncio.sleep(0)
        await access.add("n", 1)
        return str(seen)

    async with AsyncHost(cluster.socket(0)) as host, storing(cluster, 1, "s", count_up):
        assert sorted(await in_parallel(host, "", "", "")) == [b"0", b"1", b"2"]


class Tally(Server):
    def __init__(self, start):
        self.locks, self.count, self.both_have_read = start.locks, 0, asyncio.Barrier(2)

    async def handle(self, call, request):
        if request == b"upgrade":
            await self.locks.acquire(call, b"count", exclusive=False)
            await self.both_have_read.wait()
        await self.locks.acquire(call, b"count", exclusive=True)
        if request == b"again":
            await call.call(1, "s", "")
        count = self.count
        await asyncio.sleep(0.05)
        self.count = count + 1
        return str(self.count)

    async def vote(self, call):
        return Vote.VOLATILE


async def test_a_servers_own_locks_keep_parallel_calls_apart_and_let_nested_ones_in(cluster):
    async def recover(start):
        return Tally(start)

    server = asyncio.create_task(serve("s", Style.TWO_PHASE, recover, socket=cluster.socket(1)))
    await asyncio.to_thread(cluster.await_server, 1, "s")
    async with AsyncHost(cluster.socket(0), timeout=60) as host:
        assert sorted(await in_parallel(host, "", "", "")) == [b"1", b"2", b"3"]
        assert await once_async(host, 1, "s", "again") == "5"
        with pytest.raises(Vetoed, match="no serial order"):
            await in_parallel(host, "upgrade", "upgrade")
    server.cancel()


@pytest.mark.anyio
async def test_parallel_calls_lose_no_update_in_a_store_one_hop_away(cluster):
    both_have_read = asyncio.Barrier(2)

    async def cell(access, value):
        if value:
            await access.put("n", value)
        return await access.get_for_update("n") or b"0"

    async def count_up(access, _):
        count = int(await access.tx.call(2, "cell", ""))
        await both_have_read.wait()
        return await access.tx.call(2, "cell", str(count + 1))

    host = AsyncHost(cluster.socket(0), timeout=60)
    async with host, storing(cluster, 1, "up", count_up), storing(cluster, 2, "cell", cell):
        with pytest.raises(Vetoed, match="one after the other"):
            async with host.transaction() as tx:
                await asyncio.gather(tx.call(1, "up", ""), tx.call(1, "up", ""))


@pytest.mark.parametrize("fans_out_at", ["owner", "handler"])
async def test_transact_makes_calls_whose_handlers_share_a_key_one_by_one(cluster, fans_out_at):
    tries = []

    async def cell(access, value):
        if value:
            await access.put("n", value)
        return await access.get_for_update("n") or b"0"

    async def count_up(access, request):
        if request:
            await asyncio.gather(*(access.tx.call(1, "up", "") for _ in range(3)))
            return b""
        count = int(await access.tx.call(2, "cell", ""))
        await asyncio.sleep(1.2 if len(tries) > 1 and count == 0 else 0)
        return await access.tx.call(2, "cell", str(count + 1))

    async def work(tx):
        tries.append(tx)
        requests = ["all"] if fans_out_at == "handler" else [""] * 3
        await asyncio.gather(*(tx.call(1, "up", it) for it in requests))

    host = AsyncHost(cluster.socket(0), timeout=60, patience=120)
    async with host, storing(cluster, 1, "up", count_up), storing(cluster, 2, "cell", cell):
        await host.transact(work)
        assert await once_async(host, 2, "cell", "") == "3"


async def test_calls_in_turn_commit_beside_a_slow_one(cluster):
    are_done = asyncio.Event()

    async def cell(access, value):
        await access.put("n", value)
        return b""

    async def front(access, value):
        if value:
            return await access.tx.call(2, "cell", value)
        await are_done.wait()
        return b""

    host = AsyncHost(cluster.socket(0), timeout=60)
    async with (
        host,
        storing(cluster, 2, "cell", cell),
        storing(cluster, 1, "front", front),
        host.transaction() as tx,
        asyncio.TaskGroup() as group,
    ):
        group.create_task(tx.call(1, "front", ""))
        await tx.call(1, "front", "1")
        await tx.call(1, "front", "2")
        are_done.set()


@pytest.mark.parametrize("is_in_turn", [False, True])
async def test_a_call_in_the_background_is_not_overwritten(cluster, is_in_turn):
    has_read = asyncio.Event()

    async def till(access, request):
        if request == b"deposit":
            await has_read.wait()
            await access.put("n", str(int(await access.get_for_update("n") or 0) + 1))
        elif request:
            await access.put("n", request)
        else:
            seen = await access.get("n") or b"0"
            has_read.set()
            return seen
        return b""

    async with AsyncHost(cluster.socket(0), timeout=60) as host, storing(cluster, 1, "s", till):
        with pytest.raises(Vetoed, match="would overwrite"):
            async with host.transaction() as tx:
                tx._turn = asyncio.Lock() if is_in_turn else None  # As in a retry.
                deposit = asyncio.create_task(tx.call(1, "s", "deposit"))
                seen = await tx.call(1, "s", "")
                await deposit
                await tx.call(1, "s", str(int(seen) + 1))


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


# Known issue: journal/bugs/setter-that-reads-overwrites-a-background-call.md
@pytest.mark.xfail(raises=Stands, strict=True)
async def test_a_call_in_the_background_is_not_overwritten_by_a_setter_that_reads(cluster):
    has_read = asyncio.Event()

    async def till(access, request):
        if request == b"deposit":
            await has_read.wait()
            await access.put("n", str(int(await access.get_for_update("n") or 0) + 1))
            return b""
        old = await access.get("n") or b"0"
        if request:
            await access.put("n", request)
        has_read.set()
        return old

    async with AsyncHost(cluster.socket(0), timeout=60) as host, storing(cluster, 1, "s", till):
        with suppress(Vetoed):
            async with host.transaction() as tx:
                deposit = asyncio.create_task(tx.call(1, "s", "deposit"))
                seen = await tx.call(1, "s", "")
                await deposit
                await tx.call(1, "s", str(int(seen) + 1))
        if await once_async(host, 1, "s", "") == "1":
            raise Stands


async def test_a_call_that_is_cancelled_while_it_waits_for_its_turn_is_still_made(cluster):
    has_begun, may_end = asyncio.Event(), asyncio.Event()

    async def slow(access, _):
        has_begun.set()
        await may_end.wait()
        return b""

    async with AsyncHost(cluster.socket(0), timeout=60) as host, storing(cluster, 1, "s", slow):
        async with host.transaction() as tx:
            tx._turn = asyncio.Lock()  # As in a retry.
            first = asyncio.create_task(tx.call(1, "s", ""))
            second = asyncio.create_task(tx.call(2, "inventory", "add tea 1"))
            await has_begun.wait()
            second.cancel()
            await asyncio.wait([second])
            may_end.set()
            await first
        assert await once_async(host, 2, "inventory", "count tea") == "1"


class Purse(Server):
    """It takes none of the package's locks."""

    coins = 0

    async def handle(self, call, request):
        if request == b"again":
            await call.call(1, "s", "deposit")
        coins = self.coins
        await asyncio.sleep(0.02)
        self.coins = coins + bool(request)
        return str(self.coins)

    async def vote(self, call):
        return Vote.VOLATILE


@pytest.mark.parametrize("keeps_flows_apart", [False, True])
async def test_a_call_without_a_lock_counts_for_its_whole_server(cluster, keeps_flows_apart):
    async def part(tx):
        await tx.call(1, "s", "deposit")

    async def two_flows(tx):
        for _ in range(2):
            await asyncio.create_task(part(tx))

    purse, host = Purse(), AsyncHost(cluster.socket(0), timeout=60)
    purse.keeps_flows_apart = keeps_flows_apart
    async with host, serving(cluster, 1, "s", Style.TWO_PHASE, purse):
        if keeps_flows_apart:
            return await host.transact(two_flows)
        assert sorted(await in_parallel(host, *["deposit"] * 3)) == [b"1", b"2", b"3"]
        assert await once_async(host, 1, "s", "again") == "5"
        with pytest.raises(Vetoed, match=r"whole server.*keeps_flows_apart"):
            await host.transact(two_flows)


@pytest.mark.parametrize("voters", [[2], [2, 0]])
async def test_two_voters_lose_no_update(cluster, voters):
    class Teller(Server):
        def __init__(self):
            self.callers = set()

        async def handle(self, call, request):
            self.callers |= {call.id} if request == b"deposit" else set()
            return b""

        async def vote(self, call):
            if call.id in self.callers:
                await call.call(1, "s", str(int(await call.call(1, "s", "")) + 1))
            return Vote.VOLATILE

    async def cell(access, value):
        if value:
            await access.put("n", value)
        return await access.get("n") or b"0"

    async def work(tx):
        await tx.call(1, "s", "0")
        for voter in voters:
            await tx.call(voter, "teller", "deposit")

    async with (
        AsyncHost(cluster.socket(0), timeout=60) as host,
        storing(cluster, 1, "s", cell),
        serving(cluster, 2, "teller", Style.TWO_PHASE, Teller()),
        serving(cluster, 0, "teller", Style.TWO_PHASE, Teller()),
    ):
        with pytest.raises(Vetoed) if len(voters) > 1 else nullcontext():
            await host.transact(work)
        assert await once_async(host, 1, "s", "") == ("0" if len(voters) > 1 else "1")
