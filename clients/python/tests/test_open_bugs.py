# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""Bugs that are still open. Each has a file in journal/bugs."""

import time
from contextlib import suppress

import httpx
import pytest

from amalgam import Aborted, Host, Vetoed


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


pytestmark = pytest.mark.xfail(raises=Stands, strict=True)


def test_a_service_without_the_middleware_keeps_nothing_of_a_vetoed_transaction(host):
    orders = []
    service = httpx.MockTransport(lambda request: orders.append(request) or httpx.Response(200))
    with httpx.Client(transport=service) as client, pytest.raises(Vetoed):
        host.transact(lambda tx: tx.request(client.post, "http://shop.invalid/orders"))
    if orders:
        raise Stands


def test_a_blocking_carry_ends_at_its_deadline(cluster):
    sends = []
    with Host(cluster.socket(0), timeout=3) as host, suppress(Aborted), host.transaction() as tx:
        tx.carry(lambda _: sends.append(time.sleep(6)), lambda _: None)
    if sends:
        raise Stands
