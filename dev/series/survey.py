"""What a machine and its links can do, under a load like a host's."""

import hashlib
import itertools
import multiprocessing
import os
import socket
import statistics
import tempfile
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from chores import Json, in_background
from meters import read_cpu

SURVEY_S = 8
PEERS, PACKETS_AT_ONCE = 16, 8
GREETING_PATIENCE_S = 30
ROUND_TRIP_SAMPLES = 50


def measure(echo: "Echo", others: list[str], directory: Path) -> Json:
    """Computes, forces and exchanges packets, all at once."""
    peers = others[:: max(1, len(others) // PEERS)][:PEERS]
    echo.greet(peers, patience=SURVEY_S / 4)
    cores, before = os.cpu_count() or 1, read_cpu()
    with ProcessPoolExecutor(3, multiprocessing.get_context("fork")) as pool:
        chores = {
            "work_s": pool.submit(work),
            "fsync_s": pool.submit(force, directory),
            "round_trip_s": pool.submit(exchange, peers, echo.port),
        }
        times = {name: it.result() for name, it in chores.items()}
    spent = {name: it - before[name] for name, it in read_cpu().items()}
    return {"cores": cores, "stolen": spent["stolen"] / sum(spent.values()), **times}


def harms(survey: dict[int, Json]) -> dict[int, float]:
    """How much each machine would hold up the others. Withheld time comes in stalls, so a tenth of
    it counts like a processor that needs 1.6 times as long, or a disk or link that needs 2.5."""
    harm = {at: 3 * it["stolen"] for at, it in survey.items()}
    for name, weight in ("work_s", 0.5), ("fsync_s", 0.2), ("round_trip_s", 0.2):
        usual = statistics.median(it[name] for it in survey.values())
        for at, it in survey.items():
            harm[at] += weight * max(0, it[name] / usual - 1)
    return harm


def repeat(step: Callable[[], object]) -> list[float]:
    """How long each took. It sleeps between them, since a hypervisor is slow to wake a core."""
    end, took = time.time() + SURVEY_S, []
    while time.time() < end:
        began = time.perf_counter()
        step()
        took.append(time.perf_counter() - began)
        time.sleep(0.001)
    return took


def work() -> float:
    block = hashlib.shake_128().hexdigest(8 << 10).encode()
    return statistics.median(repeat(lambda: zlib.compress(block)))


def force(directory: Path) -> float:
    with tempfile.TemporaryFile(dir=directory) as file:

        def step() -> None:
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fdatasync(file.fileno())

        return statistics.mean(repeat(step))


def exchange(peers: list[str], port: int) -> float:
    """Each round ends with its middle answer, so that one slow peer does not count."""
    addresses = itertools.cycle([(socket.gethostbyname(it), port) for it in peers])
    rounds = (str(it).encode() for it in itertools.count())
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.settimeout(0.1)

        def step() -> None:
            name = next(rounds)
            for address in itertools.islice(addresses, PACKETS_AT_ONCE):
                line.sendto(name, address)
            answers = (it for it in iter(lambda: receive(line), b"") if it == name)
            list(itertools.islice(answers, PACKETS_AT_ONCE // 2))

        return statistics.mean(repeat(step))


class Echo:
    """Some networks are slow to carry the first packets between two machines."""

    def __init__(self, machine: str, port: int) -> None:
        self.port = port
        self.line = socket.socket(type=socket.SOCK_DGRAM)
        self.line.bind((machine, port))
        in_background(self.answer)

    def answer(self) -> None:
        while True:
            self.line.sendto(*self.line.recvfrom(16))

    def greet(self, machines: list[str], patience: float = GREETING_PATIENCE_S) -> float | None:
        """Waits until all have answered. Returns the usual round trip after that, in seconds."""
        silent = {str(at).encode(): (it, self.port) for at, it in enumerate(machines)}
        sample = list(silent.items())[:: max(1, len(silent) // ROUND_TRIP_SAMPLES)]
        deadline = time.time() + patience
        with socket.socket(type=socket.SOCK_DGRAM) as line:
            line.settimeout(0.5)
            while silent and time.time() < deadline:
                for name, address in list(silent.items())[:128]:
                    line.sendto(name, address)
                waiting = set(list(silent)[:128])
                while waiting and (name := receive(line)):
                    silent.pop(name, None)
                    waiting.discard(name)
            trips = []
            for name, address in [] if silent else sample:
                sent = time.perf_counter()
                line.sendto(name + b"!", address)
                while receive(line) not in (name + b"!", b""):
                    pass
                trips.append(time.perf_counter() - sent)
        return statistics.median(trips) if trips else None


def receive(line: socket.socket) -> bytes:
    try:
        return line.recv(16)
    except TimeoutError:
        return b""
