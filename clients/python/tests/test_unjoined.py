# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""SQL that an owner runs in its own process, on connections that have joined or have not."""

import asyncio
import threading
from contextlib import suppress

import postgres
import psycopg
import pytest
from cluster import eventually
from helpers import once_async, serving, storing
from sqlalchemy import create_engine, event, func, select, text
from sqlalchemy.orm import Session

import amalgam
from amalgam import AsyncHost, Vetoed
from amalgam._statements import only_reads
from amalgam.server import Server, Style, Vote
from amalgam.sqlalchemy import Database

SCHEMA = """
    CREATE TABLE cells (id int PRIMARY KEY, n int); INSERT INTO cells VALUES (1, 0);
    CREATE FUNCTION bump() RETURNS int LANGUAGE sql
        AS 'UPDATE cells SET n = n + 1 WHERE id = 1 RETURNING n';
    CREATE SCHEMA tenant; CREATE TABLE tenant.cells AS TABLE cells
"""
BUMP = "UPDATE cells SET n = n + 1 WHERE id = 1"
READ = "SELECT n FROM cells WHERE id = 1"


class Shop:
    def __init__(self, proxy):
        self.address = f"host={proxy} port=6432 user=app dbname=shop"
        self.url = f"postgresql+psycopg://app@/shop?host={proxy}&port=6432"

    def ask(self, query=READ):
        with psycopg.connect(self.address) as connection:
            return connection.execute(query).fetchone()[0]


@pytest.fixture
def shop(cluster):
    with postgres.proxy(cluster, 1, SCHEMA) as proxy:
        yield Shop(proxy)


def refused():
    return pytest.raises(Vetoed, match=r"amalgam\.outside")


def in_a_pipeline(db):
    with db.pipeline():
        db.execute(BUMP)


def in_a_block(db):
    with db.transaction():
        db.execute(BUMP)


def in_a_thread(db):
    def write():
        with suppress(Vetoed):
            db.execute(BUMP)

    (thread := threading.Thread(target=write)).start()
    thread.join()


@pytest.mark.parametrize("autocommit", [True, False])
def test_psycopg_reads_under_transact_but_writes_only_if_that_is_marked(shop, host, autocommit):
    with psycopg.connect(shop.address, autocommit=autocommit) as db:
        for write in [
            lambda db: db.execute(BUMP),
            lambda db: db.execute("SELECT bump()"),
            lambda db: db.execute(f"COMMIT; {BUMP}; COMMIT"),
            lambda db: db.cursor().executemany(f"{BUMP} AND n < %s", [[8], [9]]),
            lambda db: list(db.cursor().stream(f"{BUMP} RETURNING n")),
            in_a_pipeline,
            in_a_block,
            in_a_thread,
        ]:
            with refused():
                host.transact(lambda _, write=write: write(db))
            db.commit()
            assert shop.ask() == 0

        def work(_):
            with pytest.raises(psycopg.ProgrammingError):
                db.execute(f"{READ} AND n = %s", [object()])
            with amalgam.outside():
                db.execute(BUMP)
            return db.execute(READ).fetchone()

        assert host.transact(work) == (1,)
        db.execute(BUMP)
    assert shop.ask() == 2


def test_an_async_owner_and_its_tasks_are_refused_too(shop, cluster):
    async def main():
        async with await psycopg.AsyncConnection.connect(shop.address, autocommit=True) as db:

            async def work(_):
                await asyncio.create_task(db.execute(BUMP))

            async with amalgam.AsyncHost(cluster.socket(1)) as host:
                with refused():
                    await host.transact(work)
            await db.execute(BUMP)

    asyncio.run(main())
    assert shop.ask() == 1


def test_a_handler_is_refused_but_at_a_database_whose_writes_it_can_undo(shop, cluster, tmp_path):
    notes = create_engine(f"sqlite:///{tmp_path}/notes")

    def write(request):
        if request == b"note":
            with notes.begin() as connection:
                connection.execute(text("CREATE TABLE IF NOT EXISTS notes (n int)"))
            return
        with suppress(Vetoed), psycopg.connect(shop.address) as db:
            db.execute(request)

    async def handle(_, request):
        await asyncio.to_thread(write, request)
        return ""

    class Own(Server):
        async def handle(self, call, request):
            return await handle(call, request)

        async def vote(self, call):
            return Vote.VOLATILE

    async def main():
        async with (
            AsyncHost(cluster.socket(1)) as host,
            storing(cluster, 1, "store", handle),
            serving(cluster, 1, "own", Style.TWO_PHASE, Own()),
        ):
            for server, request in [("own", READ), ("store", READ), ("own", "note")]:
                await once_async(host, 1, server, request)
            for server, request in [("own", BUMP), ("store", BUMP), ("store", "note")]:
                with refused():
                    await once_async(host, 1, server, request)

    asyncio.run(main())
    assert shop.ask() == 0


@pytest.mark.parametrize("commits", [True, False])
def test_a_thread_that_outlives_its_transaction_may_write_only_after_a_commit(shop, host, commits):
    has_ended = threading.Event()

    def write():
        has_ended.wait()
        with suppress(Vetoed), create_engine(shop.url).begin() as connection:
            connection.execute(text(BUMP))

    with suppress(KeyError), host.transaction():
        (thread := threading.Thread(target=write)).start()
        {True: 1}[commits]
    has_ended.set()
    thread.join()
    assert shop.ask() == commits


def test_no_engine_writes_beside_a_transaction_or_a_join(shop, host, tmp_path):
    database, notes = Database(shop.url), create_engine(f"sqlite:///{tmp_path}/notes")
    with notes.begin() as connection:
        connection.execute(text("CREATE TABLE cells AS SELECT 1 AS id, 0 AS n"))

    def run(engine, query):
        with Session(engine) as session, session.begin():
            session.execute(text(query))
            return session.scalar(text(READ))

    def beside_a_join(token, engine):
        with amalgam.outside(), database.join(token), suppress(Vetoed):
            run(engine, BUMP)
        return token

    for engine in [database.engine, notes]:
        with refused(), host.transaction():
            run(engine, BUMP)
        with refused(), host.transaction() as tx:
            tx.carry(lambda it, engine=engine: beside_a_join(it, engine), receipt=lambda it: it)
        with host.transaction():
            assert run(engine, READ) == 0
            with amalgam.outside():
                assert run(engine, BUMP) == 1


def bill(host, database, commits=True, listener=None):
    def call(token):
        with database.join(token) as session:
            if listener:
                event.listen(session, "after_commit", listener)
            session.execute(text(BUMP))
            session.commit()
        return token

    with suppress(KeyError), host.transaction() as tx:
        tx.carry(call, receipt=lambda token: token)
        {True: 1}[commits]


def test_after_commit_listeners_of_a_joined_session_wait_for_the_outcome(shop, host):
    database, seen = Database(shop.url), []
    for commits in [False, True]:
        bill(host, database, commits, lambda _, commits=commits: seen.append((commits, shop.ask())))
    eventually(lambda: seen)
    assert seen == [(True, 1)]


def test_a_session_that_joins_by_hand_is_refused_if_it_has_after_commit_listeners(shop, host):
    options = {"options": "--amalgam.unjoined_writes=refused"}
    engine, seen = create_engine(shop.url, connect_args=options), []

    def call(token, listens):
        with Session(engine) as session, session.begin():
            if listens:
                event.listen(session, "after_commit", seen.append)
            session.execute(select(func.amalgam_join(token)))
            session.execute(text(BUMP))
        return token

    def refused_call(token):
        with pytest.raises(Vetoed, match="after_commit"):
            call(token, True)

    with pytest.raises(Vetoed), host.transaction() as tx:
        tx.carry(refused_call, receipt=lambda token: token)
    host.transact(lambda tx: tx.carry(lambda token: call(token, False), receipt=lambda it: it))
    assert (seen, shop.ask()) == ([], 1)


@pytest.mark.parametrize("source", ["connect", "do_connect", "begin", "PGOPTIONS"])
def test_a_joined_session_has_the_listeners_and_options_of_its_engine(
    shop, host, source, monkeypatch
):
    database = Database(shop.url)

    def set_path(connection, _record):
        connection.execute("SET search_path = tenant")
        connection.commit()

    listeners = {
        "connect": set_path,
        "do_connect": lambda *it: it[3].update(options="-csearch_path=tenant"),
        "begin": lambda it: it.execute(select(func.set_config("search_path", "tenant", True))),
    }
    with monkeypatch.context() as patch:
        if source in listeners:
            event.listen(database.engine, source, listeners[source])
        else:
            patch.setenv(source, "-csearch_path=tenant")
        bill(host, database)
        database.engine.dispose()
        bill(host, database)
    assert (shop.ask(), shop.ask("SELECT n FROM tenant.cells")) == (0, 2)


def test_with_other_drivers_only_what_is_known_to_read_passes():
    reads = ["SELECT 'delete; x'", "/* a */ (SELECT 1);", "WITH a AS (SELECT 1) TABLE a", "BEGIN"]
    writes = ["WITH a AS (DELETE FROM b) SELECT 1", "SELECT 1; DROP TABLE a", "REPLACE a SET b = 1"]
    writes += ["BEGIN; TRUNCATE a", "SELECT 1 INTO a", "CALL a()", "COPY a FROM STDIN"]
    assert [it for it in reads + writes if only_reads(it)] == reads
