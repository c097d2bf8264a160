"""What a process tells its daemon when it stops waiting, or has waited for a name."""

import asyncio
import time
from pathlib import Path

import pytest
from mock_daemon import daemon_for, txn

from amalgam import AsyncHost, Plan, store
from amalgam._wire import local_pb2 as local


@pytest.mark.anyio
async def test_a_plan_that_is_cancelled_after_its_request_to_commit_is_aborted() -> None:
    has_asked = asyncio.Event()

    async def client(path: Path) -> None:
        async with AsyncHost(path) as host:
            running = asyncio.create_task(host.run_plan(Plan().call(1, "stock", "take tea")))
            await has_asked.wait()
            running.cancel()
            await asyncio.Event().wait()

    async with daemon_for(client) as daemon:
        tag = (await daemon.hears("begin")).tag
        daemon.tell(begun=local.Begun(tag=tag, txn=txn(1), age=1, is_plan_proved=True))
        await daemon.hears("commit")
        has_asked.set()
        assert (await daemon.hears("cancel")).txn == txn(1)


@pytest.mark.anyio
async def test_a_waiting_process_lets_the_holder_take_its_name_back_after_a_restart() -> None:
    async def handle(_store: store.Access, request: bytes) -> bytes:
        return request

    async with daemon_for(lambda path: store.serve("stock", handle, socket=path)) as daemon:
        why = 'another process is already the server "stock"'
        daemon.tell(refused=local.Refused(tag=(await daemon.hears("attach")).tag, why=why))
        assert (await daemon.restart()).waits_for_name
        await daemon.hears("attach")
        # The second restart comes while it holds back.
        await daemon.restart()
        restarted = time.monotonic()
        await daemon.restart()
        await daemon.hears("attach")
        assert time.monotonic() - restarted >= 3
