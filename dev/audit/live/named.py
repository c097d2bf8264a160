"""What an operator does to services with standbys, as docs/failover.md tells it.

A cell keeps the host that the trace gave it. A call to any host on a service's list goes to that
service, and no two hosts' cells share a key. So the ordinary rules judge a service that moves.
"""

import asyncio
import json
from typing import Any

from record import SECOND

Service = dict[str, Any]  # Its name, the index of its server, and its hosts.
TAKEOVER_WITHIN = 40 * SECOND  # This only tells a slow machine from a service that is stuck.


def with_standbys(trace: Any, *lists: tuple[int, list[int]]) -> Any:
    trace.header["named"] = [
        {"name": f"s{number}", "service": service, "hosts": hosts}
        for number, (service, hosts) in enumerate(lists)
    ]
    return trace


async def command(cluster: Any, *words: object, seconds: int = 10) -> Any:
    options = "--dir", cluster.root / "fleet", "--timeout", seconds, "--json"
    return await cluster.amalgam("service", *options, *words)


async def enlist(cluster: Any, service: Service, hosts: list[int]) -> Any:
    first, *standbys = hosts
    server = cluster.services[service["service"]]["name"]
    others = ["--standby", ",".join(map(str, standbys))] if standbys else []
    return await command(cluster, "add", service["name"], "--is", f"{server}@{first}", *others)


async def name_all(cluster: Any) -> None:
    for service in (each for each in cluster.header.get("named", ()) if "is_late" not in each):
        if (done := await enlist(cluster, service, service["hosts"])).returncode:
            raise RuntimeError(f"{service} cannot be named: {done.stdout} {done.stderr}")


async def owner(cluster: Any, service: Service, besides: int | None = None) -> int:
    """Waits until some host runs the service."""
    give_up = cluster.now() + TAKEOVER_WITHIN
    while True:
        done = await command(cluster, "list")
        for each in json.loads(done.stdout or "{}").get("services", ()):
            if each["name"] == service["name"] and each["host"] not in (None, besides):
                return int(each["host"])
        if cluster.now() > give_up:
            said = " ".join((done.stdout + done.stderr).split())
            raise RuntimeError(f"nobody but {besides} runs {service['name']}: {said}")
        await asyncio.sleep(0.1)


async def move(cluster: Any, service: Service, to: int, seconds: int = 3) -> bool:
    """A move may abort transactions, so it is noted as a fault."""
    fault = cluster.note("move", to, hosts=service["hosts"], name=service["name"], to=to)
    done = await command(cluster, "move", service["name"], "--to", to, seconds=seconds)
    fault.update(code=done.returncode, said=done.stderr)
    cluster.end(fault)
    return bool(done.returncode == 0)


async def pick(cluster: Any) -> tuple[Service, int, list[int]]:
    """Any service, the host that runs it, and its standbys in any order."""
    service = cluster.random.choice(cluster.header["named"])
    host = await owner(cluster, service)
    standbys = [each for each in service["hosts"] if each != host and each in cluster.machines]
    return service, host, cluster.random.sample(standbys, len(standbys))


class Mover:
    """Moves every service again and again, whatever else goes on."""

    def __init__(self, cluster: Any) -> None:
        self.cluster = cluster

    async def change(self, service: Service) -> None:
        await move(self.cluster, service, self.cluster.random.choice(service["hosts"]))

    async def keep_changing(self, service: Service, is_over: asyncio.Event) -> None:
        while not is_over.is_set():
            await self.change(service)
            await asyncio.sleep(self.cluster.random.uniform(0, 4))

    async def run(self, is_over: asyncio.Event) -> None:
        services = self.cluster.header["named"]
        await asyncio.gather(*(self.keep_changing(each, is_over) for each in services))


class Lister(Mover):
    """Takes standbys off the lists, and puts them back."""

    async def change(self, service: Service) -> None:
        draw, hosts = self.cluster.random, service["hosts"]
        await enlist(self.cluster, service, draw.sample(hosts, draw.randint(1, len(hosts))))
