"""The local protocol as its page tells it, with nothing of an SDK but the messages."""

import asyncio
import contextlib
import struct

from amalgam._wire import local_pb2 as local


def spelled(txn):
    return f"{txn.birth}.{txn.term}.{txn.sequence}"


class Line:
    """One connection."""

    async def open(self, socket):
        self.reader, self.writer = await asyncio.open_unix_connection(socket)
        self.send(hello={"version": 1})
        await self.next()
        return self

    def send(self, **request):
        frame = local.RequestFrame(**request).SerializeToString()
        self.writer.write(struct.pack("<I", len(frame)) + frame)

    async def next(self):
        [length] = struct.unpack("<I", await self.reader.readexactly(4))
        frame = local.NoticeFrame.FromString(await self.reader.readexactly(length))
        kind = frame.WhichOneof("notice")
        if kind == "refused":
            raise ConnectionRefusedError(frame.refused.why)
        return kind, getattr(frame, kind)

    async def ask(self, **request):
        self.send(**request)
        return (await self.next())[1]


class Listener:
    """A server of any style that keeps nothing, and notes what it hears."""

    def __init__(self, cluster, host, style, vote=None):
        self.cluster, self.host, self.style, self.vote = cluster, host, style, vote
        self.name, self.ends, self.may_vote, self.last = f"style {style}, vote {vote}", {}, asyncio.Event(), None
        self.is_asked = asyncio.Event()

    async def start(self):
        self.line = await Line().open(self.cluster.socket(self.host))
        await self.line.ask(attach={"tag": 1, "name": self.name, "style": self.style})
        self.line.send(ready={})
        self.task = asyncio.create_task(self.serve())

    async def serve(self):
        with contextlib.suppress(EOFError, OSError):
            while True:
                kind, notice = await self.line.next()
                if kind == "invoke":
                    self.last = notice.txn
                    self.line.send(reply={"call": notice.call, "result": {"reply": b""}})
                elif kind == "prepare":
                    self.is_asked.set()
                    await self.may_vote.wait()
                    self.line.send(ballot={"txn": notice.txn, "vote": self.vote})
                elif kind == "end":
                    self.ends[spelled(notice.txn)] = notice.committed
