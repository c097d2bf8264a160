"""What the owner of a snapshot makes of a daemon that is old, or stands still."""

import asyncio
from contextlib import suppress
from pathlib import Path

import pytest
from mock_daemon import Daemon, daemon_for, txn

from amalgam import AsyncHost, Error, Refused, Timeout
from amalgam._wire import local_pb2 as local
from amalgam._wire import txn_pb2


async def error_of_a_snapshot(seconds: float, *, is_daemon_new: bool) -> Error:
    """Its second transaction has an hour, and the daemon never confirms that one."""
    told: asyncio.Queue[Error] = asyncio.Queue()
    hosts: list[AsyncHost] = []

    async def client(path: Path) -> None:
        async with AsyncHost(path, timeout=seconds).with_snapshot([]) as host:
            hosts.append(host)
            with pytest.raises(Error) as raised:
                async with host.transaction():
                    pass
            told.put_nowait(raised.value)

    async def answer(daemon: Daemon) -> None:
        # On a busy machine the client may give up at any step.
        with suppress(EOFError, OSError, AssertionError):
            for sequence in (1, 2):
                begin = await daemon.hears("begin")
                hosts[0].timeout = 3600
                daemon.tell(begun=local.Begun(tag=begin.tag, txn=txn(sequence), age=1))
            tag = (await daemon.hears("confirm")).tag
            daemon.tell(returned=local.Returned(tag=tag, result=txn_pb2.CallResult(reply=b"")))

    async with daemon_for(client, hosts=1, takes_attendance=is_daemon_new) as daemon:
        answering = asyncio.create_task(answer(daemon))
        error = await told.get()
        answering.cancel()
        return error


@pytest.mark.anyio
async def test_a_daemon_that_knows_no_snapshots_is_named_as_the_cause() -> None:
    error = await error_of_a_snapshot(3600, is_daemon_new=False)
    assert isinstance(error, Refused)
    assert "upgrade" in str(error)


@pytest.mark.anyio
async def test_a_snapshot_keeps_its_deadline_as_it_opens() -> None:
    assert isinstance(await error_of_a_snapshot(0.5, is_daemon_new=True), Timeout)
