"""`proxied_cells.py SOCKET NAME DATABASE` serves cells with psycopg, through `amalgam postgres`."""

import asyncio
import json
import sys
from typing import Any

import psycopg

import amalgam
from amalgam.server import Call, Server, Start, Style, serve

JOINING = "--amalgam.unjoined_writes=refused"
READ = b"SELECT writer, value FROM cells WHERE key = %(key)s"
# One statement that locks its own row, for the reasons that sql_cells/main.rs gives.
ADD = b"""UPDATE cells SET writer = %(writer)s, value = old.value + %(delta)s
          FROM (SELECT * FROM cells WHERE key = %(key)s FOR UPDATE) AS old
          WHERE cells.key = old.key RETURNING old.writer, old.value"""


class Cells(Server):
    async def handle(self, call: Call, request: bytes) -> str:
        asked = json.loads(request)
        step = asked["step"] | {"writer": asked["writer"]}

        async def in_database(token: str) -> tuple[str, Any]:
            database = await psycopg.AsyncConnection.connect(sys.argv[3], options=JOINING)
            async with database:
                await database.execute("SELECT amalgam_join(%s)", [token])
                if "delta" in step:
                    await database.execute("SET LOCAL amalgam.reads = unlocked")
                rows = await database.execute(ADD if "delta" in step else READ, step)
                return token, await rows.fetchone()

        try:
            _, (writer, value) = await call.carry(in_database, receipt=lambda done: done[0])
        except psycopg.Error as error:
            raise amalgam.Failure(str(error)) from None
        return json.dumps([{"writer": writer, "value": value}])


async def start(_: Start) -> Server:
    return Cells()


if __name__ == "__main__":
    asyncio.run(serve(sys.argv[2], Style.STATELESS, start, socket=sys.argv[1]))
