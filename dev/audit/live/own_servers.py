"""Servers of one's own, handlers that misbehave, and other promises that need more than cells."""

import asyncio
import contextlib
import itertools
import json

import amalgam
import httpx
from amalgam._wire import txn_pb2 as words
from traffic import add, read

from .by_the_book import light, steps_of
from .floods import ending
from .odd_requests import alone
from .scenarios import bad_disk, hail, scenario
from .wire import Line, Listener, spelled


@scenario
def servers_of_every_style(seed):
    """One of them holds its vote back, which shows who hears the end before the decision. Then it quits, for each reason."""

    async def script(cluster):
        one_phase = words.STYLE_STATELESS, words.STYLE_IMMEDIATE, words.STYLE_STANDARD, words.STYLE_DELAYED
        kinds = [*((style, None) for style in one_phase), *((words.STYLE_TWO_PHASE, vote) for vote in (words.VOTE_READ_ONLY, words.VOTE_VOLATILE))]
        for round in range(4):
            servers = [Listener(cluster, cluster.random.randrange(4), *kind) for kind in kinds]
            for server in servers:
                server.name += f", round {round}"
                await server.start()
            await asyncio.sleep(0.2)
            *_, reader, slow = servers
            reader.may_vote.set()
            host, ids = amalgam.AsyncHost(cluster.socket(round)), []

            async def work(before_the_end=lambda: None):
                async with host.transaction() as tx:
                    ids.append(str(tx.id))
                    await steps_of(cluster, tx).call(add((3, 1, f"styles {round}"), 1))
                    for server in servers:
                        await tx.call(server.host, server.name, b"")
                    before_the_end()

            def heard():
                return [server.ends.get(ids[-1]) for server in servers]

            committing = asyncio.create_task(ending(work()))
            while not committing.done() and not (ids and ids[-1] in servers[1].ends):
                await asyncio.sleep(0.02)
            await asyncio.sleep(0.4)
            cluster.expect("what is heard while a vote is out", [None, False, None, None, None, None], heard())
            slow.may_vote.set()
            cluster.expect("the end of the commit", "answered", await committing)
            await asyncio.sleep(1)
            cluster.expect("what is heard of a commit", [None, False, True, True, None, True], heard())
            for reason in ("Failure", "Timeout", "Vetoed", "Overload", "Conflict"):
                slow.may_vote.clear()
                abort = {"reason": words.Reason.Value(f"REASON_{reason.upper()}"), "detail": "it quits"}
                ended = await ending(work(lambda: slow.line.send(quit={"txn": slow.last, "abort": abort})))
                cluster.expect("the owner's word for a quit", reason, ended)
                slow.may_vote.set()
                await asyncio.sleep(0.3)
                cluster.expect("what the one-phase servers hear of an abort", [None, False, False, False], heard()[:4])
            cluster.expect("what a store beside them has counted", 1, await alone(cluster, 0, read((3, 1, f"styles {round}"))))
            await host.close()
            for server in servers:
                server.line.writer.close()

    return light(seed), script


class Diary:
    """A two-phase server that writes each call's text as a record. After each restart it is asked what it found."""

    def __init__(self, cluster, host, name, offers, coordinator_log):
        self.cluster, self.host, self.name, self.offers, self.coordinator_log = cluster, host, name, offers, coordinator_log
        self.committed, self.aborted, self.forced, self.taken, self.recoveries = set(), set(), set(), set(), 0
        self.serial, self.unended = itertools.count(), set()

    async def run(self):
        while True:
            line = None
            with contextlib.suppress(EOFError, OSError):
                line = await Line().open(self.cluster.socket(self.host))
                await self.serve(line, await self.recover(line))
            if line:
                line.writer.close()
            await asyncio.sleep(0.05)

    async def recover(self, line):
        owed = self.committed | self.forced
        attach = {"tag": 1, "name": self.name, "style": words.STYLE_TWO_PHASE, "coordinator_log": self.coordinator_log}
        attached, records = await line.ask(attach=attach), []
        start, in_doubt = attached.tail, {spelled(txn) for txn in attached.in_doubt}
        while start is not None:
            page = await line.ask(scan={"tag": 2, "from": start})
            records += page.records
            start = page.next if page.HasField("next") else None
        found = {record.data.decode() for record in records if not record.aborted}
        self.cluster.expect(f"the confirmed records that {self.name} lacks", [], sorted(owed - found))
        self.taken |= found - in_doubt
        self.unended, self.recoveries = in_doubt, self.recoveries + 1
        line.send(ready={})
        return attached.next

    async def serve(self, line, first):
        lsns, forcing = itertools.count(first), None
        while True:
            kind, notice = await line.next()
            if kind == "invoke":
                self.unended.add(txn := spelled(notice.txn))
                line.send(write={"lsn": next(lsns), "txn": notice.txn, "data": txn.encode()})
                offer = {"offer": words.VOTE_RECOVERABLE, "locks_are_logged": True} if self.offers else {}
                line.send(reply={"call": notice.call, "result": {"reply": b""}, **offer})
            elif kind == "prepare":
                line.send(ballot={"txn": notice.txn, "vote": words.VOTE_RECOVERABLE})
            elif kind == "forced":
                self.forced.add(forcing)
                forcing = None
            elif kind == "end":
                self.unended.discard(txn := spelled(notice.txn))
                (self.committed if notice.committed else self.aborted).add(txn)
                if not forcing and self.cluster.random.random() < 0.1:
                    forcing = f"outside {next(self.serial)}"
                    line.send(write={"lsn": next(lsns), "data": forcing.encode()})
                    line.send(force={"tag": 3})


@scenario
def own_servers_recover(seed):
    """With and without offers and the coordinator log, through kills of their daemons and lost or old disks."""

    async def script(cluster):
        ways = [(False, False), (True, False), (True, True)]
        diaries = [Diary(cluster, host, f"diary-{host}-{index}", *way) for host in range(4) for index, way in enumerate(ways)]
        tasks, is_over = [asyncio.create_task(diary.run()) for diary in diaries], False

        async def owner(birth):
            host = amalgam.AsyncHost(cluster.socket(birth), patience=0.3)
            while not is_over:
                called, txn = cluster.random.sample(diaries, 3), None
                try:
                    async with host.transaction() as tx:
                        txn = str(tx.id)
                        for diary in called:
                            await tx.call(diary.host, diary.name, b"")
                        if cluster.random.random() < 0.2:
                            raise amalgam.Rejected("the owner gives up")
                    for diary in called:
                        diary.committed.add(txn)
                except amalgam.OutcomeUnknown:
                    pass
                except amalgam.Error:
                    for diary in called:
                        diary.aborted.add(txn)
                await asyncio.sleep(0.02)
            await host.close()

        owners = [asyncio.create_task(owner(number % 4)) for number in range(12)]
        for kind in ("wipe", "rollback") * 2:
            async with hail(cluster, ["kill_manager", "kill_manager", "pause"], gap=0.9):
                await asyncio.sleep(3)
            await bad_disk(cluster, kind, asyncio.sleep(1))
        is_over = True
        await asyncio.gather(*owners)
        for host in range(4):
            await cluster.strike("kill_manager", host, 0.05)
            await cluster.settle()
        await asyncio.sleep(5)
        for diary in diaries:
            cluster.expect(f"what {diary.name} took for committed, though it aborted", [], sorted((diary.taken | diary.committed) & diary.aborted))
            cluster.expect(f"whose end {diary.name} has not heard", [], sorted(diary.unended))
            cluster.expect(f"whether {diary.name} did enough", True, diary.recoveries > 1 and len(diary.committed) > 10 and len(diary.forced) > 0)

        async def retire(*words):
            return (await cluster.amalgam("retire", diaries[0].name, "--socket", cluster.socket(0), *words)).returncode == 0

        cluster.expect("whether a server that runs is retired", False, await retire("--delete-its-data"))
        for task in tasks:
            task.cancel()
        await cluster.strike("kill_manager", 0, 0.05)
        await cluster.settle()
        await retire()
        line = await Line().open(cluster.socket(0))
        await diaries[0].recover(line)  # Without the flag nothing has gone.
        line.writer.close()
        await asyncio.sleep(1)
        cluster.expect("whether a server that has gone is retired", True, await retire("--delete-its-data"))

    return light(seed, settings="force_pace_us = 10000\n"), script


@scenario
def handlers_fail_or_dawdle(seed):
    """In both SDKs. One that fails behind HTTP vetoes, and one whose transaction aborts under it does nothing more."""

    async def script(cluster):
        host = amalgam.AsyncHost(cluster.socket(0))
        for service in (0, 1):
            cell = 1, service, "failed"

            async def work():
                async with host.transaction() as tx:
                    await steps_of(cluster, tx).call(add(cell, 1) | {"http": None, "misstep": "answers 500"})

            cluster.expect(f"the end of a 500 from service {service}", "Vetoed", await ending(work()))
            cluster.expect("what it left", 0, await alone(cluster, 0, read(cell)))
            transport = httpx.AsyncHTTPTransport(uds=f"{cluster.root}/1.{cluster.services[service]['name']}.http")
            async with httpx.AsyncClient(transport=transport, trust_env=False) as client:
                response = await client.get("http://cells/plain")
            cluster.expect("the answer without a token", [204, False], [response.status_code, "amalgam-receipt" in response.headers])
            for way in ({}, {"http": None}):
                cell = 1, service, f"dawdled {len(way)}"
                await alone(cluster, 0, add(cell, 1) | {"dawdles_us": 1500_000} | way, timeout=0.3)
                await asyncio.sleep(2)
                said = (cluster.machines[1].directory / f"{service}.txt").read_text()
                cluster.expect(f"whether a handler of service {service} went on after its abort", False, json.dumps(cell[2]) in said)
                cluster.expect("what it left", 0, await alone(cluster, 0, add(cell, 1), timeout=2))
        await host.close()

    return light(seed), script


@scenario
def forces_are_counted(seed):
    """While nothing else runs. Leeway of a quarter is for what the hosts force by the clock."""

    async def script(cluster):
        async def total(counter):
            lines = [await Line().open(cluster.socket(host)) for host in range(4)]
            counts = [(await line.ask(ask_status={"tag": 1})).counters.get(counter, 0) for line in lines]
            for line in lines:
                line.writer.close()
            return sum(counts)

        async def forces_each(step):
            host = amalgam.AsyncHost(cluster.socket(0))

            async def work(tx):
                for each in (1, 2):
                    await steps_of(cluster, tx).call(step((each, 1, "counted")))

            await host.transact(work)
            before = await total("forces")
            for _ in range(200):
                await host.transact(work)
            await host.close()
            return (await total("forces") - before) / 200

        await asyncio.sleep(2)
        cluster.resting = True
        await asyncio.sleep(2)
        late_before = await total("proofs_late")
        reading, writing = await forces_each(read), await forces_each(lambda cell: add(cell, 1))
        cluster.expect(f"whether a reader forces nothing, at {reading} each", True, reading < 0.25)
        cluster.expect(f"whether a commit forces once, at {writing} each", True, 0.75 < writing < 1.25)
        late = await total("proofs_late") - late_before
        cluster.expect(f"whether few proofs are late, at {late} in 400 transactions", True, late <= 20)

    return light(seed), script


@scenario
def begins_wait_half_their_time(seed):
    """Open transactions fill a host. First tries and retries must be answered within half of their timeout, and 100 ms for the way."""

    async def script(cluster):
        async def begin(timeout_ms, **fields):
            line, since = await Line().open(cluster.socket(0)), cluster.now()
            line.send(begin={"tag": 1, "timeout_ms": timeout_ms, **fields})
            kind, _ = await line.next()
            return line, kind, (cluster.now() - since) // 1000

        async def wait(timeout_ms, **fields):
            line, kind, took = await begin(timeout_ms, **fields)
            line.writer.close()
            cluster.expect(f"whether a begin of {timeout_ms} ms with {fields} was {kind} in time, after {took}", True, took <= timeout_ms / 2 + 100)
            return took

        await asyncio.sleep(2)
        cluster.resting = True
        await asyncio.sleep(1)
        holders = [asyncio.create_task(begin(60_000)) for _ in range(32)]
        await asyncio.sleep(1)
        ways = [{}, {"can_yield": True}, {"age": 0}, {"age": 1, "can_yield": True}]
        waits = await asyncio.gather(*(wait(timeout_ms, **way) for timeout_ms in (1000, 2000, 4000, 10_000, 20_000) for way in ways))
        cluster.expect("whether any had to wait", True, max(waits) > 400)
        for holder in holders:
            holder.result()[0].writer.close() if holder.done() else holder.cancel()

    return light(seed, settings="transactions_max = 32\n"), script


@scenario
def simulations_are_replayed(seed):
    async def script(cluster):
        for number in cluster.random.sample(range(10**6), 3):
            first, second = [(await cluster.amalgam("sim", "--seed", number, "--hosts", 4, "--trace")) for _ in range(2)]
            told = [(run.stdout + run.stderr).splitlines() for run in (first, second)]
            differences = [one for one, other in itertools.zip_longest(*told) if one != other]
            cluster.expect(f"how two runs of seed {number} differ in {len(told[0])} lines", [True, []], [len(told[0]) > 100, differences[:3]])
        await asyncio.sleep(2)

    return light(seed), script
