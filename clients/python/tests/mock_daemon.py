"""One connection of a daemon that the test plays."""

import asyncio
import tempfile
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, closing
from pathlib import Path
from typing import Any

from amalgam._wire import local_pb2 as local
from amalgam._wire import txn_pb2

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def txn(sequence: int) -> txn_pb2.TxnId:
    return txn_pb2.TxnId(birth=0, term=1, sequence=sequence)


class Daemon:
    def __init__(self, stream: Stream, later: asyncio.Queue[Stream]) -> None:
        (self._reader, self._writer), self._later = stream, later

    async def restart(self) -> Any:
        """Closes the connection, and welcomes the next. Gives its hello."""
        self.close()
        self._reader, self._writer = await self._later.get()
        hello = await self.hears("hello")
        self.tell(welcome=local.Welcome(host=0))
        return hello

    def close(self) -> None:
        self._writer.close()

    def tell(self, **notice: Any) -> None:
        frame = local.NoticeFrame(**notice).SerializePartialToString()
        self._writer.write(len(frame).to_bytes(4, "little") + frame)

    def invoke(self, call: int, of: txn_pb2.TxnId, payload: bytes) -> None:
        self.tell(invoke=local.Invoke(call=call, txn=of, age=0, payload=payload, late=False))

    async def hears(self, kind: str) -> Any:
        """The next request, other than a record or a report of waits, must be of this kind."""
        while True:
            size = int.from_bytes(await self._reader.readexactly(4), "little")
            frame = local.RequestFrame.FromString(await self._reader.readexactly(size))
            if frame.WhichOneof("request") not in ("write", "deadlock"):
                assert frame.WhichOneof("request") == kind, frame
                return getattr(frame, kind)

    async def attach(self) -> Any:
        """Lets a store attach, with an empty log."""
        attach = await self.hears("attach")
        self.tell(attached=local.Attached(tag=attach.tag, tail=0, next=0))
        await self.hears("ready")
        return attach

    async def result_of(self, call: int) -> Any:
        reply = await self.hears("reply")
        assert reply.call == call
        return reply.result


@asynccontextmanager
async def daemon_for(
    client: Callable[[Path], Coroutine[Any, Any, Any]], **welcome: Any
) -> AsyncIterator[Daemon]:
    """Runs `client` with the socket's path, and welcomes it."""
    accepted: asyncio.Queue[Stream] = asyncio.Queue()
    with tempfile.TemporaryDirectory(prefix="amalgam-") as directory:
        path = Path(directory) / "socket"
        listener = await asyncio.start_unix_server(lambda r, w: accepted.put_nowait((r, w)), path)
        running = asyncio.create_task(client(path))
        async with asyncio.timeout(30):
            with closing(listener), closing(Daemon(await accepted.get(), accepted)) as daemon:
                try:
                    await daemon.hears("hello")
                    daemon.tell(welcome=local.Welcome(host=0, **welcome))
                    yield daemon
                finally:
                    running.cancel()
                    await asyncio.wait([running])
