# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""Django behind a real server, with PostgreSQL behind the proxy."""

import os
import signal
import sys
from contextlib import suppress

import httpx
import postgres
import psycopg
import pytest
from cluster import BUILD, TESTS, eventually

from amalgam import Aborted, Vetoed
from amalgam.http import RECEIPT_HEADER, TOKEN_HEADER

SCHEMA = "CREATE TABLE cells (id int PRIMARY KEY, n int); INSERT INTO cells VALUES (1, 0), (2, 0)"
SCHEMA += ", (3, 0)"
PATH = "-csearch_path=b,public"
GUNICORN = ["-m", "gunicorn", "--no-control-socket", "--bind", "fd://0", "--pythonpath", TESTS]
GUNICORN += ["django_site:wsgi"]
UVICORN = ["-m", "uvicorn", "--fd", "0", "--app-dir", TESTS, "django_site:asgi"]

BY_CARRY = """
import contextlib
import amalgam, amalgam.django, django_site

def bill(token):
    with amalgam.django.join(token):
        django_site.bump()
        django_site.announce(name)
    return token

for name in ["aborted", "committed"]:
    with contextlib.suppress(KeyError), amalgam.Host().transaction() as tx:
        tx.carry(bill, receipt=lambda token: token)
        {"committed": 1}[name]
"""

# It is given a token, and the patience of a hook and of an exit.
IMPATIENT = """
import logging, sys
import amalgam.django, django_site

logging.basicConfig(filename="log")
amalgam._hooks._PATIENCE_S, amalgam._hooks._EXIT_PATIENCE_S = map(float, sys.argv[2:])
with amalgam.django.join(sys.argv[1]):
    django_site.bump()
    django_site.announce("unsure")
"""

# It imports no helper, and joins by a statement of its own.
BY_HAND = """
import contextlib, os
import amalgam
from django.conf import settings
from django.db import connection, transaction

database = {"ENGINE": "django.db.backends.postgresql", "NAME": "shop", "USER": "app", "PORT": 6432}
database |= {"HOST": os.environ["PROXY"]}
database |= {"OPTIONS": {"options": "--amalgam.unjoined_writes=allowed"}}
settings.configure(DATABASES={"default": database})
sent = []

def bill(token):
    with transaction.atomic(), connection.cursor() as sql:
        sql.execute("SELECT amalgam_join(%s)", [token])
        assert sql.fetchone() == (str(tx.id),)
        transaction.on_commit(lambda: sent.append(name))
    return token

for name in ["aborted", "committed"]:
    with contextlib.suppress(KeyError), amalgam.Host().transaction() as tx:
        tx.carry(bill, receipt=lambda token: token)
        assert not sent
        {"committed": 1}[name]
with transaction.atomic(), connection.cursor() as sql:
    sql.execute("SELECT 1")
    transaction.on_commit(lambda: sent.append("alone"))
assert sent == ["committed", "alone"], sent
"""

# A server that leaves SIGTERM to its default action.
WSGIREF = """
import socket, wsgiref.simple_server as simple
import django_site

server = simple.WSGIServer(("127.0.0.1", 0), simple.WSGIRequestHandler, bind_and_activate=False)
server.socket, server.base_environ = socket.socket(fileno=0), {"SERVER_PORT": "80"}
server.set_app(django_site.wsgi)
server.serve_forever()
"""


class Site:
    def __init__(self, cluster, host, proxy):
        self.cluster, self.host, self.proxy = cluster, host, proxy

    def start(self, server, is_atomic=True, *variables):
        argv = ["env", f"ATOMIC={is_atomic}", *variables, sys.executable, *server]
        self.url = self.cluster.serve_http(1, "site", *argv)

    def post(self, path, commits=True):
        with suppress(KeyError), self.host.transaction() as tx:
            with suppress(Aborted):
                response = tx.request(httpx.post, f"{self.url}/{path}", trust_env=False)
            if not commits:
                raise KeyError
        return response

    def total(self):
        with psycopg.connect(host=self.proxy, port=6432, user="app", dbname="shop") as connection:
            return connection.execute("SELECT n FROM cells WHERE id = 1").fetchone()[0]

    def sent(self):
        file = self.cluster.directory / "sent"
        return file.read_text().splitlines() if file.exists() else []

    def stop(self):
        """A server that exits has first run all hooks that are due."""
        server = self.cluster._services.pop((1, "site"))
        server.terminate()
        server.wait()


@pytest.fixture
def site(cluster, host, monkeypatch):
    with postgres.proxy(cluster, 1, SCHEMA) as proxy:
        monkeypatch.setenv("PROXY", str(proxy))
        site = Site(cluster, host, proxy)
        try:
            yield site
        finally:
            if (1, "site") in cluster._services:
                site.stop()


@pytest.mark.parametrize(
    ("server", "is_atomic"), [(GUNICORN, True), (GUNICORN, False), (UVICORN, True)]
)
def test_hooks_run_after_the_commit_and_never_after_an_abort(site, server, is_atomic):
    site.start(server, is_atomic)
    assert site.post("rejects").status_code == 404
    expected = []
    for how, total in [
        ("writes", 1),
        ("reads", 1),
        ("rolls-back", 2),
        ("streams", 5),
        ("async/writes", 6),
    ]:
        assert site.post(f"{how}?name=aborted", commits=False).status_code == 200
        assert site.post(f"{how}?name={how}").status_code == 200
        expected.append(f"{how} {total}")
        eventually(lambda: len(site.sent()) >= len(expected))
        assert (site.sent(), site.total()) == (expected, total)
    assert httpx.post(f"{site.url}/plain/writes?name=alone", trust_env=False).text == "7"
    site.stop()
    assert site.sent() == [*expected, "alone 7" if is_atomic else "alone 6"]


@pytest.mark.parametrize("is_atomic", [True, False])
def test_a_request_succeeds_only_if_its_joined_view_returns(site, is_atomic):
    site.start(GUNICORN, is_atomic)
    for how, why in [
        ("fails", "had not returned"),
        ("async/fails", "had not returned"),
        ("plain/writes", "lacks `@joined`"),
        ("crashes", "answered 500"),
        ("rejects-late", None),
    ]:
        with pytest.raises(Vetoed, match=why):
            site.post(how)
    forged = httpx.post(f"{site.url}/writes", headers={TOKEN_HEADER: "forged"}, trust_env=False)
    assert (forged.status_code, RECEIPT_HEADER in forged.headers) == (403, False)
    site.stop()
    assert (site.total(), site.sent()) == (0, [])


def test_work_that_django_has_rolled_back_in_silence_is_no_success(site):
    site.start(GUNICORN, True)
    for how, why in [
        ("swallows", "marked for rollback"),
        ("is-marked", "marked for rollback"),
        ("atomic/swallows", "marked for rollback"),
        ("after/swallows", "marked for rollback"),
        ("after/fails", "rolled back after it returned"),
    ]:
        with pytest.raises(Vetoed, match=why):
            site.post(how)
    assert site.total() == 0
    assert (site.post("recovers").status_code, site.total()) == (200, 1)


@pytest.mark.parametrize("server", [GUNICORN, UVICORN])
def test_a_joined_request_neither_fills_nor_reads_the_cache_of_pages(site, server):
    site.start(server, False, "CACHE=1")
    urls = [f"{site.url}/page/{it}" for it in ["plain", "inner", "outer", "fragment"]]
    for _ in range(2):
        with suppress(KeyError), site.host.transaction() as tx:
            tx.request(httpx.post, f"{site.url}/writes", trust_env=False)
            assert [tx.request(httpx.get, it, trust_env=False).text for it in urls] == ["1"] * 4
            raise KeyError
        assert [httpx.get(it, trust_env=False).text for it in urls] == ["0"] * 4
    site.post("writes")
    assert [httpx.get(it, trust_env=False).text for it in urls] == ["0"] * 4, "it caches for others"


def test_hooks_that_could_not_learn_the_outcome_veto_the_work(site):
    site.start(GUNICORN, True, f"AMALGAM_SOCKET={site.cluster.directory}/missing")
    with pytest.raises(Vetoed, match="AMALGAM_SOCKET"):
        site.post("writes")
    assert site.total() == 0


def test_hooks_wait_through_a_restart_of_the_daemon_that_aborts_their_work(site):
    site.start(GUNICORN)
    with pytest.raises(Aborted), site.host.transaction() as tx:
        tx.request(httpx.post, f"{site.url}/writes", trust_env=False)
        site.cluster.restart_daemon(1)
    site.stop()
    assert (site.total(), site.sent()) == (0, [])


def test_a_token_from_carry_joins_and_holds_hooks_until_the_process_exits(site):
    argv = ["env", "ATOMIC=False", f"PYTHONPATH={TESTS}", sys.executable, "-c", BY_CARRY]
    assert site.cluster.spawn(1, *argv).wait() == 0
    assert (site.total(), site.sent()) == (1, ["committed 1"])


@pytest.mark.parametrize(
    ("patience", "why"), [(["0.1", "600"], "unknown"), (["600", "0.1"], "process is exiting")]
)
def test_hooks_whose_outcome_is_unknown_are_dropped_and_named(site, patience, why):
    def bill(token):
        argv = ["env", "ATOMIC=False", f"PYTHONPATH={TESTS}", sys.executable, "-c", IMPATIENT]
        assert site.cluster.spawn(1, *argv, token, *patience).wait() == 0
        return token

    with site.host.transaction() as tx:
        tx.carry(bill, receipt=lambda token: token)
        txn = tx.id
    assert (site.total(), site.sent()) == (1, [])
    log = (site.cluster.directory / "log").read_text()
    assert all(it in log for it in ["ERROR:amalgam", "announce", why, f"amalgam outcome {txn}"]), (
        log
    )


def test_a_joined_view_without_the_middleware_does_no_work_for_a_transaction(site):
    site.start(GUNICORN, False, "NO_JOIN=1")
    for how in ["writes", "async/writes"]:
        with pytest.raises(Vetoed, match="handshake"):
            site.post(how)
    assert (site.total(), site.sent()) == (0, [])
    assert httpx.post(f"{site.url}/writes", trust_env=False).text == "1"


@pytest.mark.parametrize("server", [GUNICORN, UVICORN])
def test_a_write_on_a_connection_that_has_not_joined_is_vetoed_unless_it_is_marked(site, server):
    site.start(server)
    for how in ["alias", "sqlite", "thread", "pool"]:
        with pytest.raises(Vetoed, match=r"amalgam\.outside"):
            site.post(f"beside/{how}")
    assert (site.total(), site.post("beside/reads").text, site.total()) == (0, "0", 1)
    assert (site.post("beside/marked", commits=False).text, site.total()) == ("1", 1)
    for total, how in enumerate(["alias", "thread", "pool"], 2):
        assert httpx.post(f"{site.url}/beside/{how}", trust_env=False).text == str(total)


def test_hooks_of_a_join_by_hand_run_only_once_their_owner_has_committed(site):
    assert site.cluster.spawn(1, sys.executable, "-c", BY_HAND).wait() == 0


@pytest.mark.parametrize("server", [UVICORN, GUNICORN, ["-c", WSGIREF]], ids=lambda it: it[1][:8])
def test_sigterm_waits_for_hooks_whose_transaction_has_yet_to_commit(site, server):
    site.start(server, False, f"PYTHONPATH={TESTS}")
    process, log = site.cluster._services[1, "site"], site.cluster.directory / "site-log"
    with site.host.transaction() as tx:
        tx.request(httpx.post, f"{site.url}/writes", trust_env=False)
        os.kill(process.pid, signal.SIGTERM)
        eventually(lambda: process.poll() is not None or "the exit waits" in log.read_text())
    assert process.wait() in (0, -signal.SIGTERM)
    assert (site.total(), site.sent()) == (1, ["writes 1"])


class Stands(Exception):
    """The bug has shown. Any other exception fails its test."""


# Known issue: journal/bugs/killed-process-loses-commit-hooks.md
@pytest.mark.xfail(raises=Stands, strict=True)
def test_no_transaction_commits_without_the_hooks_of_a_process_that_was_killed(site):
    site.start(UVICORN, False)
    with suppress(Aborted), site.host.transaction() as tx:
        tx.request(httpx.post, f"{site.url}/writes", trust_env=False)
        (process := site.cluster._services.pop((1, "site"))).kill()
        process.wait()
    if (site.total(), site.sent()) == (1, []):
        raise Stands


@pytest.mark.parametrize("source", ["SERVICE=shop", "PGSERVICE=shop", f"PGOPTIONS={PATH}"])
def test_a_joined_connection_has_the_options_that_libpq_would_have_given_it(site, source):
    (services := site.cluster.directory / "services").write_text(f"[shop]\noptions={PATH}")
    site.start(GUNICORN, False, source, f"PGSERVICEFILE={services}")
    assert site.post("path").text == httpx.post(f"{site.url}/path", trust_env=False).text
    assert site.post("path").text.replace(" ", "") == "b,public"


def test_a_joined_login_runs_no_transaction_of_its_own_that_could_abort(site):
    site.start(GUNICORN, False, "PGOPTIONS=-cTimeZone=Asia/Tokyo")
    # The proxy's own transactions begin on host 1, and the owner's on host 0.
    assert site.cluster.spawn(1, BUILD / "amalgam", "abort", "--next-commit").wait() == 0
    assert site.post("path").status_code == 200
