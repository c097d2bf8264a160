"""The owners, and the recorder. A checkpoint ends an attempt, and its heir is the next try of the same transaction."""

import asyncio
import contextlib
import itertools
import random

import amalgam
from record import SECOND, cell, committed, is_one_request, name, places
from traffic import add, read

from .one_request import run_plan, with_ways_of
from .recording import Abandon, Recording, ending
from .rejections import in_python, in_rust
from .steps import Steps, Unreachable, accepted_forgeries

AT_ONCE_MAX = 400
PATIENCE_S = 0.3  # After this long an owner asks other hosts.


class Player:
    def __init__(self, cluster, trace):
        self.cluster, self.now, self.due = cluster, cluster.now, trace[1:]
        self.plans, self.history, self.running, self.links = [], [], [], {}
        self.room, self.extra_ids = asyncio.Semaphore(AT_ONCE_MAX), itertools.count(10**7)
        self.owners = {}

    def link(self, socket):
        if socket not in self.links:
            self.links[socket] = amalgam.AsyncHost(socket, patience=PATIENCE_S)
        return self.links[socket]

    async def load(self):
        for plan in self.due:
            await asyncio.sleep((plan["at_us"] - self.now()) / SECOND)
            if not self.cluster.resting:
                self.start(plan)

    def start(self, plan):
        self.plans.append(plan)
        self.running.append(asyncio.create_task((self.reject if plan.get("rejects") else self.transact)(plan)))

    def start_now(self, steps, birth, **fields):
        self.start({"id": next(self.extra_ids), "at_us": self.now(), "from": birth, "steps": steps, **fields})

    async def commits_now(self, steps, birth, **fields):
        plan = {"id": next(self.extra_ids), "at_us": self.now(), "from": birth, "steps": steps, **fields}
        self.plans.append(plan)
        return committed(await self.transact(plan))

    async def transact(self, plan):
        for number in range(plan.get("retries", 0) + 1):
            async with self.room:
                attempt = await self.attempt(plan, number)
            if attempt["outcome"] == "unknown":
                await self.resolve(attempt)
            if attempt.get("resolved", attempt["outcome"]) != "aborted" or attempt.get("reason") == "requested":
                break
            await asyncio.sleep(min(0.5, 0.01 * 2**number))
        written = [cell(op) for op in attempt["ops"] if op["op"] == "add"]
        if plan.get("look_after") and committed(attempt) and written:
            # The narrowest race: one plain read on the cell's own host, straight after the acknowledgement.
            for each in written:
                self.start_now([read(each) | {"unlocked": True}], each[0])
        return attempt

    async def reject(self, plan):
        socket = self.cluster.socket(plan["from"])
        async with self.room:
            owner = in_rust if self.cluster.rust_owners and plan["id"] % 3 else in_python
            for attempt in await owner(self, plan, socket):
                self.note_old_copy(attempt, socket)

    def note_id(self, attempt, tx):
        """Cycles name the id that the daemons use. To read `tx.id` so early would add a proof to the work."""
        attempt["txn"] = str(getattr(tx, "_txn", None) or tx.id)
        self.owners[id(attempt)] = tx

    def shown_id(self, attempt):
        """The id that its owner has, now that it has ended or asked to commit. Without a proof that is a stand-in."""
        tx = self.owners.get(id(attempt))
        return str(tx.id) if str(getattr(tx, "_txn", None)) == attempt["txn"] else attempt["txn"]

    def note_old_copy(self, attempt, socket):
        if (current := self.cluster.machines.get(attempt["from"])) and current.socket != socket:
            attempt["on_old_copy"] = True

    def begin(self, plan, number, **fields):
        times = {"due_us": plan["at_us"], "begin_us": self.now()}
        self.history.append({"id": plan["id"], "try": number, "from": plan["from"], **times, "ops": [], **fields})
        return self.history[-1]

    async def attempt(self, plan, number):
        socket, attempt = self.cluster.socket(plan["from"]), self.begin(plan, number)
        async with contextlib.AsyncExitStack() as cleanup:

            def own_link():
                host = amalgam.AsyncHost(socket, timeout=plan.get("timeout_ms", 10_000) / 1000, patience=PATIENCE_S)
                cleanup.push_async_callback(host.close)
                return host

            host = own_link() if plan.keys() & {"timeout_ms", "end", "changes_hands"} else self.link(socket)
            if plan.get("by_gateway"):
                host = self.cluster.machines[plan["from"]].gateway
            host = with_ways_of(plan, host, self.cluster.services, attempt)
            try:
                if is_one_request(plan):
                    await run_plan(self, host, plan, attempt)
                    return attempt
                async with contextlib.AsyncExitStack() as block:
                    tx = await block.enter_async_context(host.transaction())
                    self.note_id(attempt, tx)
                    for step in plan["steps"]:
                        if step["op"] == "checkpoint":
                            attempt["commit_us"], before = self.now(), tx.checkpoints
                            try:
                                await tx.checkpoint()
                                if str(tx.id) == attempt["txn"]:  # It has no heir, and this says why.
                                    await tx.confirm()
                            finally:
                                if tx.checkpoints > before:  # Then an abort is the heir's.
                                    attempt.update(outcome="committed", end_us=self.now())
                                    heir = {"heir_of": name(attempt), "begin_us": attempt["commit_us"]}
                                    attempt = self.begin(plan, attempt["try"] + 1, **heir)
                            self.note_id(attempt, tx)
                        elif step["op"] == "hand_over":
                            token = await tx.hand_over()
                            await block.aclose()
                            await host.close()
                            host = own_link()
                            tx = await block.enter_async_context(host.take_over(token))
                            self.note_id(attempt, tx)
                        else:
                            await Recording(self.cluster, tx, attempt).step(step)
                    if plan.get("end") == "abandon":
                        await host.close()
                    if "end" in plan:
                        raise Abandon
                    attempt["commit_us"] = self.now()
                    cleanup.callback(asyncio.create_task(self.ask_around(attempt)).cancel)
                attempt.update(outcome="committed")
            except amalgam.OutcomeUnknown:
                attempt.update(outcome="unknown")
            except amalgam.Aborted as abort:
                attempt.update(ending(abort))
            except Abandon:
                attempt.update(outcome="aborted", reason="requested")
            except (amalgam.Error, Unreachable) as error:
                attempt.update(outcome="aborted", reason="failure", detail=repr(error))
            finally:
                attempt["end_us"] = self.now()
                self.note_old_copy(attempt, socket)
        return attempt

    async def ask(self, attempt, patience, takes_unknown=False):
        """What other hosts say, each time another one. "unknown" is a host's answer, and None the lack of one."""
        give_up = self.now() + patience
        while (asked := self.now()) < give_up:
            host = random.choice([each for each in self.cluster.machines if each != attempt["from"]])
            try:
                answer = self.link(self.cluster.socket(host)).resolve(amalgam.TxnId.parse(self.shown_id(attempt)))
                return "committed" if await asyncio.wait_for(answer, 2 * PATIENCE_S) else "aborted"
            except amalgam.OutcomeUnknown:
                if takes_unknown and self.now() - asked < PATIENCE_S * SECOND / 2:  # The SDK also says that when it gives up.
                    return "unknown"
            except (amalgam.Error, TimeoutError):
                pass
            await asyncio.sleep(0.02)
        return None

    async def ask_around(self, attempt):
        """An owner whose daemon stands still hears nothing from it, however soon the others decide."""
        await asyncio.sleep(1)
        if await self.ask(attempt, 30 * SECOND):
            attempt["decided_us"] = self.now()

    async def resolve(self, attempt):
        if answer := await self.ask(attempt, 90 * SECOND):
            attempt.update(resolved=answer, resolved_us=self.now())

    async def quiet(self):
        while self.running:
            await self.running.pop()

    def name_cycles(self):
        names = {attempt["txn"]: name(attempt) for attempt in self.history if "txn" in attempt}
        for attempt in self.history:
            if "cycle" in attempt:
                attempt["cycle"] = [name(attempt) if txn == attempt["txn"] else names.get(txn, txn) for txn in attempt["cycle"]]

    async def finish(self):
        await self.quiet()
        hosts = list(self.cluster.machines)
        for host in hosts:
            steps = [add((host, service, f"roll{host}"), 1) for service in range(len(self.cluster.services))]
            self.start_now(steps, host, retries=12, must_commit=True)
        await self.quiet()
        attempts = list(self.history)
        written = {cell(op) for attempt in attempts for op in attempt["ops"] if op["op"] == "add"}
        readers = {each: host for each in written for host in places(self.cluster.header, each) if host in hosts}
        await asyncio.gather(*map(self.read_last, readers, readers.values()))
        give_up = self.now() + 30 * SECOND
        await asyncio.gather(*(self.ask_again(each, give_up) for each in attempts if "txn" in each))
        self.cluster.expect("the number of forged tokens that were accepted", 0, len(accepted_forgeries))
        accepted_forgeries.clear()
        for link in self.links.values():
            await link.close()

    async def read_last(self, address, host):
        async def look(tx):
            return await Steps(self.cluster.root, self.cluster.services, tx, None).call(read(address))

        async with self.room:
            for _ in range(3):
                with contextlib.suppress(amalgam.Error):
                    [saw] = await self.link(self.cluster.socket(host)).transact(look)
                    return self.history.append({"final": dict(zip(("host", "service", "key"), address)), "saw": saw})

    async def ask_again(self, attempt, give_up):
        async with self.room:
            attempt["remembered"] = await self.ask(attempt, give_up - self.now(), takes_unknown=True)
