"""Calls, as owners and servers alike make them."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any, NoReturn, ParamSpec, Self, TypeVar, cast, overload

from ._bodies import complete_async
from ._built_in import escape
from ._callbacks import awaited
from ._credential import Credited
from ._errors import (
    Aborted,
    Disconnected,
    Failure,
    Refused,
    Rejected,
    Timeout,
    Vetoed,
    abort_from_wire,
    is_transient,
)
from ._exchange import Exchange
from ._flows import Flows, Helper
from ._id import TxnId, id_to_wire
from ._link import Link, answer, as_bytes, within_limit
from ._native import new_secret
from ._responses import Received
from ._runtime import ensure_own, running_loop
from ._token import Response, Status, Token
from ._unawaited import Operations, must_finish, must_start
from ._wire import local_pb2 as local

P = ParamSpec("P")
R = TypeVar("R", bound=Response)
T = TypeVar("T")

_SENDING_GRACE_S = 1.0
#: How long the daemon has to say why a transaction has ended, after its deadline.
_REASON_WAIT_S = 1.0
#: So many turns of the event loop let a task that was just cancelled give up its operation.
_CANCELLING_TURNS = 4
_NAME_BYTES_MAX = 128

#: The flows of the caller whose `send` is running.
_sender: ContextVar[Flows | None] = ContextVar("amalgam_sender", default=None)


class before_commit:
    """Until commit is asked for, a daemon that is lost or silent means an abort.

    Every call enters it, and a class costs far less than an `asynccontextmanager`.
    """

    def __init__(
        self, deadline: float | None, first: Callable[[], Awaitable[None]] | None = None
    ) -> None:
        self._limit, self._first = asyncio.timeout_at(deadline), first

    async def __aenter__(self) -> None:
        if self._first:
            await self._first()
        await self._limit.__aenter__()

    async def __aexit__(self, kind: Any, error: BaseException | None, traceback: Any) -> None:
        try:
            await self._limit.__aexit__(kind, error, traceback)
        except TimeoutError as expiry:
            error = expiry
        # Any other is that of the application's own code.
        if isinstance(error, TimeoutError) and self._limit.expired():
            raise Timeout("its deadline passed") from None
        if isinstance(error, Disconnected):
            raise Failure(str(error)) from None


def _give_up(sending: asyncio.Future[Any]) -> None:
    """The server answers just as it hears of an abort. A client that is cancelled then may be in
    the midst of giving its connection back, and httpx then loses that for good. So it gets time.
    """
    if not sending.done():
        cancelling = asyncio.get_running_loop().call_later(_SENDING_GRACE_S, sending.cancel)
        sending.add_done_callback(lambda _: cancelling.cancel())
        # Nobody will ask for its error.
        sending.add_done_callback(lambda _: sending.cancelled() or sending.exception())


class AsyncCaller(Credited):
    """Makes calls for one transaction: an owner until it commits, a handler until it returns."""

    # The handles of one owner or handler share all else.
    __slots__ = ("__dict__", "__weakref__", "_created_at", "_flow", "_helper")

    #: For a handler in a traced transaction: names the span of its call, as the parent of its own.
    traceparent: str | None = None

    def __init__(
        self,
        link: Link,
        txn: TxnId,
        age: int,
        *,
        flows: Flows,
        within: int | None = None,
        deadline: float | None = None,
    ) -> None:
        self._txn = txn
        #: When its first try began, in microseconds. The youngest in a deadlock is the victim.
        self.age = age
        #: The host that this process is on.
        self.host = link.welcome.host
        self._link = link
        self._within = within
        self._deadline = deadline
        self._outstanding: set[asyncio.Future[Any]] = set()
        self._operations = Operations()
        self._is_over = False
        #: It, or a server that it has called, may have changed something.
        self._has_changed = False
        #: The calls that were given up before they returned.
        self._abandoned: list[asyncio.Future[Any]] = []
        #: What its commit, reply or vote has to turn into.
        self._abort: Aborted | None = None
        #: In the retry of work whose parallel calls have clashed: held by the one that is out.
        self._turn: asyncio.Lock | None = None
        self._flows = flows
        #: The flow that this handle stands for, whoever uses it.
        self._flow: int | None = None
        #: For the handle that a call keeps: when that was created, and by whom.
        self._created_at: int | None = None
        self._helper: Helper | None = None

    @property
    def id(self) -> TxnId:
        """The transaction."""
        return self._txn

    def __reduce__(self) -> NoReturn:
        raise TypeError("a transaction cannot be copied to another process: use `hand_over`")

    def shared(self) -> Self:
        """A handle whose users all count as the flow that asks for it.

        No flow may change what another has read or written, and each task, thread or job is one.
        Nothing keeps the users of this handle from losing each other's updates: order them.
        """
        return self._handle_for(self._flows.current()) if self._flow is None else self

    def _in_flow(self) -> Self:
        """The handle for an operation that is created now. This one stands for flow 0 in that."""
        flow = self._flows.current() if self._flow is None else 0
        return self._handle_for(flow) if flow else self

    def _handle_for(self, flow: int) -> Self:
        handle = object.__new__(type(self))
        handle.__dict__, handle._flow = self.__dict__, flow
        handle._created_at = handle._helper = None
        return handle

    def _for_call(self) -> Self:
        """The handle for a call that is created now."""
        flow = self._flows.current() if self._flow is None else self._flow
        handle = self._handle_for(flow)
        handle._created_at = self._flows.sender.create(flow)
        handle._helper = self._flows.note_work(is_change=False)
        return handle

    @overload
    async def call(self, name: str, request: bytes | str, /) -> bytes: ...

    @overload
    async def call(self, host: int, service: str, request: bytes | str) -> bytes: ...

    @must_finish
    async def call(
        self, host: int | str, service: bytes | str, request: bytes | str | None = None
    ) -> bytes:
        """Calls a server, which thereby joins the transaction. Calls may run in parallel.

        `call(1, "inventory", request)` names a host and its server. `call("stock", request)` uses
        a name from `amalgam service add`, and the daemon finds the host that runs it now.
        Cancelling this does not recall the call: what it does is still part of the transaction.
        If it is then rejected, the transaction is vetoed, since nobody knows what is missing.
        """
        if isinstance(host, str) and request is None:
            return await self._call(None, host, escape(as_bytes(service)))
        if isinstance(host, str) or not isinstance(service, str) or request is None:
            raise TypeError("`call` takes (name, request) or (host, service, request)")
        return await self._call(host, service, escape(as_bytes(request)))

    async def _call(self, host: int | None, service: str, request: bytes) -> bytes:
        if len(service.encode()) > _NAME_BYTES_MAX:
            raise Refused(f"a server's name has at most {_NAME_BYTES_MAX} bytes")
        call = local.Call(
            txn=id_to_wire(self._txn),
            host=host,
            service=service,
            payload=within_limit(request),
            within=self._within,
        )
        self._ensure_open()
        self._recall_abandoned()
        returned = self._send_in_turn(call, self._turn) if self._turn else self._send(call)
        try:
            return await self._result(returned)
        except asyncio.CancelledError:
            self._abandoned.append(returned)
            raise

    def _send(self, call: local.Call) -> asyncio.Future[Any]:
        tasks, place = self._label()
        call.tasks.extend(tasks)
        return self._track(self._link.ask(call), place)

    def _send_in_turn(self, call: local.Call, turn: asyncio.Lock) -> asyncio.Future[Any]:
        """It waits in a task of its own, so that it is sent even if its caller is cancelled."""

        async def send() -> Any:
            await turn.acquire()
            if self._abort:
                turn.release()
                return self._abort
            return await asyncio.shield(self._send(call))

        self._outstanding.add(returned := self._link.loop.create_task(send()))
        returned.add_done_callback(self._outstanding.discard)
        return returned

    def _label(self) -> tuple[list[int], int]:
        """The labels and place of a call, which must be sent and tracked without an `await`."""
        sender, flow = self._flows.sender, self._flow or 0
        created_at = sender.create(flow) if self._created_at is None else self._created_at
        return sender.send(flow, created_at)

    async def _take_turn(self, turn: asyncio.Lock) -> None:
        async with self._in_time():
            await turn.acquire()
        try:
            self._ensure_open()
        except Exception:
            turn.release()
            raise

    @must_start
    async def confirm(self) -> None:
        """Makes sure, as a commit would, that the locks stand and that no reply so far was stale.

        The transaction goes on, or this raises an `Aborted`. An owner or a handler uses it before
        it acts on what was read in a way that no abort undoes.
        """
        self._ensure_open()
        returned = self._link.ask(local.Confirm(txn=id_to_wire(self._txn), within=self._within))
        # It is outstanding like a call, but reaches no server, and so changes nothing.
        self._outstanding.add(returned)
        returned.add_done_callback(self._outstanding.discard)
        await self._result(returned)

    @must_finish
    async def request(
        self, send: Callable[P, Awaitable[R]], /, *args: P.args, **kwargs: P.kwargs
    ) -> R:
        """Makes an HTTP request a call: `await tx.request(client.post, url, json=order)`.

        `send` is a method of a client such as httpx or aiohttp, or a function that takes `method`,
        `url` and `headers`. It first asks with `OPTIONS` whether the callee joins. See `carry` too.
        A response that is not the handler's aborts the transaction, unless it is an error. So does
        a status that does not say how the handler has ended.
        A streamed body is read to its end first, up to 16 MiB, and so is the response's.
        """
        async with self._in_time():
            positional, named = await complete_async(args, kwargs)
        exchange = Exchange(send, positional, named, self._doom)
        received = await self._carry(
            exchange.run_async, Received.receipt, Received.digest, Received.status
        )
        return cast(R, received.unwrap(self._doom))

    @must_finish
    async def carry(
        self,
        send: Callable[[str], Awaitable[T]],
        receipt: Callable[[T], str | None],
        digest: Callable[[T], str | None] | None = None,
    ) -> T:
        """Makes one call over any transport. `send` takes a token to a door on any host.

        The request must be complete by now, but for its token: the daemons make sure that the
        callee sees one consistent state, and cover only what was read before the token. So `send`
        may not call or read in this transaction, and must not wait for a task that does.

        What `send` returns or raises is passed on if `receipt` finds the token in it, or if nobody
        redeemed the token, and then nobody ever will. Otherwise the transaction aborts, as it does
        if this is cancelled after the token was redeemed. So what has no receipt is no handler's:
        take it for a failure, whatever it says. An abort or a cancellation is raised at once, and
        cancels `send` if that is still running a second later.

        A handler runs again if its machine is rolled back to a snapshot. So the door confirms
        before it lets a response go, which no second run can. To save that time pass `digest`,
        which finds what the handler got from `Call.digest_response`.
        """
        return await self._carry(send, receipt, digest)

    async def _carry(
        self,
        send: Callable[[str], Awaitable[T]],
        receipt: Callable[[T], str | None],
        digest: Callable[[T], str | None] | None,
        status: Callable[[T], Status] | None = None,
    ) -> T:
        token = await self._issue(digest is not None)
        try:
            with self._sending():
                sending = asyncio.ensure_future(awaited("send", send(token.text)))
            try:
                async with self._in_time():
                    await asyncio.wait([sending, token.returned], return_when="FIRST_COMPLETED")
                if sending.done() and not sending.cancelled() and not sending.exception():
                    token.note(sending.result(), receipt, digest, status)
            finally:
                _give_up(sending)
        except asyncio.CancelledError:
            self._abandon(token)
            raise
        except BaseException:
            token.recall()
            raise
        await self._close(token)
        return sending.result()

    def _in_time(self) -> before_commit:
        return before_commit(self._deadline, self._ensure_in_time)

    async def _ensure_in_time(self) -> None:
        """The daemon tells of a veto only when asked. It must not pass for a timeout."""
        if self._deadline is None or self._link.loop.time() < self._deadline:
            return
        asked = self._link.ask(local.Confirm(txn=id_to_wire(self._txn)))
        await asyncio.wait([asked], timeout=_REASON_WAIT_S)
        notice = asked.result() if asked.done() else None
        if isinstance(notice, local.Returned) and notice.result.HasField("aborted"):
            abort = abort_from_wire(notice.result.aborted)
            if not is_transient(abort):
                raise abort
        raise Timeout("its deadline passed")

    @contextmanager
    def _sending(self) -> Iterator[None]:
        outer = _sender.set(self._flows)
        try:
            yield
        finally:
            _sender.reset(outer)

    async def _issue(self, compares_digest: bool) -> Token:
        self._ensure_open()
        self._recall_abandoned()
        if self._turn:
            await self._take_turn(self._turn)
        tasks, place = self._label()
        txn, secret = id_to_wire(self._txn), new_secret(compares_digest)
        tag, returned = self._link.expect()
        self._track(returned, place)
        token = Token(self._link, local.Recall(txn=txn, secret=secret), returned)
        returned.add_done_callback(lambda _: self._judge(token))
        issue = local.Issue(returned_tag=tag, txn=txn, secret=secret, within=self._within)
        issue.tasks.extend(tasks)
        try:
            async with self._in_time():
                token.text = (await answer(self._link.ask(issue))).token
        except Refused:
            # Its return says whether that has aborted the transaction.
            await self._result(returned)
            raise
        except BaseException:
            token.recall()
            raise
        return token

    def _abandon(self, token: Token) -> None:
        token.recall()

    def _recall_abandoned(self) -> None:
        """An owner may have put that off."""

    async def _close(self, token: Token) -> None:
        token.recall()
        try:
            with suppress(Rejected):
                await self._result(token.returned)
        except asyncio.CancelledError:
            # The daemon has been told that the response has come, so it would abort nothing.
            if token.has_receipt:
                self._doom(Failure("a request was carried out, and its response was given up"))
            raise
        if abort := self._judge(token):
            raise abort

    def _judge(self, token: Token) -> Aborted | None:
        """Runs as the token returns, ahead of a commit or a reply that waits for that."""
        abort = token.judge()
        return self._doom(abort) if abort else None

    def _doom(self, abort: Aborted) -> Aborted:
        """Aborts the transaction even if the exception is swallowed."""
        self._abort = self._abort or abort
        return abort

    async def _veto_unawaited(self) -> None:
        """Its work has returned. It must not commit without an operation that it asked for."""
        flows, operations = self._flows, self._operations
        if flows.is_alone() and not operations.veto():
            if veto := operations.veto_of_failed_task():
                self._doom(veto)
            return
        flows.excuse()
        await flows.await_threads()
        for _ in range(_CANCELLING_TURNS if operations.veto() or flows.veto_of_running() else 0):
            await asyncio.sleep(0)
        if veto := operations.veto() or operations.veto_of_failed_task() or flows.veto_of_running():
            self._doom(veto)

    def _veto_unheard(self) -> None:
        """Its calls have returned. It must not commit in the belief that a rejected one worked."""
        while self._abandoned:
            notice = self._abandoned.pop().result()
            is_returned = isinstance(notice, local.Returned)
            if notice.result.HasField("rejected") if is_returned else isinstance(notice, Refused):
                self._doom(Vetoed("a call was rejected, and nobody had waited for its result"))
        if not self._flows.is_alone() and (veto := self._flows.veto_of_stopped()):
            self._doom(veto)

    def _track(self, returned: asyncio.Future[Any], place: int) -> asyncio.Future[Any]:
        def end(_: object) -> None:
            self._flows.sender.end(self._flow or 0, place)
            self._note_return(returned)

        self._outstanding.add(returned)
        returned.add_done_callback(end)
        return returned

    def _note_return(self, returned: asyncio.Future[Any]) -> None:
        self._outstanding.discard(returned)
        if self._turn:
            self._turn.release()
        if isinstance(notice := returned.result(), local.Returned):
            result = notice.result
            if result.HasField("reply") and not result.changed_nothing:
                self._has_changed = True
                if self._helper:
                    self._helper.note_change()

    async def _result(self, returned: asyncio.Future[Any]) -> bytes:
        async with self._in_time():
            result = (await answer(returned)).result
        match result.WhichOneof("answer"):
            case "reply":
                return bytes(result.reply)
            case "rejected":
                raise Rejected(result.rejected)
            case "aborted":
                raise self._abort or self._flows.explain(abort_from_wire(result.aborted))
        raise Vetoed("a server's answer was empty")

    def _ensure_at_home(self) -> None:
        """Only the event loop that has its connection would ever hear the answer."""
        ensure_own(self._link.process)
        if running_loop() is not self._link.loop:
            raise Refused(
                "this transaction belongs to another event loop: "
                "await it there, or call from a thread with `amalgam.Caller`"
            )

    def _ensure_open(self) -> None:
        self._ensure_at_home()
        if self._is_over:
            raise Refused(f"the time for work in {self._txn} is over")
        if self._abort:
            raise self._abort
        self._operations.watch(asyncio.current_task(self._link.loop))
        if _sender.get() is self._flows:
            raise Refused(
                "a request must be complete before it gets its token: "
                "call and read before `carry`, not inside its `send`"
            )

    async def _settle(self) -> None:
        """Allows no more calls, and waits for all to return, abandoned ones too.

        The daemon takes no commit, reply or vote before that.
        """
        self._is_over = True
        if self._outstanding:
            await asyncio.wait(self._outstanding)
