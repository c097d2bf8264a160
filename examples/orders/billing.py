"""Billing, with an ordinary PostgreSQL driver that is pointed at `amalgam postgres`."""

import asyncio
import sys

import psycopg
from psycopg.rows import scalar_row

import amalgam
from amalgam.server import Call, Server, Start, Style, serve

PRICE = 10
ONLY_JOINED = "--amalgam.unjoined_writes=refused"

Books = psycopg.AsyncConnection[object]


async def one(books: Books, query: bytes, *values: object) -> object:
    return await (await books.execute(query, values)).fetchone()


async def answer(books: Books, request: list[str]) -> object:
    """None turns the request down."""
    match request:
        case ["charge", number, customer, sku, crates]:
            debit = (
                b"UPDATE accounts SET balance = balance - %s WHERE customer = %s RETURNING balance"
            )
            balance = await one(books, debit, int(crates) * PRICE, customer)
            if balance is not None:
                invoice = int(number), customer, sku, int(crates)
                await books.execute("INSERT INTO invoices VALUES (%s, %s, %s, %s)", invoice)
            return balance
        case ["invoices", number]:
            # This figure need fit no other, so it is not worth stopping those who write invoices.
            await books.execute("SET LOCAL amalgam.reads = unlocked")
            return await one(books, b"SELECT count(*) FROM invoices WHERE number = %s", int(number))
        case ["totals"]:
            totals = b"""SELECT (SELECT sum(balance) FROM accounts)
                         || ' ' || coalesce(sum(crates), 0) FROM invoices"""
            return await one(books, totals)
    return None


class Billing(Server):
    """It has no code for commit, recovery or deadlocks."""

    async def handle(self, call: Call, request: bytes) -> str:
        async def in_database(token: str) -> tuple[str, object]:
            # A connection to the proxy is cheap, and the block ends with the driver's COMMIT.
            books = await Books.connect(sys.argv[1], row_factory=scalar_row, options=ONLY_JOINED)
            async with books:
                await books.execute("SELECT amalgam_join(%s)", [token])
                return token, await answer(books, request.decode().split(" "))

        try:
            _, reply = await call.carry(in_database, receipt=lambda done: done[0])
        except psycopg.OperationalError as error:
            raise amalgam.Failure(str(error)) from None
        if reply is None:
            raise amalgam.Rejected("there is no such customer or request")
        return str(reply)


async def start(_: Start) -> Server:
    return Billing()


if __name__ == "__main__":
    asyncio.run(serve("billing", Style.STATELESS, start))
