"""A client of `amalgam gateway`, written from docs/gateway.md. It raises the SDK's errors."""

import asyncio
import contextlib
import functools
import itertools
import json
import random
from collections.abc import AsyncIterator
from typing import Any

import amalgam

from .recording import Abandon
from .steps import straggle

REPEAT_FOR_S = 2
GIVE_UP_AFTER_S = 11  # As an SDK does, a second after the deadline.


def error_of(problem: dict[str, Any]) -> amalgam.Error:
    if problem["error"] == "unchanged":
        return amalgam.Failure(problem["message"])
    if problem["error"] != "aborted":
        return (amalgam.Rejected if problem["error"] == "rejected" else amalgam.Error)(problem)
    abort: amalgam.Error = getattr(amalgam, problem["reason"].title())(problem["message"])
    if isinstance(abort, amalgam.Deadlock):
        abort.cycle = [
            amalgam.Wait(amalgam.TxnId.parse(it["waiter"]), it["host"], it["service"], it["key"])
            for it in problem["cycle"]
        ]
    return abort


class Gateway:
    def __init__(self, path: str) -> None:
        self.path, self.numbers = path, itertools.count()

    async def post(self, path: str, answered: int = 0, **body: object) -> Any:
        """With httpx, the recorder would fall seconds behind."""
        text = json.dumps(body)
        headers = f"amalgam-answered: {answered}\r\ncontent-length: {len(text)}"
        headers += f"\r\namalgam-request: {next(self.numbers)}"
        try:
            reader, writer = await asyncio.open_unix_connection(self.path)
            with contextlib.closing(writer):
                writer.write(f"POST /v1/{path} HTTP/1.0\r\n{headers}\r\n\r\n{text}".encode())
                head, _, rest = (await reader.read()).partition(b"\r\n\r\n")
            answer = json.loads(rest)
        except (OSError, ValueError) as error:
            raise amalgam.Disconnected(repr(error)) from None
        if head.split()[1] != b"200":
            raise error_of(answer)
        return answer

    @contextlib.asynccontextmanager
    async def transaction(self) -> AsyncIterator["Handle"]:
        tx = None
        try:
            async with asyncio.timeout(GIVE_UP_AFTER_S):
                tx = Handle(self, await self.post("transactions", idle_ms=60_000))
                yield tx
        except (Exception, Abandon) as error:
            if tx:
                straggle(functools.partial(tx.send, "abort"), 0)
            if isinstance(error, TimeoutError):
                raise amalgam.Timeout("the gateway is silent") from None
            raise
        await tx.commit()


class Handle:
    def __init__(self, gateway: Gateway, begun: dict[str, Any]) -> None:
        self.gateway, self.handle, self.id = gateway, begun["handle"], begun["id"]
        self.answered, self.has_written = 0, False

    async def send(self, verb: str, **body: object) -> Any:
        path = f"transactions/{self.handle}/{verb}"
        answer = await self.gateway.post(path, self.answered, **body)
        self.answered += 1
        return answer

    async def call(self, *words: Any) -> Any:
        """A host if it is not called by name, a service and a request."""
        call = dict(zip(("request", "service", "host"), reversed(words), strict=False))
        self.has_written |= '"add"' in call["request"]
        return (await self.send("call", **call))["reply"]

    async def get(self, key: str) -> Any:
        return (await self.send("get", key=key))["value"]

    async def get_for_update(self, key: str) -> Any:
        return (await self.send("get", key=key, for_update=True))["value"]

    async def put(self, key: str, value: str) -> None:
        await self.send("put", key=key, value=value)

    async def commit(self) -> None:
        """Half of the writers lose the response. They believe a later `commit` or `abort`."""
        verb = "commit"
        if self.has_written and random.random() < 0.5:
            with contextlib.suppress(amalgam.Error, TimeoutError):
                await asyncio.wait_for(self.send(verb), random.uniform(0, 0.1))
            await asyncio.sleep(random.uniform(0, 0.3))
            verb = random.choice(["commit", "abort"])
        try:
            await asyncio.wait_for(self.insist(verb), REPEAT_FOR_S)
        except TimeoutError:
            raise amalgam.OutcomeUnknown(self.id) from None

    async def insist(self, verb: str) -> None:
        while True:
            try:
                await self.send(verb)
                break
            except amalgam.Aborted:
                raise
            except amalgam.Error:
                verb = "commit"
                await asyncio.sleep(0.05)
        if verb == "abort":
            raise amalgam.Requested("the gateway has aborted it")
