"""One PostgreSQL server, with a table of cells."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

PROGRAMS = Path(shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))).resolve().parent
AS_USER = {"user": "nobody", "cwd": "/"} if os.geteuid() == 0 else {}


class Postgres:
    def __init__(self, directory):
        self.directory, self.address = directory, f"host={directory} user=audit dbname=postgres"
        self.service_address = f"host={directory} user=service dbname=postgres"  # It is no superuser.

    async def create(self, keys):
        self.directory.mkdir()
        if AS_USER:
            shutil.chown(self.directory, AS_USER["user"])
        command = [PROGRAMS / "initdb", "--no-sync", "--auth=trust", "--username=audit", self.directory]
        await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True, **AS_USER)
        await self.start()
        await self.sql(
            "CREATE ROLE tenant; CREATE ROLE service LOGIN NOINHERIT IN ROLE tenant;"
            "GRANT CREATE ON DATABASE postgres TO service; GRANT CREATE ON SCHEMA public TO service; SET ROLE service;"
            "CREATE TABLE cells (key text PRIMARY KEY, writer text, value bigint NOT NULL DEFAULT 0);"
            "GRANT ALL ON cells TO tenant; RESET ROLE;"
            f"INSERT INTO cells SELECT unnest('{{{','.join(keys)}}}'::text[]); CHECKPOINT"
        )

    async def sql(self, text):
        command = [PROGRAMS / "psql", "--no-psqlrc", "--tuples-only", "--no-align", self.address]
        return (await asyncio.to_thread(subprocess.run, command, input=text, capture_output=True, text=True)).stdout

    async def start(self):
        settings = {
            "listen_addresses": "",
            "unix_socket_directories": self.directory,
            "max_connections": 200,
            "max_prepared_transactions": 200,
            "shared_buffers": "16MB",
        }
        command = [PROGRAMS / "postgres", "-D", self.directory, *(f"--{key}={value}" for key, value in settings.items())]
        self.process = None
        while not self.process or not await self.sql("SELECT 1"):
            if not self.process or self.process.poll() is not None:  # A killed backend may still hold its memory.
                with open(f"{self.directory}.txt", "a") as log:
                    self.process = subprocess.Popen(command, stderr=log, **AS_USER)
            await asyncio.sleep(0.05)

    def kill(self):
        """Each backend is a process group of its own."""
        if (process := getattr(self, "process", None)) and process.poll() is None:
            process.send_signal(signal.SIGSTOP)
            backends = subprocess.run(["pgrep", "-P", str(process.pid)], capture_output=True).stdout.split()
            for backend in backends:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(backend), signal.SIGKILL)
            process.kill()
            process.wait()
