"""An owner that names the host on which its transactions are born."""

import asyncio
from pathlib import Path

import pytest
from mock_daemon import daemon_for, txn

from amalgam import AsyncHost, Host, Plan, Refused
from amalgam._wire import local_pb2 as local


@pytest.mark.anyio
async def test_a_daemon_that_ignores_the_birth_host_is_not_asked_to_commit() -> None:
    told: asyncio.Queue[object] = asyncio.Queue()

    async def client(path: Path) -> None:
        async with AsyncHost(path) as host:
            running = host.with_birth_host(2).run_plan(Plan().call(1, "stock", "take tea"))
            told.put_nowait(*await asyncio.gather(running, return_exceptions=True))

    async with daemon_for(client) as daemon:
        begin = await daemon.hears("begin")
        assert begin.birth_host == 2
        daemon.tell(begun=local.Begun(tag=begin.tag, txn=txn(1), age=1, is_plan_proved=True))
        error = await told.get()
        assert isinstance(error, Refused)
        assert "another host" in str(error)


@pytest.mark.parametrize("birth_host", [-1, 2**32, "2", True])
def test_a_birth_host_is_a_number(birth_host: int) -> None:
    with pytest.raises(ValueError, match="the number of a host"):
        Host("nowhere").with_birth_host(birth_host)
