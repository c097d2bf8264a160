# mypy: ignore-errors
"""An application that is wrapped as a whole in a middleware that owns its transactions."""

from fastapi import FastAPI, Request, Response

from amalgam import AsyncHost, Vetoed


def owning(inner, host):
    async def app(scope, receive, send):
        if scope["type"] != "http":
            return await inner(scope, receive, send)
        async with host.transaction() as scope["tx"]:
            await inner(scope, receive, send)

    return app


async def order(request: Request):
    tx = request.scope["tx"]
    stock = await tx.call(1, "inventory", "add tea 1")
    if request.path_params["fate"] == "aborts":
        tx._doom(Vetoed("as if a server had voted against it"))
    return Response(stock)


shop = FastAPI()
shop.get("/order/{fate}")(order)
app = owning(shop, AsyncHost())
