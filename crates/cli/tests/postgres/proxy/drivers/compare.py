"""`compare.py PROXY DIRECT` runs the same scripts on both, and fails at a difference."""

import asyncio
import random
import sys
from pathlib import Path

import asyncpg
import psycopg

STATEMENTS = Path("statements.sql").read_text(encoding="utf-8").splitlines()
ENDING = ["ROLLBACK", "SELECT * FROM cells ORDER BY id"]


def with_psycopg(url, script):
    with psycopg.connect(url, autocommit=True, client_encoding="utf8") as db:
        for text in script:
            try:
                cursor = db.execute(text)
                yield cursor.fetchall() if cursor.description else cursor.rowcount
            except psycopg.Error as error:
                yield error.sqlstate


def with_asyncpg(url, script):
    with asyncio.Runner() as runner:
        db = runner.run(asyncpg.connect(url, database="postgres"))
        for text in script:
            try:
                yield [tuple(row) for row in runner.run(db.fetch(text))]
            except asyncpg.PostgresError as error:
                yield error.sqlstate
        runner.run(db.close())


for seed, driver in enumerate([with_psycopg, with_asyncpg]):
    script = random.Random(seed).choices(STATEMENTS, k=600) + ENDING
    proxied, direct = [list(driver(url, script)) for url in sys.argv[1:]]
    for step, answers in enumerate(zip(proxied, direct, strict=True)):
        assert answers[0] == answers[1], (driver.__name__, answers, script[: step + 1][-25:])
