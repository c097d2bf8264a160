# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""Flask and SQLAlchemy behind a real server and the proxy, and both of the example's services."""

import sys
import threading
from contextlib import suppress

import httpx
import postgres
import psycopg
import pytest
from cluster import TESTS
from sqlalchemy import text

from amalgam import Aborted, Vetoed
from amalgam.http import RECEIPT_HEADER, TOKEN_HEADER
from amalgam.sqlalchemy import Database

EXAMPLE = TESTS.parents[2] / "examples" / "orders"
SCHEMA = """
    CREATE TABLE cells (id int PRIMARY KEY, n int); INSERT INTO cells VALUES (1, 0);
    CREATE TABLE accounts (customer text PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
    CREATE TABLE invoices (number bigint NOT NULL, customer text, sku text, crates bigint NOT NULL);
    CREATE INDEX ON invoices (number); INSERT INTO accounts VALUES ('ada', 100)
"""


class Site:
    def __init__(self, cluster, host, proxy):
        self.cluster, self.host, self.proxy = cluster, host, proxy
        self.database = f"postgresql+psycopg://app@/shop?host={proxy}&port=6432"

    def start(self, app, *variables):
        variables += f"DATABASE_URL={self.database}", f"PGHOST={self.proxy}"
        variables += "PGPORT=6432", "PGUSER=app", "PGDATABASE=shop", "PYTHONDONTWRITEBYTECODE=1"
        server = ["-m", "gunicorn", "--no-control-socket", "--bind", "fd://0", f"{app}:app"]
        server += ["--pythonpath", f"{TESTS},{EXAMPLE}"]
        self.url = self.cluster.serve_http(1, "site", "env", *variables, sys.executable, *server)

    def send(self, tx, path, method="POST"):
        return tx.request(httpx.request, method, f"{self.url}/{path}", trust_env=False, timeout=60)

    def post(self, path, commits=True):
        with suppress(KeyError), self.host.transaction() as tx:
            with suppress(Aborted):
                response = self.send(tx, path)
            if not commits:
                raise KeyError
        return response

    def ask(self, query="SELECT n FROM cells WHERE id = 1"):
        with psycopg.connect(host=self.proxy, port=6432, user="app", dbname="shop") as connection:
            return connection.execute(query).fetchone()[0]


@pytest.fixture
def site(cluster, host):
    with postgres.proxy(cluster, 1, SCHEMA) as proxy:
        try:
            yield Site(cluster, host, proxy)
        finally:
            if server := cluster._services.pop((1, "site"), None):
                server.terminate()
                server.wait()


def test_a_request_commits_and_aborts_with_its_caller_whatever_its_session_does(site):
    site.start("flask_site")
    assert site.post("rejects").status_code == 404
    for how, reply, total in [("writes", "1", 1), ("rolls-back", "2", 2), ("streams", "34", 4)]:
        assert site.post(how, commits=False).text == reply
        assert (site.post(how).text, site.ask()) == (reply, total)
    assert (httpx.post(f"{site.url}/writes", trust_env=False).text, site.ask()) == ("5", 5)


def test_a_request_succeeds_only_if_its_one_block_ends_well(site):
    site.start("flask_site")
    for how, why in [
        ("fails", "had raised"),
        ("idles", "no `session` block"),
        ("twice", "in turn"),
        ("crashes", "answered 500"),
        ("rejects-late", None),
    ]:
        with pytest.raises(Vetoed, match=why):
            site.post(how)
    forged = httpx.post(f"{site.url}/writes", headers={TOKEN_HEADER: "forged"}, trust_env=False)
    assert (forged.status_code, RECEIPT_HEADER in forged.headers) == (403, False)
    assert (site.post("writes").text, site.ask()) == ("1", 1)


def test_without_the_middleware_a_request_with_a_token_does_no_work(site):
    site.start("flask_site", "NO_JOIN=1")
    with pytest.raises(Vetoed, match="handshake"):
        site.post("writes")
    unjoined = httpx.post(f"{site.url}/writes", headers={TOKEN_HEADER: "any"}, trust_env=False)
    assert (unjoined.status_code, site.ask()) == (500, 0)


def test_a_token_from_carry_joins(site):
    database = Database(site.database)

    def bill(token):
        with database.join(token) as session:
            session.execute(text("UPDATE cells SET n = n + 1 WHERE id = 1"))
        return token

    for commits in [False, True]:
        with suppress(KeyError), site.host.transaction() as tx:
            tx.carry(bill, receipt=lambda token: token)
            {True: 1}[commits]
    assert site.ask() == 1


@pytest.mark.parametrize("app", ["billing_flask", "billing_django"])
def test_the_examples_bill_once_through_restarts_of_the_proxy(site, app):
    site.start(app)
    stops = [True]

    def order(tx, number):
        site.send(tx, f"charge/{number}/ada/tea/2").raise_for_status()
        if number == 3 and stops:
            stops.pop()
            postgres.stop_proxy(site.cluster, 1)()
        return site.send(tx, f"invoices/{number}", "GET").raise_for_status().json()

    assert site.host.transact(lambda tx: order(tx, 1)) == {"sku": "tea", "balance": 80}
    assert site.post("charge/9/nobody/tea/1").status_code == 404
    # The proxy is away when this request comes, and goes away in the middle of the next order.
    threading.Timer(0.5, postgres.stop_proxy(site.cluster, 1)).start()
    assert site.host.transact(lambda tx: order(tx, 2))["balance"] == 60
    assert site.host.transact(lambda tx: order(tx, 3))["balance"] == 40
    assert site.ask("SELECT count(*) FROM invoices") == 3
