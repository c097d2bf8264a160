# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""Writes that have not joined, by other drivers and from other places than an owner's block."""

import asyncio
import sys
from contextlib import nullcontext, suppress

import asyncpg  # type: ignore[import-untyped]
import gevent  # type: ignore[import-untyped]
import httpx
import psycopg
import psycopg2  # type: ignore[import-untyped]
import psycopg2.extras  # type: ignore[import-untyped]
import pytest
from fastapi import Depends, FastAPI, Request
from sqlalchemy import NullPool, create_engine, text
from sqlalchemy.ext.asyncio import create_async_engine
from test_unjoined import BUMP, READ, refused, shop

import amalgam
import amalgam.store
from amalgam import AsyncHost, Vetoed
from amalgam.http import Join, joined
from amalgam.server import stateless_door

__all__ = ["shop"]

# It is given the library's code for a write, which runs in a pool's job.
LATE_IMPORT = """
import sys
from concurrent.futures import ThreadPoolExecutor
import amalgam

try:
    with ThreadPoolExecutor() as pool:
        amalgam.Host().transact(lambda _: pool.submit(exec, sys.argv[1], {}).result())
except amalgam.Vetoed as veto:
    sys.exit("amalgam.outside" not in str(veto))
sys.exit("it was not refused")
"""


def write_by_psycopg(shop):
    with psycopg.connect(shop.address) as db:
        db.execute(BUMP)


def write_by_sqlalchemy(shop, driver="psycopg"):
    with create_engine(shop.url.replace("psycopg", driver)).begin() as connection:
        connection.execute(text(BUMP))


def login(shop):
    return psycopg.conninfo.conninfo_to_dict(shop.address.replace("dbname=shop", "")) | {
        "database": "shop"
    }


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
@pytest.mark.parametrize("kind", ["store", "stateless"])
def test_a_request_that_has_joined_over_asgi_is_refused(shop, cluster, kind, driver):
    socket = cluster.socket(1)
    is_store = kind == "store"
    door = amalgam.store.door("front", socket=socket) if is_store else stateless_door(socket=socket)
    app = FastAPI()

    def write(request: Request, is_marked: bool) -> None:
        mark = amalgam.outside() if is_marked else nullcontext()
        with joined(request, door), suppress(Vetoed), mark:
            write_by_sqlalchemy(shop, driver)

    app.post("/{is_marked}")(write)

    async def main():
        transport = httpx.ASGITransport(Join(app, door))
        async with AsyncHost(socket) as host, httpx.AsyncClient(transport=transport) as client:

            async def post(path):
                # The application must not inherit its scope from this owner.
                async with host.transaction() as tx:
                    with amalgam.outside():
                        await tx.request(client.post, f"http://front/{path}")

            await client.get("http://front/")
            if is_store:
                await asyncio.to_thread(cluster.await_server, 1, "front")
            with refused():
                await post("false")
            await post("true")

    asyncio.run(main())
    assert shop.ask() == 1


def test_asyncpg_reads_under_transact_but_writes_only_if_that_is_marked(shop, cluster):
    async def by_statement(db):
        await (await db.prepare(BUMP)).fetch()

    async def by_cursor(db):
        async with db.transaction():
            await (await db.cursor(f"{BUMP} RETURNING n")).fetch(1)

    async def by_iterator(db):
        async with db.transaction():
            return [it async for it in db.cursor(f"{BUMP} RETURNING n")]

    async def main():
        options = {"server_settings": {"amalgam.unjoined_writes": "refused"}}
        joining = await asyncpg.connect(**login(shop), **options)
        async with (
            AsyncHost(cluster.socket(1)) as host,
            asyncpg.create_pool(**login(shop), min_size=1) as pool,
        ):

            async def on_pool(write):
                async with pool.acquire() as db:
                    await write(db)

            for write in [
                lambda db: db.execute(BUMP),
                lambda db: db.execute(f"{BUMP} AND n < $1", 9),
                lambda db: db.executemany(f"{BUMP} AND n < $1", [[8], [9]]),
                lambda db: db.fetchval(f"{BUMP} RETURNING n"),
                by_statement,
                by_cursor,
                by_iterator,
            ]:
                with refused():
                    await host.transact(lambda _, write=write: on_pool(write))

            async def call(token):
                async with joining.transaction():
                    await joining.execute("SELECT amalgam_join($1)", token)
                    await joining.execute(BUMP)
                return token

            async def work(tx):
                with amalgam.outside():
                    await pool.execute(BUMP)
                assert await pool.fetchval(READ) == 1
                await tx.carry(call, receipt=lambda token: token)

            await host.transact(work)
        await joining.close()

    asyncio.run(main())
    assert shop.ask() == 2


@pytest.mark.parametrize("library", ["psycopg", "sqlalchemy", "django"])
def test_a_library_that_is_first_imported_within_the_transaction_is_refused(shop, cluster, library):
    database = {"ENGINE": "django.db.backends.sqlite3", "NAME": "notes"}
    code = {
        "psycopg": f"import psycopg; psycopg.connect({shop.address!r}).execute({BUMP!r})",
        "sqlalchemy": "import sqlalchemy.orm;"
        "sqlalchemy.create_engine('sqlite://').connect().exec_driver_sql('CREATE TABLE a (b)')",
        "django": "from django.conf import settings;"
        f"settings.configure(DATABASES={ {'default': database} });"
        "from django.db import connection; connection.cursor().execute('CREATE TABLE a (b)')",
    }
    assert cluster.spawn(0, sys.executable, "-c", LATE_IMPORT, code[library]).wait() == 0


def test_a_block_within_transact_is_repeated_too(shop, host):
    def work(_):
        with host.transaction():
            write_by_psycopg(shop)

    with refused():
        host.transact(work)
    assert shop.ask() == 0


@pytest.mark.parametrize("step", ["checkpoint", "hand_over"])
def test_a_refusal_that_was_caught_stops_a_checkpoint_and_a_hand_over(shop, host, step):
    steps = []
    with refused(), host.transaction() as tx:
        with suppress(Vetoed):
            write_by_sqlalchemy(shop)
        steps.append(getattr(tx, step)())
    assert not steps


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


def bare_psycopg2(shop, host):
    def work(_):
        with psycopg2.connect(shop.address) as db, db.cursor() as cursor:
            cursor.execute(BUMP)
        raise KeyError

    host.transact(work)


def function_by_psycopg2(shop, host):
    with host.transaction():
        with create_engine(shop.url.replace("psycopg", "psycopg2")).begin() as connection:
            connection.execute(text("SELECT bump()"))
        raise KeyError


def bare_psycopg_in_a_block(shop, host):
    with host.transaction():
        write_by_psycopg(shop)
        raise KeyError


def beside_a_blocking_dependency(shop, host):
    def transaction():
        with host.transaction() as tx:
            yield tx.shared()

    app = FastAPI()

    @app.post("/", dependencies=[Depends(transaction, scope="function")])
    def write():
        write_by_sqlalchemy(shop)
        raise KeyError

    asyncio.run(httpx.AsyncClient(transport=httpx.ASGITransport(app)).post("http://front/"))


def function_by_asyncpg(shop, host):
    async def write():
        db = await asyncpg.connect(**login(shop))
        try:
            await db.fetchval("SELECT bump()")
        finally:
            await db.close()

    host.transact(lambda _: asyncio.run(write()))


def function_by_sqlalchemy_on_asyncpg(shop, host):
    async def write():
        engine = create_async_engine(shop.url.replace("psycopg", "asyncpg"), poolclass=NullPool)
        async with engine.begin() as connection:
            assert await connection.scalar(text(READ)) == 0
            await connection.execute(text("SELECT bump()"))

    with host.transaction():
        asyncio.run(write())


def in_a_greenlet(shop, host):
    with host.transaction():
        gevent.spawn(write_by_sqlalchemy, shop).join()


@pytest.mark.parametrize(
    "write",
    [
        bare_psycopg2,
        function_by_psycopg2,
        function_by_asyncpg,
        function_by_sqlalchemy_on_asyncpg,
        beside_a_blocking_dependency,
        in_a_greenlet,
    ],
)
def test_no_write_outlives_the_abort_around_it(shop, host, write):
    with refused():
        write(shop, host)
    assert shop.ask() == 0


# Known issue: journal/bugs/unwatched-python-write-commits-alone.md
@pytest.mark.xfail(raises=Stands, strict=True)
def test_no_write_of_a_bare_driver_outlives_the_block_around_it(shop, host):
    with pytest.raises((KeyError, Vetoed)):
        bare_psycopg_in_a_block(shop, host)
    if shop.ask():
        raise Stands


@pytest.mark.parametrize("mode", ["block", "autocommit", "autocommit within with"])
@pytest.mark.parametrize("factory", [None, psycopg2.extras.DictConnection])
def test_psycopg2_reads_under_transact_and_writes_again_after_it(shop, host, mode, factory):
    db = psycopg2.connect(shop.address, factory)
    db.autocommit = mode != "block"
    cursor = db.cursor()
    for write in [
        lambda: cursor.execute(query="SELECT bump()"),
        lambda: cursor.execute(f"COMMIT; {BUMP}; COMMIT"),
        lambda: cursor.executemany(f"{BUMP} AND n < %s", [[8], [9]]),
        lambda: cursor.callproc("bump"),
    ]:
        with refused():
            host.transact(lambda _, write=write: write())
        db.rollback()
    with db if mode != "autocommit" else nullcontext():
        host.transact(lambda _: cursor.execute(READ))
        assert cursor.fetchone()[0] == 0
        cursor.execute(BUMP)
        assert bool(db.get_transaction_status()) == (mode != "autocommit")
    db.close()
    assert shop.ask() == 1


def test_asyncpg_is_left_as_it_was_by_a_read_that_is_stale_cancelled_or_in_a_block(shop, cluster):
    async def main():
        db = await asyncpg.connect(**login(shop))
        await db.fetch(everything := "SELECT * FROM cells")
        await db.execute("ALTER TABLE cells ADD m int")

        async def work(_):
            assert len(await db.fetchrow(everything)) == 3
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(db.execute("SELECT pg_sleep(100)"), 0.1)
            assert not db.is_in_transaction()
            with pytest.raises(asyncpg.DivisionByZeroError):
                async with db.transaction():
                    await db.fetch("SELECT 1 / 0")
            async with db.transaction():
                await (await db.prepare(READ)).fetch()
                with amalgam.outside():
                    await db.execute(BUMP)

        async with AsyncHost(cluster.socket(1), timeout=60) as host:
            await host.transact(work)
        await db.close()

    asyncio.run(main())
    assert shop.ask() == 1
