"""A service with no Amalgam SDK. `drivers.rs` says what it must do."""

import asyncio
import contextlib
import datetime
import decimal
import sys
import uuid

import asyncpg
import psycopg
import sqlalchemy as sa
from sqlalchemy import orm

driver, url = sys.argv[1:]
JOINING = {"options": "--amalgam.unjoined_writes=refused"}
VALUES = (
    "it's \\ é; COMMIT",
    b"\0\xff",
    decimal.Decimal("1.50"),
    datetime.datetime(2020, 1, 2, 3, 4, tzinfo=datetime.UTC),
    uuid.UUID(int=7),
    [1, None],
    None,
)
KINDS = "text", "bytea", "numeric", "timestamptz", "uuid", "int[]", "int"


def state_of(error):
    return getattr(getattr(error, "orig", error), "sqlstate", None)


def is_refused(work, *arguments):
    try:
        work(*arguments)
    except Exception as error:
        return state_of(error) == "0A000"
    return False


class Psycopg:
    db = None

    def add(self, token, cell, amount):
        if not self.db or self.db.closed:
            self.db = psycopg.connect(url, **JOINING)
        with self.db.transaction():
            self.db.execute("SELECT amalgam_join(%s)", [token])
            read = "SELECT n FROM cells WHERE id = ANY(%s) FOR UPDATE"
            total = self.db.execute(read, [[cell]]).fetchone()[0] + amount
            self.db.execute("UPDATE cells SET n = %s WHERE id = %s", [total, cell])
        return total

    def check(self):
        assert is_refused(self.db.execute, "TABLE cells")
        self.db.rollback()
        with psycopg.connect(url, options="-c TimeZone=Asia/Tokyo") as db:
            query = "SELECT " + ", ".join(f"%s::{it}" for it in KINDS)
            for binary in [False, True] * 6:
                row = db.execute(query, VALUES, binary=binary).fetchone()
                assert row == VALUES
                assert row[3].hour == 12
            db.rollback()
            notices = []
            db.add_notice_handler(lambda it: notices.append(it.message_primary))
            db.execute("CREATE TABLE t (id int PRIMARY KEY); DO $$BEGIN RAISE NOTICE 'hi'; END$$")
            assert notices == ["hi"]
            cursor = db.cursor()
            cursor.executemany("INSERT INTO t VALUES (%s)", [[it] for it in range(50)])
            assert cursor.rowcount == 50
            with db.cursor("named") as named:
                assert named.execute("SELECT id FROM t ORDER BY id").fetchmany(2) == [(0,), (1,)]
            db.commit()
            violated = None
            try:
                db.execute("INSERT INTO t VALUES (1)")
            except psycopg.errors.UniqueViolation as error:
                violated = error.diag.constraint_name
            assert violated == "t_pkey"
            db.rollback()
            with db.transaction():
                for key in [50, 1, 51]:
                    with contextlib.suppress(psycopg.errors.UniqueViolation), db.transaction():
                        db.execute("INSERT INTO t VALUES (%s)", [key])
            assert db.execute("SELECT count(*) FROM t").fetchone() == (52,)
            with db.cursor("held", withhold=True) as held:
                held.execute("SELECT id FROM t")
                db.commit()
                assert len(list(held)) == 52


class Base(orm.DeclarativeBase):
    pass


class Cell(Base):
    __tablename__ = "cells"
    id = orm.mapped_column(sa.Integer, primary_key=True)
    n = orm.mapped_column(sa.BigInteger)


class Note(Base):
    __tablename__ = "notes"
    id = orm.mapped_column(sa.Integer, primary_key=True)
    cell_id = orm.mapped_column(sa.ForeignKey("cells.id"))
    mood = orm.mapped_column(sa.Enum("calm", "cross", name="mood"))
    body = orm.mapped_column(sa.JSON)
    cell = orm.relationship(Cell)


class SqlAlchemy:
    address = url.replace("postgresql", "postgresql+psycopg")
    engine = sa.create_engine(address, pool_pre_ping=True, connect_args=JOINING)

    def add(self, token, cell, amount):
        with orm.Session(self.engine) as session, session.begin():
            session.execute(sa.select(sa.func.amalgam_join(token)))
            row = session.get(Cell, cell, with_for_update=True)
            row.n += amount
            return row.n

    def check(self):
        with orm.Session(self.engine) as session:
            assert is_refused(session.get, Cell, 9)
        plain = sa.create_engine(self.address)
        Base.metadata.create_all(plain)
        reflected = sa.Table("notes", sa.MetaData(), autoload_with=self.engine)
        assert reflected.c.mood.type.enums == ["calm", "cross"]
        with orm.Session(plain) as session:
            cell = session.get(Cell, 9)
            session.add_all(Note(cell=cell, mood="calm", body={"é": it}) for it in range(3))
            session.commit()
            notes = session.scalars(sa.select(Note).join(Cell).order_by(Note.id)).all()
            assert [it.body["é"] for it in notes] == [0, 1, 2]
            session.delete(notes[0])
            session.flush()
            session.rollback()
            with contextlib.suppress(sa.exc.IntegrityError), session.begin_nested():
                session.add(Note(cell_id=99))
            assert session.query(Note).count() == 3


class Bound(SqlAlchemy):
    """The manual's way, in which a session may commit twice and read its objects afterwards."""

    def add(self, token, cell, amount):
        with self.engine.begin() as connection, orm.Session(connection) as session:
            connection.execute(sa.select(sa.func.amalgam_join(token)))
            row = session.get(Cell, cell, with_for_update=True)
            for step in [1, amount - 1]:
                row.n += step
                session.commit()
            return row.n


class Asyncpg:
    def run(self, work):
        async def connected():
            db = await asyncpg.connect(url, server_settings=JOINING)
            try:
                async with db.transaction():
                    return await work(db)
            finally:
                db.terminate()

        return asyncio.run(connected())

    def add(self, token, cell, amount):
        async def work(db):
            await db.execute("SELECT amalgam_join($1)", token)
            update = "UPDATE cells SET n = n + $1 WHERE id = $2 RETURNING n"
            return await db.fetchval(update, amount, cell)

        return self.run(work)

    def check(self):
        async def work(db):
            query = "SELECT " + ", ".join(f"${n}::{it}" for n, it in enumerate(KINDS, 1))
            assert tuple(await db.fetchrow(query, *VALUES)) == VALUES
            rows = db.cursor("SELECT generate_series(1, 6)", prefetch=2)
            assert [it[0] async for it in rows] == [1, 2, 3, 4, 5, 6]
            cursor = await db.cursor("SELECT generate_series(1, 6)")
            assert await cursor.forward(2) == 2
            assert (await cursor.fetchrow())[0] == 3
            assert await cursor.forward(9) == 3

        assert is_refused(self.run, lambda db: db.fetch("TABLE cells"))
        self.run(work)


services = {"psycopg": Psycopg, "sqlalchemy": SqlAlchemy, "bound": Bound, "asyncpg": Asyncpg}
service = services[driver]()
for line in sys.stdin:
    if line == "check\n":
        service.check()
        print("checked", flush=True)
        continue
    token, cell, amount = line.split()
    try:
        print(service.add(token, int(cell), int(amount)), flush=True)
    except Exception as error:
        print("error", state_of(error), flush=True)
