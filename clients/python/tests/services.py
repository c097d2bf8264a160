"""Python servers for the tests: `python services.py NAME`."""

import asyncio
import sys
from contextlib import suppress

import amalgam
from amalgam import store


async def bank(access: store.Access, request: bytes) -> str:
    """Runs commands that are separated by `;`, and replies as the last one does."""
    reply = ""
    for command in request.decode().split(";"):
        reply = await run(access, command.split())
    return reply


async def run(access: store.Access, words: list[str]) -> str:
    match words:
        case ["count", key]:
            return (await access.get(key) or b"0").decode()
        case ["add", key, amount]:
            balance = str(int(await access.get_for_update(key) or 0) + int(amount))
            await access.put(key, balance)
            return balance
        case ["delete", key]:
            await access.delete(key)
        case ["fill", prefix, count, size]:
            for number in range(int(count)):
                await access.put(f"{prefix}{number}", b"7" * int(size))
        case ["call", host, service, *rest]:
            return (await access.tx.call(int(host), service, " ".join(rest))).decode()
        case ["stubbornly", *rest]:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(60)
            return await run(access, rest)
        case ["quietly", *rest]:
            with suppress(amalgam.Error):
                return await run(access, rest)
        case ["raise", name]:
            raise getattr(amalgam, name, ValueError)("as asked")
        case _:
            raise amalgam.Rejected(f"no such command: {words}")
    return ""


if __name__ == "__main__":
    name = sys.argv[1]
    asyncio.run(
        store.serve(name, bank, recoverable=name != "cache", coordinator_log=name != "plain")
    )
