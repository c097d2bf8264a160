# mypy: ignore-errors
"""Transfers that break the rules of a `joined` block, in a service that redirects after errors."""

from typing import Annotated

from fastapi import Depends, FastAPI, HTTPException, Request
from fastapi.middleware.cors import CORSMiddleware
from fastapi.responses import RedirectResponse, Response
from services import bank

import amalgam
from amalgam import store
from amalgam.http import Join, joined

door = store.door("books", bank)
app = FastAPI()
app.add_middleware(Join, door=door)
app.add_middleware(CORSMiddleware, allow_origins=["*"], allow_methods=["*"])
BOTH = b"add debit 1; add credit 1"


@app.middleware("http")
async def log_in(request, inner):
    if {**request.query_params, **request.headers}.get("authorization") != "secret":
        return Response(status_code=401)
    response = await inner(request)
    response.status_code = int(request.query_params.get("shown", response.status_code))
    return response


@app.exception_handler(KeyError)
@app.exception_handler(amalgam.Error)
async def show_an_error_page(request, error):
    return RedirectResponse("/sorry", 303)


async def within(request: Request):
    with joined(request, door) as access:
        yield access


async def after(request: Request):
    with joined(request, door) as access:
        return access


Books = Annotated[store.Access, Depends(within, scope="function")]


@app.post("/finishes")
async def finishes(request: Request, books: Books):
    await bank(books, await request.body() or BOTH)


@app.post("/redirects")
async def redirects(books: Books, to: str):
    await bank(books, BOTH)
    return RedirectResponse(to)


@app.post("/fails")
async def fails(books: Books):
    await bank(books, b"add debit 1")
    raise KeyError("credit")


@app.post("/is-overloaded")
async def is_overloaded(books: Books):
    await bank(books, b"add debit 1; raise Overload")


@app.post("/rejects")
async def rejects(books: Books):
    raise HTTPException(409)


@app.post("/does-nothing")
async def does_nothing():
    pass


@app.post("/has-no-block")
async def has_no_block(request: Request):
    if access := joined(request, door):
        await bank(access, BOTH)


@app.post("/ends-late")
async def ends_late(books: Annotated[store.Access, Depends(within)]):
    await bank(books, BOTH)


@app.post("/ends-early")
async def ends_early(books: Annotated[store.Access, Depends(after)]):
    await bank(books, BOTH)


@app.post("/has-two")
async def has_two(request: Request):
    for side in (b"debit", b"credit"):
        with joined(request, door) as books:
            await bank(books, b"add %s 1" % side)
