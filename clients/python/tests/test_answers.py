# mypy: allow-untyped-defs, allow-untyped-calls, allow-incomplete-defs, no-check-untyped-defs
"""An owner is told what is true, in the form that it was promised."""

import ast
import inspect
import time

import pytest

from amalgam import Host, Vetoed, _once


def test_an_operators_abort_is_not_retried_after_the_deadline(cluster):
    tries = []

    def work(tx):
        tries.append(tx.id)
        if len(tries) == 1:
            cluster.command("abort", str(tx.id), "--dir", str(cluster.directory))
            time.sleep(6.1)

    with Host(cluster.socket(0), timeout=5) as host, pytest.raises(Vetoed):
        host.transact(work)


def test_an_id_that_was_saved_as_text_can_be_resolved(host):
    with host.transaction() as tx:
        tx.call(1, "inventory", "add tea 1")
    assert host.resolve(str(tx.id))


def test_a_transactional_function_does_not_show_its_first_parameter():
    restock = Host().transactional(lambda tx, crates: None)
    assert list(inspect.signature(restock).parameters) == ["crates"]


def test_a_binary_result_below_the_limit_is_kept(host):
    binary = bytes(range(256)) * 900
    for key, result in enumerate([binary, {"label": (binary, 1j)}, "\0" * 200_000, b"1", "1", 1]):
        for work in (lambda _, it=result: it, lambda _: None):
            assert host.transact(work, key=str(key), at=(1, "inventory")) == result


def test_an_owner_of_the_earlier_release_can_read_a_result(host, monkeypatch):
    monkeypatch.setattr(_once, "_decode", lambda reply: ast.literal_eval(reply.result.decode()))
    for key, result in [*enumerate([b"42", "1.10", {"id": 7}])] * 2:
        assert host.transact(lambda _, it=result: it, key=str(key), at=(1, "inventory")) == result
