"""`service.py ROOT HOST SERVICE SOCKET SERVICES` serves cells from the Python store, to calls and over HTTP."""

import asyncio
import json
import os
import sys

import amalgam
import uvicorn
from amalgam import store
from amalgam.http import Join, joined
from layouts import layout
from steps import Steps, Unreachable, straggle

root, host, index, socket, services = *sys.argv[1:5], json.loads(sys.argv[5])
me = services[int(index)]


def tell(writer, step, sights):
    """What a handler was shown may never reach an owner, so it goes to the history by way of this process's output."""
    os.write(1, f"\nshown {json.dumps({'shown_to': writer, 'step': step, 'sights': sights})}\n".encode())


async def handle(cells, request):
    request = json.loads(request)
    writer, step = request["writer"], request["step"]
    if "dawdles_us" in step:
        await asyncio.sleep(step["dawdles_us"] / 1e6)
        tell(writer, step, [])
    cell = layout(cells, step)
    saw = await cell.read()
    tell(writer, step, [saw])
    if "delta" in step:
        await cell.write({"writer": writer, "value": saw["value"] + step["delta"]})
    if "leaves_request_for" in step:
        straggle(lambda: cells.get_for_update(step["leaves_request_for"]), 0)
        await asyncio.sleep(0.02)
    try:
        nested = await Steps(root, services, cells.tx, writer).run(step.get("then", []))
    except Unreachable as path:
        raise amalgam.Rejected(f"{path} is unreachable") from None
    if nested:
        tell(writer, step, [saw, *nested])
    if step.get("misstep") == "rejects":
        raise amalgam.Rejected("it has changed its mind")
    return json.dumps([saw, *nested])


async def app(scope, receive, send):
    if scope["type"] == "lifespan":
        for event in ("startup", "shutdown"):
            await receive()
            await send({"type": f"lifespan.{event}.complete"})
        return
    request, part = b"", {"more_body": True}
    while part.get("more_body"):
        part = await receive()
        request += part.get("body", b"")
    reply, status = "", 204
    if scope["path"] != "/plain":
        with joined(scope, door) as cells:
            reply, status = await handle(cells, request), 500 if b"answers 500" in request else 200
    await send({"type": "http.response.start", "status": status, "headers": []})
    await send({"type": "http.response.body", "body": reply.encode()})


door = store.door(me["name"], handle, recoverable=me["state"] == "recoverable", early_locks=me.get("early_locks", False), socket=socket)
uvicorn.run(Join(app, door), uds=f"{root}/{host}.{me['name']}.http", log_level="critical", timeout_keep_alive=600)
