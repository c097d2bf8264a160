"""Calls by a service's name, and Python processes as standbys."""

import signal
import sys

import pytest
from cluster import TESTS, Cluster

from amalgam import Host, Refused


def test_a_python_store_moves_and_fails_over_with_its_data(cluster: Cluster, host: Host) -> None:
    def service(command: str) -> None:
        cluster.command("service", *command.split(), "--dir", str(cluster.directory))

    def deposit() -> bytes:
        return host.transact(lambda tx: tx.call("accounts", "add acme 5"))

    cluster.serve(1, "bank")
    service("add accounts --is bank@1 --standby 2")
    cluster.spawn(2, sys.executable, TESTS / "services.py", "bank")
    assert deposit() == b"5"
    service("move accounts --to 2")
    assert deposit() == b"10"
    service("move accounts --to 1")
    assert deposit() == b"15"
    cluster.signal_daemon(1, signal.SIGKILL)
    assert deposit() == b"20"


def test_a_call_by_an_unknown_name_is_refused(host: Host) -> None:
    with pytest.raises(Refused, match="no service is named"):
        host.transact(lambda tx: tx.call("inventory", "count tea"))
