"""Files that the machines leave for each other, on the first one."""

import http.client
import http.server
import json
import shutil
import sys
import threading
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from chores import CHORE_S


class BoardServer(http.server.ThreadingHTTPServer):
    """A request for a file waits until it is there. The first value under a key stays."""

    request_queue_size = 1024

    class Handler(http.server.BaseHTTPRequestHandler):
        server: "BoardServer"

        def do_PUT(self) -> None:
            self.server.put(self.path, self.rfile.read(int(self.headers["Content-Length"])))
            self.answer(200, b"")

        def do_GET(self) -> None:
            path = self.server.wait_for(self.path, float(self.headers["Patience"]))
            self.answer(*((200, path.read_bytes()) if path else (404, b"")))

        def answer(self, status: int, body: bytes) -> None:
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    def __init__(self, port: int, directory: Path) -> None:
        super().__init__(("", port), self.Handler)
        self.directory = directory
        self.arrivals: dict[str, threading.Event] = {}
        self.writers: dict[str, threading.Lock] = {}
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(parents=True)

    def handle_error(self, *_: object) -> None:
        """A machine that has gone away is missed where its files are."""

    def arrival(self, key: str) -> threading.Event:
        return self.arrivals.setdefault(Path(key).name, threading.Event())

    def put(self, key: str, value: object = True) -> None:
        with self.writers.setdefault(Path(key).name, threading.Lock()):
            if not self.arrival(key).is_set():
                (self.directory / Path(key).name).write_bytes(encode(value))
                self.arrival(key).set()

    def wait_for(self, key: str, seconds: float) -> Path | None:
        return self.directory / Path(key).name if self.arrival(key).wait(seconds) else None

    def get(self, key: str, seconds: float = 0) -> Any:
        path = self.wait_for(key, seconds)
        return path and json.loads(path.read_text())


class Board:
    """Any machine's way to those files."""

    def __init__(self, address: str, port: int) -> None:
        self.address, self.has_answered = (address, port), False

    def request(self, method: str, key: str, body: bytes | None, patience: float) -> bytes | None:
        for _ in range(CHORE_S * 4):
            connection = http.client.HTTPConnection(*self.address, timeout=patience + CHORE_S)
            try:
                connection.request(method, f"/{key}", body, {"Patience": str(patience)})
                response = connection.getresponse()
                self.has_answered = True
                return response.read() if response.status == 200 else None
            except (OSError, http.client.HTTPException) as error:
                if self.has_answered and isinstance(error, ConnectionRefusedError):
                    break
                time.sleep(0.25)
            finally:
                connection.close()
        sys.exit("the first machine has left the series")

    def put(self, key: str, value: object = True) -> None:
        self.request("PUT", key, encode(value), 0)

    def get_bytes(self, key: str, patience: float = 3600) -> bytes | None:
        return self.request("GET", key, None, patience)

    def get(self, key: str, patience: float = 3600) -> Any:
        body = self.get_bytes(key, patience)
        return body and json.loads(body)


def wait_for_other_series(port: int | None, key: str) -> None:
    """Returns once the series on this machine's port has left that file, or if there is none."""
    if port:
        with suppress(OSError), closing(http.client.HTTPConnection("127.0.0.1", port)) as line:
            line.request("GET", f"/{key}", None, {"Patience": str(24 * 3600)})
            line.getresponse()


def encode(value: object) -> bytes:
    return value if isinstance(value, bytes) else json.dumps(value).encode()
