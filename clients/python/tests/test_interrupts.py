"""Interrupts, and a handler's `confirm`."""

import asyncio

import pytest
from mock_daemon import daemon_for, txn

from amalgam import Rejected, store
from amalgam._wire import local_pb2 as local
from amalgam._wire import txn_pb2

pytestmark = pytest.mark.anyio


async def handle(access: store.Access, request: bytes) -> bytes:
    match request[:1]:
        case b"+":
            await access.put(request[1:], "written")
        case b"?":
            return await access.get(request[1:]) or b""
        case b"!":
            await access.tx.confirm()
            raise Rejected("no")
    return b""


async def test_an_interrupt_stops_handlers_and_keeps_locks_and_writes() -> None:
    victim, holder, reader, later = map(txn, range(1, 5))
    async with daemon_for(lambda path: store.serve("store", handle, socket=path)) as daemon:
        assert (await daemon.attach()).can_interrupt
        for call, of, request in [(1, victim, b"+a"), (2, holder, b"+b")]:
            daemon.invoke(call, of, request)
            await daemon.result_of(call)
        daemon.invoke(3, victim, b"+b")
        daemon.invoke(4, reader, b"?a")
        daemon.invoke(5, later, b"")
        await daemon.result_of(5)

        daemon.tell(interrupt=local.Interrupt(txn=victim))
        assert (await daemon.result_of(3)).HasField("aborted")

        # The victim has left the queue for `b`, and the reader still waits for `a`.
        daemon.tell(end=local.End(txn=holder, committed=False))
        daemon.invoke(6, later, b"+b")
        assert (await daemon.result_of(6)).HasField("reply")

        daemon.tell(end=local.End(txn=victim, committed=True))
        assert (await daemon.result_of(4)).reply == b"written"


async def test_the_end_after_an_interrupt_lets_a_handler_finish_its_cleanup() -> None:
    started, unwinding, cleaned = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def linger(access: store.Access, request: bytes) -> bytes:
        try:
            started.set()
            await asyncio.Event().wait()
        finally:
            unwinding.set()
            await asyncio.sleep(0.05)
            cleaned.set()
        return b""

    async with daemon_for(lambda path: store.serve("store", linger, socket=path)) as daemon:
        await daemon.attach()
        daemon.invoke(1, txn(1), b"")
        await started.wait()
        daemon.tell(interrupt=local.Interrupt(txn=txn(1)))
        await unwinding.wait()
        daemon.tell(end=local.End(txn=txn(1), committed=False))
        assert (await daemon.result_of(1)).HasField("aborted")
        assert cleaned.is_set()


async def test_a_handler_confirms_within_its_call_and_may_still_reject() -> None:
    async with daemon_for(lambda path: store.serve("store", handle, socket=path)) as daemon:
        await daemon.attach()
        daemon.invoke(7, txn(1), b"!")
        confirm = await daemon.hears("confirm")
        assert (confirm.txn, confirm.within) == (txn(1), 7)
        daemon.tell(returned=local.Returned(tag=confirm.tag, result=txn_pb2.CallResult(reply=b"")))
        assert (await daemon.result_of(7)).rejected == "no"
