"""What a machine has used during the timed seconds of a run."""

import re
import socket
import subprocess
import time
import urllib.request
from argparse import Namespace
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from chores import Json, in_background, sleep_until

Readings = dict[str, float]

METRICS_PORT_OFFSET = 4000
ROLES = {"daemon": "daemon", "cells": "services", "bench": "owners", "bare": "owners"}
CPU_COLUMNS = ["user", "nice", "system", "idle", "io_wait", "irq", "soft_irq", "stolen"]


def metrics_address(args: Namespace, machine: int, host: int) -> str:
    port = args.host_port + METRICS_PORT_OFFSET + host % args.hosts_each
    return f"{socket.gethostbyname(args.machines[machine])}:{port}"


def read_cpu() -> Readings:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    return {name: int(it) / 100 for name, it in zip(CPU_COLUMNS, ticks, strict=True)}


def read_machine() -> Readings:
    readings = read_cpu()
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, counts = line.split(":")
        for name, at in ("bytes_in", 0), ("packets_in", 1), ("bytes", 8), ("packets", 9):
            readings[f"{device.strip()}.{name}"] = int(counts.split()[at])
    for kind in "cpu", "io":
        with suppress(OSError):
            some = Path(f"/proc/pressure/{kind}").read_text().splitlines()[0]
            readings[f"{kind}_pressure"] = int(some.split("=")[-1]) / 1e6
    return readings


def find_threads() -> dict[Path, str]:
    """The role of each: one of ours, "loop" for a daemon's main thread, or its program's name."""
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            program = Path(words[0]).name or "kernel"
            role = ROLES.get(words[1], program) if program.startswith("amalgam") else program
            for thread in (process / "task").iterdir():
                is_loop = role == "daemon" and thread.name == process.name
                threads[thread] = "loop" if is_loop else role
    return threads


def read_threads(threads: dict[Path, str]) -> dict[Path, list[int]]:
    """Nanoseconds on a core, nanoseconds in line for one, and turns."""
    counts = {}
    for thread in threads:
        with suppress(OSError):
            counts[thread] = [int(it) for it in (thread / "schedstat").read_text().split()]
    return counts


def by_role(
    threads: dict[Path, str], before: dict[Path, list[int]], after: dict[Path, list[int]]
) -> Readings:
    used: Readings = defaultdict(float)
    for thread, counts in after.items():
        earlier = before.get(thread, [0, 0, 0])
        for at, (name, unit) in enumerate([("running", 1e9), ("queued", 1e9), ("turns", 1)]):
            used[f"{threads[thread]}.{name}"] += (counts[at] - earlier[at]) / unit
    return {name: it for name, it in used.items() if it}


def read_links(ports: range) -> Readings:
    """What each link between hosts has sent."""
    ends = (f"( {it} >= :{ports.start} and {it} < :{ports.stop} )" for it in ("sport", "dport"))
    links = subprocess.check_output(["ss", "-tineOH", " or ".join(ends)], text=True)
    readings = {}
    for link in links.splitlines():
        fields = dict(re.findall(r" (\w+):(?:\d+/)?(\d+)", link))
        for name in "segs_out", "data_segs_out", "bytes_sent", "retrans":
            readings[f"{name} {fields.get('ino')}"] = float(fields.get(name, 0))
    return readings


def scrape(address: str) -> Readings:
    """A daemon's metrics, without those of single services. Empty if it does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with suppress(OSError), opener.open(f"http://{address}/metrics", None, 3) as page:
        lines = re.findall(r"^amalgam_(\S+) (\S+)$", page.read().decode(), re.MULTILINE)
        return {name: float(value) for name, value in lines if "server=" not in name}
    return {}


def read_memory(threads: dict[Path, str]) -> Readings:
    """In MB: what the daemons hold, and the whole machine."""

    def field(path: Path, name: str) -> float:
        with suppress(OSError):
            return sum(int(it) / 1e3 for it in re.findall(rf"{name}:\s+(\d+)", path.read_text()))
        return 0

    loops = [it for it, role in threads.items() if role == "loop"]
    total, free = (field(Path("/proc/meminfo"), it) for it in ("MemTotal", "MemAvailable"))
    return {"daemons": sum(field(it / "status", "VmRSS") for it in loops), "used": total - free}


def since(before: Mapping[str, float], after: Mapping[str, float]) -> Readings:
    changes = {name: round(it - before.get(name, 0), 4) for name, it in after.items()}
    return {name: it for name, it in changes.items() if it > 0}


class Meter:
    """Reads everything at both ends of the timed seconds, and what is cheap in each of them.
    The hosts are given by the addresses of their metrics."""

    def __init__(self, hosts: list[str], port: int, timed_from: float, seconds: int) -> None:
        self.ports = range(port, port + len(hosts))
        # A little early, since the owners' threads end with the load and take their counts along.
        self.hosts, self.timed_from, self.seconds = hosts, timed_from - 0.2, seconds
        self.result: Json = {}
        if time.time() < timed_from:
            in_background(self.run)

    def stop(self) -> None:
        """At the end of this second."""
        self.seconds = 0

    def run(self) -> None:
        sleep_until(self.timed_from - 0.5)
        threads = find_threads()
        loops = {thread: role for thread, role in threads.items() if role == "loop"}
        sleep_until(self.timed_from - 0.1)
        daemons, links = [scrape(it) for it in self.hosts], read_links(self.ports)
        sleep_until(self.timed_from)
        first = last = read_machine(), read_threads(threads)
        seconds: list[Readings] = []
        while not seconds or len(seconds) < self.seconds:
            sleep_until(self.timed_from + len(seconds) + 1)
            now = read_machine(), read_threads(loops)
            seconds.append(since(last[0], now[0]) | by_role(loops, last[1], now[1]))
            last = now
        threads = find_threads()
        used = since(first[0], last[0]) | by_role(threads, first[1], read_threads(threads))
        later = [scrape(it) for it in self.hosts]
        for name, count in since(links, read_links(self.ports)).items():
            used[name.split()[0]] = used.get(name.split()[0], 0) + count
        for before, after in zip(daemons, later, strict=True):
            for name, count in since(before, after).items():
                if re.search(r"_(total|sum|count|bucket)\b", name):
                    used[name] = used.get(name, 0) + count
        gauges = [{name: it for name, it in one.items() if it and "{" not in name} for one in later]
        self.result = {"used": used, "seconds": seconds, "memory": read_memory(threads)}
        self.result["at_end"] = gauges
