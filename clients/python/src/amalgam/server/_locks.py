"""Shared and exclusive locks, held until their transaction ends, and shown to the detector."""

import asyncio
import bisect
import itertools
from dataclasses import dataclass, field
from time import monotonic
from typing import Any

from .._errors import Overload, Unrecoverable, Vetoed
from .._id import TxnId, id_from_wire, id_to_wire
from .._link import Link
from .._wire import deadlock_pb2 as deadlock
from ._call import Call
from ._demand import Demand

#: A shorter wait costs no message.
_REPORT_AFTER_S = 0.002
_KEY_BYTES_MAX = 256
_CHANGES_MAX = 4096
#: A blocker counts as this much older than it is. So it goes first, and nobody is passed for ever.
_HEAD_START_US = 10_000_000
#: A reader looks so far into a queue for another, whose turn it shares.
_FRONT = 16


@dataclass(eq=False)
class _Claim:
    """One transaction's hold on a lock, or its wait for it. An upgrade is a second claim."""

    id: int
    txn: TxnId
    age: int
    exclusive: bool
    lock: "_Lock"
    standing: deadlock.Standing
    #: The lower goes first. A holder has none.
    turn: int = 0
    #: Set when it is granted or withdrawn.
    settled: asyncio.Event = field(default_factory=asyncio.Event)

    def conflicts_with(self, other: "_Claim") -> bool:
        return self.txn != other.txn and (self.exclusive or other.exclusive)

    def place(self) -> tuple[int, int, int]:
        return self.standing, self.turn, self.id

    def to_wire(self) -> deadlock.Claim:
        return deadlock.Claim(
            id=self.id,
            txn=id_to_wire(self.txn),
            age=self.age,
            exclusive=self.exclusive,
            standing=self.standing,
            turn=self.turn,
            is_busy=self.lock.is_busy,
        )


@dataclass(eq=False)
class _Lock:
    key: bytes
    holders: list[_Claim] = field(default_factory=list)
    #: In order of place: upgrades, and then the rest by their turns.
    waiters: list[_Claim] = field(default_factory=list)
    #: The latest turn that a newcomer has found at the head. It never falls while anybody is
    #: queued, so an old waiter that was given it is not passed for ever.
    least_turn: int = 0
    #: The number of the detector's copy. It has one from when a wait has lasted until none is left.
    queue: int | None = None
    #: As of when somebody last began to wait.
    is_busy: bool = False
    #: The last of the backlog that joined.
    backlog: _Claim | None = None

    def front_readers(self) -> list[_Claim]:
        return [claim for claim in self.waiters[:_FRONT] if not claim.exclusive]

    def turns_before(self, exclusive: bool) -> int | None:
        """How many turns would come before that of a newcomer, unless it need not wait."""
        if not (exclusive or self.waiters or self.holders[-1].exclusive):
            return None
        if (readers := self.front_readers()) and not exclusive:
            return self.waiters.index(readers[0])
        return len(self.waiters) - len(readers[1:])


class Locks:
    """One server's locks, for the life of one connection.

    Blockers are served first, and then the oldest. Only a blocker passes the head of a queue.
    Readers share a turn.
    """

    def __init__(self, link: Link) -> None:
        self._link = link
        self._ids = itertools.count(1)
        self._locks: dict[bytes, _Lock] = {}
        self._claims: dict[int, _Claim] = {}
        self._by_txn: dict[TxnId, dict[_Lock, list[_Claim]]] = {}
        #: The claims that each call's tasks wait for.
        self._waits: dict[Call, dict[_Claim, None]] = {}
        self._changes: list[deadlock.Change] = []
        self._demand = Demand()

    async def acquire(self, call: Call, key: bytes, *, exclusive: bool) -> None:
        """Waits for a lock, which the call's transaction then has until it ends."""
        while True:
            # A task can outlive its handler, and a handler can swallow its cancellation.
            call._ensure_open()
            own = self._own(call.id, key)
            held = [claim for claim in own if claim.standing == deadlock.STANDING_HOLDING]
            if any(claim.exclusive or not exclusive for claim in held):
                return
            if call.is_late:
                raise call._doom(Vetoed("it needed a new lock while votes were collected"))
            if len(held) < len(own):
                # A transaction has one place in a queue, however often it asks.
                await own[-1].settled.wait()
            elif not own and self._turns_away(call, key, exclusive):
                raise call._doom(Overload("a lock's queue is too long"))
            else:
                claim = self._enqueue(call.id, call.age, key, exclusive, call.is_blocker)
                if call.is_backlog:
                    claim.lock.backlog = claim
                call._has_waited |= not claim.settled.is_set()
                await self._wait(call, claim)

    def restore(self, txn: TxnId, key: bytes) -> None:
        """Gives a transaction that is in doubt its exclusive lock back, during recovery."""
        if not self._own(txn, key) and not self._enqueue(txn, 0, key, True).settled.is_set():
            raise Unrecoverable(f"{txn} shares a key with another transaction that is in doubt")

    def count(self, txn: TxnId) -> int:
        """How many keys a transaction holds or waits for."""
        return sum(1 for claims in self._by_txn.get(txn, {}).values() if claims)

    def _withdraw(self, call: Call) -> None:
        """Its handler has returned. A task may still wait, but the transaction does not."""
        for claim in self._waits.pop(call, ()):
            self._leave_queue(claim)

    def _release(self, txn: TxnId) -> None:
        for lock, claims in self._by_txn.pop(txn, {}).items():
            self._remove(lock, claims)

    def _bequeath(self, txn: TxnId, heir: TxnId) -> None:
        """The heir's claims have new ids, so no proof of a wait for the old holder covers them."""
        holding = deadlock.STANDING_HOLDING
        for lock, claims in self._by_txn.get(txn, {}).items():
            if held := [claim for claim in claims if claim.standing == holding]:
                claim = _Claim(next(self._ids), heir, 0, held[-1].exclusive, lock, holding)
                self._enter(claim)
                lock.holders.append(claim)
                self._report_claim(claim)

    def _answer(self, check: deadlock.Check) -> None:
        """Somebody may be aborted on this word, so it comes from the locks as they are now."""
        checked = deadlock.Checked(id=check.id, stands=all(map(self._stands, check.edges)))
        self._link.send(deadlock.ToDetector(checked=checked))

    def _stands(self, edge: deadlock.Edge) -> bool:
        wait, obstacle = self._claims.get(edge.wait), self._claims.get(edge.obstacle)
        return (
            wait is not None
            and obstacle is not None
            and (wait.txn, obstacle.txn) == (id_from_wire(edge.waiter), id_from_wire(edge.blocker))
            and wait.standing != deadlock.STANDING_HOLDING
            and wait.lock is obstacle.lock
            and obstacle.place() < wait.place()
            and wait.conflicts_with(obstacle)
        )

    def _turns_away(self, call: Call, key: bytes, exclusive: bool) -> bool:
        self._demand.tidy(now := monotonic())
        lock = self._locks.get(key)
        if lock is None or (turns := lock.turns_before(exclusive)) is None:
            return False
        has_backlog = lock.backlog is not None and not lock.backlog.settled.is_set()
        return self._demand.turns_away(now, key, turns, has_backlog, call)

    def _own(self, txn: TxnId, key: bytes) -> list[_Claim]:
        lock = self._locks.get(key)
        return self._by_txn.get(txn, {}).get(lock, []) if lock else []

    def _enqueue(
        self, txn: TxnId, age: int, key: bytes, exclusive: bool, is_blocker: bool = False
    ) -> _Claim:
        lock = self._locks.get(key) or self._locks.setdefault(key, _Lock(key))
        standing = deadlock.STANDING_UPGRADING if self._own(txn, key) else deadlock.STANDING_QUEUED
        head = next((it for it in lock.waiters if it.standing == deadlock.STANDING_QUEUED), None)
        lock.least_turn = max(head.turn, lock.least_turn) if head else 0
        turn = age if is_blocker else max(age + _HEAD_START_US, lock.least_turn)
        if not exclusive and (readers := lock.front_readers()):
            turn = min(turn, readers[0].turn)
        claim = _Claim(next(self._ids), txn, age, exclusive, lock, standing, turn)
        self._enter(claim)
        bisect.insort(lock.waiters, claim, key=_Claim.place)
        self._grant(lock)
        if not claim.settled.is_set():
            lock.is_busy = self._demand.is_busy(key)
            self._report_claim(claim)
        return claim

    def _enter(self, claim: _Claim) -> None:
        self._claims[claim.id] = claim
        self._by_txn.setdefault(claim.txn, {}).setdefault(claim.lock, []).append(claim)

    async def _wait(self, call: Call, claim: _Claim) -> None:
        if claim.settled.is_set():
            return
        alarm = asyncio.get_running_loop().call_later(_REPORT_AFTER_S, self._open, claim.lock)
        self._waits.setdefault(call, {})[claim] = None
        try:
            await claim.settled.wait()
        finally:
            alarm.cancel()
            self._waits.get(call, {}).pop(claim, None)
            self._leave_queue(claim)

    def _leave_queue(self, claim: _Claim) -> None:
        if not claim.settled.is_set():
            self._own(claim.txn, claim.lock.key).remove(claim)
            self._remove(claim.lock, [claim])

    def _remove(self, lock: _Lock, claims: list[_Claim]) -> None:
        for claim in claims:
            holds = claim.standing == deadlock.STANDING_HOLDING
            (lock.holders if holds else lock.waiters).remove(claim)
            del self._claims[claim.id]
            claim.settled.set()
            self._report(lock, remove=claim.id)
        for _ in range(self._grant(lock)):
            self._demand.note_handover(lock.key)
        if claims and not lock.holders:
            del self._locks[lock.key]

    def _grant(self, lock: _Lock) -> int:
        """Returns how many it has let in."""
        waiting = len(lock.waiters)
        while lock.waiters and not any(map(lock.waiters[0].conflicts_with, lock.holders)):
            claim = lock.waiters.pop(0)
            claim.standing, claim.turn = deadlock.STANDING_HOLDING, 0
            lock.holders.append(claim)
            claim.settled.set()
            self._report_claim(claim)
        if lock.queue is not None and not lock.waiters:
            self._report(lock, close=deadlock.Close())
            lock.queue = None
        return waiting - len(lock.waiters)

    def _open(self, lock: _Lock) -> None:
        if lock.queue is None and lock.waiters:
            lock.queue = next(self._ids)
            self._report(lock, open=deadlock.Open(key=lock.key[:_KEY_BYTES_MAX], pool=False))
            for claim in lock.holders + lock.waiters:
                self._report_claim(claim)

    def _report_claim(self, claim: _Claim) -> None:
        if claim.lock.queue is not None:
            self._report(claim.lock, put=claim.to_wire())

    def _report(self, lock: _Lock, **kind: Any) -> None:
        if lock.queue is not None:
            if not self._changes:
                asyncio.get_running_loop().call_soon(self._send_changes)
            self._changes.append(deadlock.Change(queue=lock.queue, **kind))

    def _send_changes(self) -> None:
        """Together, so that the daemon sees whom a holder really blocks."""
        changes, self._changes = self._changes, []
        for start in range(0, len(changes), _CHANGES_MAX):
            report = deadlock.Report(table=0, changes=changes[start : start + _CHANGES_MAX])
            self._link.send(deadlock.ToDetector(report=report))
