"""One client sends far too much. Nothing is noted as a fault, so no rule excuses what that does to the others."""

import asyncio
import json
import signal

import amalgam
from amalgam._wire import local_pb2 as local
from traffic import VOLATILE

[NAMES] = VOLATILE
LARGE_READ = json.dumps({"writer": "flood", "step": {"op": "read", "key": "flooded"}}).ljust(1 << 20)


async def ending(work):
    try:
        await work
    except amalgam.Error as error:
        return type(error).__name__
    return "answered"


async def flood(cluster, victim, births, calls_each):
    """How the calls ended. Each carries 1 MiB to the victim's volatile store."""
    hosts = [amalgam.AsyncHost(cluster.socket(birth), timeout=30) for birth in births]

    async def call(host):
        async with host.transaction() as tx:
            await tx.call(victim, cluster.services[NAMES]["name"], LARGE_READ)

    endings = await asyncio.gather(*(ending(call(host)) for host in hosts * calls_each))
    await asyncio.gather(*(host.close() for host in hosts))
    return set(endings)


async def long_names(cluster, victim, birth):
    """The package would refuse these itself, so they are sent past it."""
    host = amalgam.AsyncHost(cluster.socket(birth), timeout=30)

    async def call():
        async with host.transaction() as tx:
            request = local.Call(host=victim, service="\x01" * (2 << 20), payload=b"")
            request.txn.birth, request.txn.term, request.txn.sequence = map(int, str(tx.id).split("."))
            if isinstance(answer := await tx._link.ask(request), amalgam.Error):
                raise answer

    endings = {await ending(call()) for _ in range(32)}
    await host.close()
    return endings


async def abuse(cluster):
    await asyncio.sleep(2)
    for _ in range(3):
        victim, *others = cluster.random.sample(list(cluster.machines), len(cluster.machines))
        endings = await flood(cluster, victim, others, 30)
        cluster.expect("the other endings of a flood", [], sorted(endings - {"answered", "Overload"}))

        store = cluster.machines[victim].processes[NAMES]
        store.send_signal(signal.SIGSTOP)
        flooding = asyncio.create_task(flood(cluster, victim, others, 12))
        await asyncio.sleep(1)
        store.send_signal(signal.SIGCONT)
        cluster.expect("the endings of a flood of a paused store", ["Overload", "answered"], sorted(await flooding))

        cluster.expect("the endings of calls to long names", ["Refused"], sorted(await long_names(cluster, victim, others[0])))
        await asyncio.sleep(1)
