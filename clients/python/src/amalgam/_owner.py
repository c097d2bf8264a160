"""The owner's side: beginning transactions, ending them, and asking what became of them."""

import asyncio
import copy
import functools
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, Unpack, cast

from ._callbacks import awaited, hide_first_parameter
from ._caller import before_commit
from ._errors import (
    Disconnected,
    Error,
    OutcomeUnknown,
    Overload,
    Refused,
    Rejected,
    Vetoed,
    abort_from_wire,
    is_race,
    is_transient,
)
from ._flows import Flows
from ._id import TxnId, id_to_wire
from ._identity import Receipts
from ._link import Link, Path, answer, pauses, socket_path
from ._once import Once, OnceOptions
from ._plan import Committed, Plan
from ._runtime import running_loop
from ._scope import Scope, entered, note_repeats
from ._snapshot import StoreName, Stores
from ._transaction import NEVER_ISSUED, AsyncTransaction, ask_to_own, deadline_after
from ._wire import local_pb2 as local
from ._wire import txn_pb2

P = ParamSpec("P")
T = TypeVar("T")
Opening = local.Begin | local.TakeOver

#: So many transactions delete expired results, between two tries of a request.
_SWEEPS_MAX = 64


class Retries:
    """Decides whether work runs again, for both kinds of host."""

    def __init__(self, patience: float) -> None:
        #: The latest try that began.
        self.tx: AsyncTransaction | None = None
        self._until = time.monotonic() + patience
        self._yields_until = self._until - patience / 2
        self._pauses = pauses()
        self._has_failed = self._has_raced = False

    @property
    def age(self) -> int | None:
        """0 tells the daemon that this is a retry, although no try has begun."""
        return self.tx.age if self.tx else 0 if self._has_failed else None

    @property
    def can_yield(self) -> bool:
        """Whether there are tries to spare."""
        return time.monotonic() < self._yields_until

    def begin(self, host: "AsyncHost") -> local.Begin:
        request = host._begin(self.age, self.can_yield)
        if self._has_raced:
            request.has_raced = True
        return request

    def note(self, tx: AsyncTransaction) -> None:
        self.tx, tx._is_retried = tx, True
        note_repeats()
        tx._turn = asyncio.Lock() if self._has_raced else None

    def pause_after(self, error: Exception) -> float:
        """Raises `error` unless another try is safe, and worth it."""
        self._has_failed = True
        is_safe = self.tx is None or self.tx._can_rerun
        is_first_race = not self._has_raced and is_race(error)
        self._has_raced |= is_first_race
        may_pass = is_first_race or is_transient(error)
        if not (is_safe and may_pass and time.monotonic() < self._until):
            raise error
        # The daemon may not know of the error. Its own pause overlaps with this one.
        return next(self._pauses)


class _Connection:
    """A host's link on one event loop."""

    def __init__(self) -> None:
        self.link: Link | None = None
        self.path = ""
        self.connecting = asyncio.Lock()

    def __del__(self) -> None:
        """The event loop holds the link, and would keep it for ever."""
        if self.link:
            self.link.close_soon()


class AsyncHost:
    """This machine's host, for asyncio.

    It has one connection for each event loop that uses it. That carries any number of
    transactions, and is made whenever it is missing.
    `socket` defaults to $AMALGAM_SOCKET. `timeout` is the deadline of each try, and `patience` is
    how long to keep trying, or to wait for an outcome. Both are in seconds.
    """

    def __init__(
        self, socket: Path | None = None, *, timeout: float = 10.0, patience: float = 30.0
    ) -> None:
        self._connections: dict[asyncio.AbstractEventLoop, _Connection] = {}
        self.socket = socket_path(socket)
        self.timeout = timeout
        self.patience = patience
        self._receipts = Receipts()
        self._label: str | None = None
        self._traceparent: str | None = None
        self._birth_host: int | None = None
        self._snapshot: Stores | None = None

    def __getstate__(self) -> dict[str, Any]:
        """A copy for another process has the settings, and makes connections of its own."""
        return {**vars(self), "_connections": {}}

    def with_label(self, label: str | None) -> Self:
        """A host on the same connections, whose transactions have this label.

        `amalgam txn`, `amalgam slow` and traces show its first 128 bytes.
        """
        twin = self._twin()
        twin._label = label
        return twin

    def with_traceparent(self, traceparent: str | None) -> Self:
        """A host on the same connections, whose transactions continue this W3C trace.

        The daemons make and export the spans. They ignore a malformed or unsampled header.
        """
        twin = self._twin()
        twin._traceparent = traceparent
        return twin

    def with_snapshot(self, stores: Iterable[StoreName]) -> Self:
        """A host on the same connections, whose transactions are snapshots of these stores.

        One that reads another store is vetoed. See `snapshot`.
        """
        return self._with_stores(Stores(stores))

    # Off by default, for the round trip. Turn it on for a machine that fails more often than the
    # birth host. See journal/migration.md.
    def with_birth_host(self, host: int | None) -> Self:
        """A host on the same connections, whose transactions are born on that host.

        Its log then decides them, so the failure of this machine leaves nobody in doubt. Each
        request takes one more round trip, and they cannot take a checkpoint or be handed over.
        """
        if host is not None and (type(host) is not int or not 0 <= host < 2**32):
            raise ValueError(f"a birth host is the number of a host, not {host!r}")
        twin = self._twin()
        twin._birth_host = host
        return twin

    # In a simulated fleet at its limit, under an earlier form of the rule, `can_yield` took p99
    # from 1,052 to 112 ms. It is off because an owner that does not retry would lose work that only
    # had to wait. Turn it on if you retry by hand, for all tries but the last. See
    # journal/clogs.md.
    def transaction(
        self, *, age: int | None = None, can_yield: bool = False
    ) -> AbstractAsyncContextManager[AsyncTransaction]:
        """One try. It aborts if the block raises, and otherwise has committed when the block ends.

        An exception leaves the block only once what it read is confirmed, or else as a `Transient`.
        If the daemon is lost in mid-commit, this waits to learn the outcome. So it raises an
        `Aborted`, or `OutcomeUnknown` when patience runs out. A retry by hand passes the first
        try's `age`, so that it does not lose every deadlock. One that `can_yield` has tries to
        spare, so it may raise `Overload` at a long queue.
        """
        return self._block(self._begin(age, can_yield))

    def take_over(self, token: str) -> AbstractAsyncContextManager[AsyncTransaction]:
        """Like `transaction`, for one that a process of this host has handed over."""
        return self._block(local.TakeOver(token=token))

    async def transact(
        self, work: Callable[[AsyncTransaction], Awaitable[T]], **options: Unpack[OnceOptions]
    ) -> T:
        """Runs `work` in a transaction, and again after any `Transient`. At most one run counts.

        Any other exception of `work` is passed on only once what it read is confirmed.
        With a `key` and `at`, the result is saved in that store, in the same transaction. A call
        with the same key then gets it without running `work`, from any host and after any crash.
        """
        once = Once(**options) if options else None
        retries = Retries(self.patience)
        while True:
            try:
                async with self._block(retries.begin(self)) as tx:
                    retries.note(tx)
                    if once and (found := await once.find(tx)):
                        return cast(T, found[0])
                    result = await awaited("work", work(tx))
                    if once:
                        await once.keep(tx, result)
                    return result
            except Exception as error:
                await asyncio.sleep(retries.pause_after(error))
                if once:
                    await self._make_room(once, error)

    async def run_plan(self, plan: Plan, **options: Unpack[OnceOptions]) -> Committed:
        """Makes all of a plan's calls at once, and commits. Retries and keys are as in `transact`.

        If a call is rejected or vetoed, this raises `Vetoed` with the server's words, and the
        call's place as its `plan_call`. If this is cancelled, the plan may still commit.
        """
        once = Once(**options) if options else None
        request = plan._to_wire(once.for_plan() if once else None)
        committed = await self._run_plan(request, once)
        if once and committed._replies is None:
            # The key may have expired meanwhile, and the calls must not run twice.
            request.key.must_be_saved = True
            with suppress(Error):
                committed._replies = (await self._run_plan(request, once))._replies
        return committed

    async def snapshot(
        self, stores: Iterable[StoreName], work: Callable[[AsyncTransaction], Awaitable[T]]
    ) -> T:
        """Like `transact`, for `work` that only reads. It sees one state, and holds no lock.

        That state has every commit that was acknowledged before. Name the `stores` that it will
        read, by nested calls too, each as `(host, name)` or by a name from `amalgam service add`.
        If it meets another, it runs again with that one added.
        """
        host = self._with_stores(named := Stores(stores))
        while True:
            try:
                return await host.transact(work)
            except Exception as error:
                named.add_lacking(error)

    def transactional(
        self, work: Callable[Concatenate[AsyncTransaction, P], Awaitable[T]]
    ) -> Callable[P, Coroutine[Any, Any, T]]:
        """`transact` as a decorator, which supplies the function's first argument."""

        @functools.wraps(work)
        async def run(*args: P.args, **kwargs: P.kwargs) -> T:
            return await self.transact(lambda tx: work(tx, *args, **kwargs))

        hide_first_parameter(run, work)
        return run

    async def resolve(self, txn: TxnId | str) -> bool:
        """Waits for the outcome of a transaction of any host, through restarts of the daemon.

        True if it took effect, false if it had none, since it aborted or only read. Raises
        `OutcomeUnknown` if patience runs out, the outcome is forgotten, or a restore may have lost
        the commit. So it does for the transaction's own owner, or for its `receipt`, if its machine
        was rolled back and other calls than its own have committed under the id.
        """
        running_loop()
        txn, last_call = self._receipts.read(txn)
        if txn.sequence == NEVER_ISSUED:
            return False
        with suppress(TimeoutError, Refused):
            async with asyncio.timeout(self.patience):
                for pause in pauses():
                    with suppress(Disconnected):
                        match await self._own_outcome(txn, last_call):
                            case txn_pb2.OUTCOME_COMMITTED:
                                return True
                            case txn_pb2.OUTCOME_ABORTED:
                                return False
                            case txn_pb2.OUTCOME_FORGOTTEN:
                                break
                    await asyncio.sleep(pause)
        raise OutcomeUnknown(txn, last_call.sequence if last_call else 0)

    async def close(self) -> None:
        """Drops this event loop's connection, which aborts what has not asked to commit."""
        if link := self._connection().link:
            link.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _run_plan(self, plan: local.Plan, once: Once | None) -> Committed:
        retries = Retries(self.patience)
        while True:
            begin = retries.begin(self)
            begin.plan.CopyFrom(plan)
            try:
                retries.note(tx := await self._open(begin))
                return await _commit_plan(tx, len(plan.calls), once)
            except Exception as error:
                await asyncio.sleep(retries.pause_after(error))
                if once:
                    await self._make_room(once, error)

    async def _own_outcome(self, txn: TxnId, last_call: TxnId | None) -> txn_pb2.Outcome:
        """The commit must also be that of the owner's own calls."""
        outcome = await self._outcome(txn)
        if outcome != txn_pb2.OUTCOME_COMMITTED or last_call is None:
            return outcome
        outcome = await self._outcome(last_call)
        # After a rollback some of the calls have taken effect, so they must not be retried either.
        return txn_pb2.OUTCOME_FORGOTTEN if outcome == txn_pb2.OUTCOME_ABORTED else outcome

    async def _outcome(self, txn: TxnId) -> txn_pb2.Outcome:
        link = await self._link()
        known: local.Known = await answer(link.ask(local.AskOutcome(txn=id_to_wire(txn))))
        first_term = max(link.welcome.restored_in, link.welcome.rescued_in)
        if known.outcome == txn_pb2.OUTCOME_ABORTED and (
            known.may_be_lost or txn.term < first_term
        ):
            return txn_pb2.OUTCOME_FORGOTTEN
        return known.outcome

    async def _make_room(self, once: Once, error: Exception) -> None:
        """A full store refuses a new result, and with it the deletes that would have made room."""
        with suppress(Error):  # The next try then fails too, and says why.
            for _ in range(_SWEEPS_MAX if isinstance(error, Overload) else 0):
                if once.has_expired:
                    async with self.transaction() as tx:
                        await once.delete_expired(tx)

    def _twin(self) -> Self:
        twin = copy.copy(self)
        twin._connections = self._connections
        return twin

    def _with_stores(self, stores: Stores) -> Self:
        twin = self._twin()
        twin._snapshot = stores
        return twin

    async def _link(self) -> Link:
        connection = self._connection()
        async with connection.connecting:
            path = socket_path(self.socket)
            if connection.link and connection.path != path:
                connection.link.close()
            if connection.link is None or connection.link.closed.done():
                connection.link, connection.path = await Link.open(path), path
            return connection.link

    def _connection(self) -> _Connection:
        loop = running_loop()
        if loop not in self._connections:
            for other in list(self._connections):
                if other.is_closed():
                    self._connections.pop(other, None)
            self._connections[loop] = _Connection()
        return self._connections[loop]

    def _begin(self, age: int | None, can_yield: bool) -> local.Begin:
        return local.Begin(
            timeout_ms=round(self.timeout * 1000),
            age=age,
            can_yield=can_yield,
            is_snapshot=True if self._snapshot else None,
            label=self._label,
            traceparent=self._traceparent,
            birth_host=self._birth_host,
        )

    @asynccontextmanager
    async def _block(self, request: Opening) -> AsyncIterator[AsyncTransaction]:
        tx = await self._open(request)
        try:
            if tx._link.needs_ids_early or tx._link.is_backed_up():
                await tx._prove_id()
            try:
                tx._scope = scope = Scope(self.socket)
                scope.deadline = tx._deadline
                with entered(scope):
                    yield tx
                scope.ensure_none_refused()
            except Exception as error:
                await tx._confirm_grounds(error)
                raise
            await tx._finish()
            scope.has_committed = not tx._is_handed_over
        except Error as error:
            if tx._scope:
                tx._scope.failure = error
            raise
        finally:
            tx._drop()

    async def _open(self, request: Opening) -> AsyncTransaction:
        tx = await self._own(request)
        if self._snapshot and isinstance(request, local.Begin):
            try:
                asker = await self._own(self._begin(None, False))
                try:
                    await self._snapshot.open(tx, asker)
                finally:
                    asker._drop()
            except BaseException:
                tx._drop()
                raise
        return tx

    async def _own(self, request: Opening) -> AsyncTransaction:
        deadline = deadline_after(self.timeout)
        async with before_commit(deadline):
            link = await self._link()
            begun = await ask_to_own(link, request)
        if isinstance(begun, local.Finished):
            raise abort_from_wire(begun.abort)
        flows = Flows(is_successor=isinstance(request, local.TakeOver))
        if begun.HasField("timeout_ms"):
            deadline = deadline_after(begun.timeout_ms / 1000)
        tx = AsyncTransaction(self, link, begun, deadline, flows)
        # No token of a hand-over is given before the id is proved.
        tx._identity.is_proved = isinstance(request, local.TakeOver) or begun.is_plan_proved
        has_plan = isinstance(request, local.Begin) and request.HasField("plan")
        if has_plan and not begun.HasField("is_plan_proved"):
            tx._drop()
            raise Refused(
                "this host's daemon is too old to run plans: upgrade it to 0.4.0, or use `transact`"
            )
        if isinstance(request, local.Begin) and self._birth_host not in (None, begun.txn.birth):
            tx._drop()
            raise Refused(
                "this host's daemon is too old to begin a transaction on another host: "
                "upgrade it to 0.4.0"
            )
        return tx


async def _commit_plan(tx: AsyncTransaction, calls: int, once: Once | None) -> Committed:
    reports, plan = tx._link.reports, tx._txn
    reports[plan] = None
    try:
        await tx._finish()
    except Vetoed as veto:
        if (report := reports[plan]) and report.is_key_rejected:
            raise Rejected(str(veto)) from None
        raise
    except (asyncio.CancelledError, OutcomeUnknown):
        # The daemon would go on with its calls, and may count the deadline from later than we do.
        tx._link.send(local.Cancel(txn=id_to_wire(plan)))
        raise
    finally:
        tx._drop()
        report = reports.pop(plan)
        if once:
            once.has_expired = bool(report and report.has_expired)
    is_whole = report is not None and len(report.replies) == calls
    return Committed(tx._txn, list(report.replies) if report and is_whole else None)
