"""`live.gateway_cells ROOT GATEWAY SERVICE SERVICES` handles the calls to a gateway's store."""

import asyncio
import contextlib
import json
import sys
from typing import Any
from weakref import WeakValueDictionary

import amalgam

from .gateway_client import Gateway, Handle
from .layouts import Plain
from .steps import Steps

# A store's lock does not keep out another handler of the same transaction.
turns = WeakValueDictionary[tuple[str, str], asyncio.Lock]()


async def answer(tx: Any, request: Any, root: str, services: Any) -> dict[str, Any]:
    writer, step = request["writer"], request["step"]
    try:
        async with turns.setdefault((writer, step["key"]), asyncio.Lock()):
            saw = await (cell := Plain(tx, step)).read()
            if "delta" in step:
                await cell.write({"writer": writer, "value": saw["value"] + step["delta"]})
        nested = await Steps(root, services, tx, writer).run(step.get("then", []))
    except amalgam.Error as error:
        reason = type(error).__name__.lower() if isinstance(error, amalgam.Aborted) else "failure"
        return {"abort": {"reason": reason, "message": str(error)}}
    return {"reply": json.dumps([saw, *nested])}


async def main(root: str, path: str, name: str, services: str) -> None:
    gateway = Gateway(path)

    async def handle(call: dict[str, Any]) -> None:
        tx, request = Handle(gateway, call), json.loads(call["request"])
        with contextlib.suppress(amalgam.Error):
            await tx.send("reply", **await answer(tx, request, root, json.loads(services)))

    async with asyncio.TaskGroup() as handlers:
        while True:
            try:
                polled = await gateway.post(f"services/{name}/next-call", wait_ms=5000)
            except amalgam.Error:
                await asyncio.sleep(0.05)
                continue
            if call := polled.get("call"):
                handlers.create_task(handle(call))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
