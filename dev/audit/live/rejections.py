"""Work that ends with an error of its own. `transact` decides whether that is passed on, or the work is run again.

A plan's `rejects` is the owner's patience, in seconds. Both functions return the attempts that they recorded.
"""

import asyncio
import json

import amalgam
from record import SECOND

from .recording import Quit, Recording, ending, ops_of
from .steps import Unreachable

FAILED = {"outcome": "aborted", "reason": "failure"}


def pass_on(attempt, now):
    attempt.update(reason="requested", rejected_us=attempt["end_us"], end_us=now)


async def in_python(player, plan, socket):
    host, tries, called = amalgam.AsyncHost(socket, patience=plan["rejects"]), [], player.now()

    async def work(tx):
        asked = tries[-1]["end_us"] if tries else called  # The wait to begin counts against its time, and `work` cannot see that.
        tries.append(attempt := player.begin(plan, len(tries), asked_us=asked, **FAILED))
        player.note_id(attempt, tx)
        try:
            await Recording(player.cluster, tx, attempt).run(plan["steps"])
        except amalgam.Aborted as abort:
            attempt.update(ending(abort))
            raise
        finally:
            attempt["end_us"] = player.now()
        raise Quit

    try:
        await host.transact(work)
    except Quit:
        pass_on(tries[-1], player.now())
    except (amalgam.Error, Unreachable):
        pass
    await host.close()
    return tries


async def in_rust(player, plan, socket):
    """It must write nothing. Parallel reads are recorded as if one had made the others."""
    reader, writer = await asyncio.open_unix_connection(player.cluster.root / "owners")
    writer.write(json.dumps(plan | {"socket": socket}).encode())
    writer.write_eof()
    events, tries = json.loads(await reader.read()), []
    writer.close()
    for when, what, about in events:
        now = int((when - player.cluster.epoch_by_calendar) * SECOND)
        if what == "begin":
            tries.append(player.begin(plan, len(tries), txn=about, begin_us=now, **FAILED))
        elif what == "send":
            tries[-1]["ops"] += (ops := ops_of(about, now))
        elif what == "hear":
            for op, saw in zip(ops, about, strict=True):
                op.update(done_us=now, saw=saw)
        elif what == "passed on":
            pass_on(tries[-1], now)
        tries[-1]["end_us"] = now
    return tries
