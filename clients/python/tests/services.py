"""Python servers for the tests: `python services.py NAME`."""

import asyncio
import sys
from collections.abc import AsyncIterator
from contextlib import suppress

import amalgam
from amalgam import store


async def bank(access: store.Access, request: bytes) -> str:
    """Runs commands that are separated by `;`, and replies as the last one does."""
    reply = ""
    for command in request.decode().split(";"):
        reply = await run(access, command.split())
    return reply


async def listing(entries: AsyncIterator[tuple[bytes, bytes]]) -> str:
    return b" ".join([b"=".join(entry) async for entry in entries]).decode()


async def run(access: store.Access, words: list[str]) -> str:
    match words:
        case ["count", key]:
            return (await access.get(key) or b"0").decode()
        case ["add", key, amount]:
            balance = str(int(await access.get_for_update(key) or 0) + int(amount))
            await access.put(key, balance)
            return balance
        case ["bump", key, amount]:
            return str(await access.add(key, int(amount), floor=0))
        case ["total", key]:
            return str(await access.count(key))
        case ["list", prefix]:
            return await listing(access.scan(prefix))
        case ["range", start, end]:
            return await listing(access.scan(start=start, end=end))
        case ["append", key, data]:
            await access.append(key, data)
        case ["publish", topic, event]:
            await access.publish(topic, event)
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
