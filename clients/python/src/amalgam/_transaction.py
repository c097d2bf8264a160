"""One transaction, in the hands of its owner."""

import asyncio
import secrets
from contextlib import nullcontext
from typing import TYPE_CHECKING, Any

from ._bridge import Bridge
from ._caller import AsyncCaller, before_commit
from ._errors import (
    Disconnected,
    Error,
    Failure,
    OutcomeUnknown,
    Overload,
    Refused,
    Requested,
    Transient,
    Vetoed,
    abort_from_wire,
    is_transient,
)
from ._flows import Flows
from ._id import TxnId, id_from_wire, id_to_wire, receipt_of
from ._identity import Identity
from ._link import Link, answer
from ._runtime import running_loop, this_process
from ._scope import Scope
from ._token import Token
from ._unawaited import must_start
from ._wire import local_pb2 as local
from ._wire import txn_pb2

if TYPE_CHECKING:
    from ._owner import AsyncHost

#: The daemon knows more, so it has this much longer than the deadline to give the answer.
_GRACE_S = 1.0
#: The sequence number of an id that was never proved, or of an heir that was lost at once.
NEVER_ISSUED = 2**64 - 1


class AsyncTransaction(AsyncCaller):
    """A transaction that this process owns. Its `async with` block commits or aborts it."""

    _deadline: float

    def __init__(
        self, host: "AsyncHost", link: Link, begun: local.Begun, deadline: float, flows: Flows
    ) -> None:
        super().__init__(link, id_from_wire(begun.txn), begun.age, flows=flows, deadline=deadline)
        #: How many of its checkpoints are known to have committed.
        self.checkpoints = 0
        self._owner = host
        self._operations.root = flows.root = asyncio.current_task()
        #: Set once the owner has made its last request: what another would have to raise.
        self._ending: Error | None = None
        self._is_handed_over = False
        self._can_rerun = True
        #: It runs under `transact`, whose caller could not tell how much an abort has left.
        self._is_retried = False
        self._unrecalled: list[Token] = []
        #: It has an idempotency key, whose result must commit with all of the work.
        self._is_indivisible = False
        self._identity = Identity(receipt=begun.receipt)
        #: Its block.
        self._scope: Scope | None = None

    @property
    def id(self) -> TxnId:
        """The transaction. Read it after the first call, or this blocks for a round trip.

        A machine that was rolled back gives ids out again, so the id waits for a proof, as every
        reply does. If none comes, the transaction aborts, and this is an id that has had no effect.
        """
        if self._lacks_proof() and self._link.process is this_process():
            if asyncio._get_running_loop() is self._link.loop:
                self._link.needs_ids_early = True
                self._link.block_for(asked := self._ask_for_proof(), self._deadline)
                self._take_proof(asked)
            else:
                Bridge(self._link.loop, self._link.process).wait(self._prove_id())
        return self._txn if self._identity.is_proved else self._txn._replace(sequence=NEVER_ISSUED)

    @property
    def receipt(self) -> str:
        """What an owner that may crash saves before it commits, for `resolve`.

        Read it once the last call has returned: the outcome is unknown if any other calls commit.
        """
        if self._is_indivisible:
            raise Refused(
                "work with an idempotency key has no receipt, since one more call saves its "
                "result: after a crash, repeat the request with its key"
            )
        return receipt_of(self.id, self._identity.receipt)

    def _lacks_proof(self) -> bool:
        """Whether its id is not proved, and still can be."""
        return not (self._identity.is_proved or self._identity.abort or self._abort or self._ending)

    async def _prove_id(self) -> None:
        if self._lacks_proof():
            asked = self._ask_for_proof()
            await asyncio.wait([asked], timeout=self._deadline - self._link.loop.time())
            self._take_proof(asked)

    def _ask_for_proof(self) -> asyncio.Future[Any]:
        asked = self._link.ask(local.Confirm(txn=id_to_wire(self._txn)))
        self._outstanding.add(asked)
        asked.add_done_callback(self._outstanding.discard)
        return asked

    def _take_proof(self, asked: asyncio.Future[Any]) -> None:
        self._identity.note(asked.result() if asked.done() else None)
        if not self._identity.is_proved:
            self._doom(self._identity.abort or Failure("its host could not prove its id"))

    def _note_return(self, returned: asyncio.Future[Any]) -> None:
        self._identity.note(returned.result())
        super()._note_return(returned)

    async def _result(self, returned: asyncio.Future[Any]) -> bytes:
        try:
            return await super()._result(returned)
        finally:
            self._identity.note(returned.result() if returned.done() else None)

    @must_start
    async def checkpoint(self) -> None:
        """Commits the work so far, and goes on with all its locks, a new `id` and a new deadline.

        An abort after this undoes only what came later, so `transact` refuses it. If the work has
        committed and its locks are lost, this returns, and the next operation raises `Failure`.
        """
        if self._is_retried:
            raise Refused("work under `transact` cannot checkpoint: use a `with` block")
        self._divide()
        timeout = self._owner.timeout
        heir = await self._commit(local.Checkpoint(timeout_ms=round(timeout * 1000)))
        self.checkpoints += 1
        if not isinstance(heir, local.Begun):
            self._abort = self._ending = Failure("its locks were lost after its last checkpoint")
            # The next step may save its id, which must not be that of a commit.
            self._txn, self._is_over = self._txn._replace(sequence=NEVER_ISSUED), False
            return
        self._txn, self._deadline = id_from_wire(heir.txn), deadline_after(timeout)
        if self._scope:
            self._scope.deadline = self._deadline
        self._is_over, self._ending = False, None
        self._identity = Identity(is_proved=True)

    @must_start
    async def hand_over(self) -> str:
        """Gives it up, for a token that another process of this host passes to `take_over`.

        The block then ends without a commit. If nobody takes it over, it aborts at its deadline.
        """
        self._divide()
        await self._prove_id()
        issued = await self._give_up(local.HandOver(secret=secrets.token_bytes(16)))
        if not isinstance(issued, local.Issued):
            self._ending = Failure("the daemon gave no token for it")
            raise self._ending
        self._is_handed_over = True
        return issued.token

    def _abandon(self, token: Token) -> None:
        """A recall may abort as `Failure`, and hide the error for which a task group gave up."""
        self._unrecalled.append(token)
        if self._is_over or not self._is_retried:
            self._recall_abandoned()

    def _recall_abandoned(self) -> None:
        while self._unrecalled:
            self._unrecalled.pop().recall()

    def _divide(self) -> None:
        if self._is_indivisible:
            raise Refused("work with an idempotency key cannot checkpoint or hand over")
        if self._scope:
            self._scope.ensure_none_refused()
        self._can_rerun = False

    async def _confirm_grounds(self, error: Exception) -> None:
        """Raises a `Transient` if what led the work to `error` may have been stale."""
        if is_transient(error):
            return
        try:
            await self.confirm()
        except Transient:
            raise
        except Refused as refusal:
            if not self._is_over:
                # The daemon had no room for the question, so the grounds are unproven.
                raise Overload(str(refusal)) from error
        except Error:
            pass  # It has ended for a reason that another try would meet too.

    async def _finish(self) -> None:
        if not self._is_handed_over:
            await self._commit(local.Commit())

    async def _commit(self, request: local.Commit | local.Checkpoint) -> object:
        """Returns only if it has committed, with the daemon's answer if there was one."""
        notice = await self._give_up(request)
        is_told = isinstance(notice, local.Begun) or (
            notice is not None and notice.outcome == txn_pb2.OUTCOME_COMMITTED
        )
        if not is_told:
            if abort := self._identity.sure_abort():
                self._ending = abort
                raise abort
            self._owner._receipts.keep(self._txn, self._identity.receipt)
            if not await self._has_committed():
                self._ending = Failure(
                    f"the host failed while it committed {self._txn}, which has had no effect"
                )
                raise self._ending
        self._identity.is_proved = True
        return notice

    async def _has_committed(self) -> bool:
        if await self._owner.resolve(self._txn):
            return True
        # A reader's commit marks its receipt, and not its id.
        _, last_call = self._owner._receipts.read(self._txn)
        try:
            return last_call is not None and await self._owner.resolve(last_call)
        except OutcomeUnknown:
            raise OutcomeUnknown(self._txn, self._identity.receipt) from None

    async def _give_up(self, request: local.Commit | local.Checkpoint | local.HandOver) -> Any:
        """Makes the owner's last request. It raises a sure abort, and `None` is no answer."""
        self._ensure_at_home()
        await self._veto_unawaited()
        self._recall_abandoned()
        if not self._abort:
            # A timer is dear, and mostly there is nothing to wait for.
            await self._ensure_in_time()
            async with before_commit(self._deadline) if self._outstanding else nullcontext():
                await self._settle()
            self._veto_unheard()
        if self._ending:
            raise self._ending
        if self._abort:
            raise self._abort
        if self._link.closed.done():
            raise Failure(str(self._link.closed.result()))
        # Whoever was told of a timeout, and swallowed it, must not commit.
        await self._ensure_in_time()
        request.txn.CopyFrom(id_to_wire(self._txn))
        unknown = OutcomeUnknown(self._txn, self._identity.receipt)
        self._ending = self._identity.sure_abort() or unknown
        try:
            async with asyncio.timeout_at(self._deadline):
                notice = await ask_to_own(self._link, request)
        except (Disconnected, TimeoutError):
            return None
        except asyncio.CancelledError:
            self._owner._receipts.keep(self._txn, self._identity.receipt)
            raise
        except Refused as refusal:
            self._link.send(local.Cancel(txn=request.txn))
            self._ending = Vetoed(str(refusal))
            raise self._ending from None
        if isinstance(notice, local.Finished) and notice.outcome == txn_pb2.OUTCOME_ABORTED:
            self._ending = abort_from_wire(notice.abort)
            raise self._ending
        return notice

    def _drop(self) -> None:
        self._flows.close()
        self._is_over = True
        if not self._ending:
            self._ending = Requested("its block has ended")
            self._link.send(local.Cancel(txn=id_to_wire(self._txn)))


def deadline_after(timeout: float) -> float:
    return running_loop().time() + timeout + _GRACE_S


async def ask_to_own(link: Link, request: object) -> Any:
    """Asks what may be answered by Begun. One that comes after the asker has gone is cancelled."""

    def disown(asked: asyncio.Future[Any]) -> None:
        if isinstance(asked.result(), local.Begun):
            link.send(local.Cancel(txn=asked.result().txn))

    asked = link.ask(request)
    try:
        return await answer(asked)
    except asyncio.CancelledError:
        asked.add_done_callback(disown)
        raise
