# mypy: allow-untyped-defs
"""Labels and traces, as an owner sets them and an operator sees them."""

import asyncio
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster import eventually
from google.protobuf import json_format
from helpers import once, storing
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from amalgam import AsyncHost, Vetoed

TRACE, SPAN = "0123456789abcdef" * 2, "00000000000000b1"


@pytest.fixture
def spans(cluster):
    """What hosts 0 and 1 have posted to an OTLP collector, by name."""
    spans = {}

    class Collector(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["content-length"])))
            # This refuses any field or type that OpenTelemetry's own schema does not have.
            json_format.ParseDict(body, ExportTraceServiceRequest())
            assert (self.path, self.headers["content-type"]) == ("/v1/traces", "application/json")
            for span in body["resourceSpans"][0]["scopeSpans"][0]["spans"]:
                spans[span["name"]] = span
            self.send_response(200)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Collector) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for host in (0, 1):
            config = cluster._config(host)
            url = f"http://127.0.0.1:{server.server_port}/v1/traces"
            config.write_text(f'traces = "{url}"\n{config.read_text()}')
            cluster.restart_daemon(host)
        yield spans
        server.shutdown()


@pytest.mark.anyio
async def test_otlp_spans_link_the_caller_to_the_handler(cluster, spans):
    async def echo(store, _):
        return store.tx.traceparent or "untraced"

    async def ask(tx):
        return await tx.call(1, "echo", "")

    async with storing(cluster, 1, "echo", echo), AsyncHost(cluster.socket(0)) as host:
        for header in (None, "nonsense", f"00-{TRACE}-{SPAN}-00"):
            assert await host.with_traceparent(header).transact(ask) == b"untraced"
        traced = host.with_traceparent(f"00-{TRACE}-{SPAN}-01").with_label('a "label"')
        told = await traced.transact(ask)
        assert await host.transact(ask) == b"untraced"
        await asyncio.to_thread(eventually, lambda: len(spans) == 5)

        assert told.decode() == f"00-{TRACE}-{spans['echo']['spanId']}-01"
        names = {span["spanId"]: name for name, span in spans.items()} | {SPAN: "caller"}
        assert {name: names[span["parentSpanId"]] for name, span in spans.items()} == {
            "transaction": "caller",
            "call": "transaction",
            "commit": "transaction",
            "echo": "call",
            "branch": "call",
        }
        assert {span["traceId"] for span in spans.values()} == {TRACE}
        label = {"key": "amalgam.label", "value": {"stringValue": 'a "label"'}}
        assert label in spans["transaction"]["attributes"]
        assert spans["transaction"]["status"] == {}

        with pytest.raises(Vetoed):
            await traced.transact(lambda tx: tx.call(1, "billing", "pay nobody 5 2 acme"))
        await asyncio.to_thread(eventually, lambda: spans["transaction"]["status"].get("code") == 2)


def test_txn_and_slow_show_the_owners_label_as_plain_text(cluster, host):
    once(host, 1, "billing", "deposit acme 1")
    label, directory = "rent\t\x1b[2J" + "é" * 100, str(cluster.directory)
    with host.with_label(label).transaction() as tx:
        tx.call(1, "billing", "deposit acme 1")
        tx.checkpoint()
        shown = cluster.command("txn", str(tx.id), "--dir", directory)
        threading.Event().wait(0.1)
    assert f"process {os.getpid()} of user {os.getuid()}" in shown
    assert 'Its label is "rent\\t\\u{1b}[2Jéé' in shown
    assert "rent\\t\\u{1b}[2Jéé" in cluster.command("slow", "--dir", directory)
    slow = json.loads(cluster.command("slow", "--json", "--dir", directory))
    assert [it["label"] for it in slow if it["txn"] == str(tx.id)] == [label[:68]]
