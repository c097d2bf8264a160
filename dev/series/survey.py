"""What a machine and its links can do, while nothing else runs."""

import hashlib
import os
import socket
import statistics
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

from chores import Json, in_background
from meters import read_cpu

SURVEY_S = 3
GREETING_PATIENCE_S = 30
ROUND_TRIP_SAMPLES = 50


def measure() -> Json:
    """Each core works and sleeps in turn, as a host's do: a hypervisor is slow to wake a core."""
    block = hashlib.shake_128().hexdigest(8 << 10).encode()

    def work(_: int) -> float:
        end, took = time.time() + SURVEY_S, []
        while time.time() < end:
            began = time.perf_counter()
            zlib.compress(block)
            took.append(time.perf_counter() - began)
            time.sleep(0.0005)
        return statistics.median(took)

    cores, before = os.cpu_count() or 1, read_cpu()
    with ThreadPoolExecutor(cores) as pool:
        speed = len(block) / 1e6 / statistics.mean(pool.map(work, range(cores)))
    spent = {name: it - before[name] for name, it in read_cpu().items()}
    return {"cores": cores, "speed": speed, "stolen": spent["stolen"] / sum(spent.values())}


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

    def greet(self, machines: list[str]) -> float | None:
        """Waits until all have answered. Returns the usual round trip after that, in seconds."""
        silent = {str(at).encode(): (it, self.port) for at, it in enumerate(machines)}
        sample = list(silent.items())[:: max(1, len(silent) // ROUND_TRIP_SAMPLES)]
        deadline = time.time() + GREETING_PATIENCE_S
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
