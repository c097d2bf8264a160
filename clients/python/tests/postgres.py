"""A PostgreSQL server of a test's own, behind `amalgam postgres`."""

import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, cast

import psycopg
from cluster import BUILD, Cluster, eventually


def _answers(**address: Any) -> bool:
    try:
        with psycopg.connect(**address) as connection:
            connection.execute("SELECT now()")
    except psycopg.Error:
        return False
    return True


@contextmanager
def proxy(cluster: Cluster, host: int, schema: str) -> Iterator[Path]:
    """Gives the folder of the proxy's socket. Its database is `shop`, and its role `app`."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"), key=lambda it: int(it.parent.name))
    # PostgreSQL does not run as root.
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="amalgam-") as home:
        if user:
            shutil.chown(home, user)
        data = f"{home}/data"
        init = [f"{programs}/initdb", "--no-sync", "-A", "trust", "-U", "admin", "-E", "UTF8", data]
        subprocess.run([*init, "--locale=C"], user=user, cwd=home, check=True, capture_output=True)
        settings = ["-clisten_addresses=", "-cmax_prepared_transactions=100"]
        argv = [f"{programs}/postgres", "-D", data, "-k", home, *settings]
        with subprocess.Popen(argv, user=user, cwd=home) as server:
            try:
                admin: dict[str, Any] = {"host": home, "user": "admin", "dbname": "postgres"}
                eventually(lambda: _answers(**admin))
                with psycopg.connect(**admin, autocommit=True) as connection:
                    connection.execute("CREATE ROLE app LOGIN")
                    connection.execute("CREATE DATABASE shop OWNER app")
                with psycopg.connect(address := f"host={home} user=app dbname=shop") as connection:
                    connection.execute(schema.encode())
                (sockets := cluster.directory / "proxy").mkdir()
                options = ["--adopted-by", f"shop@{host}", "--listen", str(sockets)]
                argv = [str(BUILD / "amalgam"), "postgres", "shop", address, *options]
                cluster._services[host, "shop"] = cluster.spawn(host, *argv)
                eventually(lambda: _answers(host=sockets, port=6432, user="app", dbname="shop"))
                yield sockets
            finally:
                server.send_signal(signal.SIGQUIT)


def stop_proxy(cluster: Cluster, host: int) -> Callable[[], None]:
    """Kills it, and returns what starts it again."""
    argv = cast(list[str], cluster._services[host, "shop"].args)
    cluster.kill_service(host, "shop")
    return lambda: cluster._services.update({(host, "shop"): cluster.spawn(host, *argv)})
