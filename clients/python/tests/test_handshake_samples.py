# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs
"""Runs the answers to the handshake that docs/transports.md gives for Go and for Node."""

import re
import subprocess

import httpx
import pytest
from cluster import ROOT

# Each listens on its standard input, and turns away whatever gets past the sample.
GO = """
package main

import ("net"; "net/http"; "os"; "strings")

func main() {
listener, _ := net.FileListener(os.Stdin)
http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
SAMPLE
w.WriteHeader(http.StatusConflict)
}))
}
"""
NODE = """
require("node:http").createServer((request, response) => {
SAMPLE
response.writeHead(409).end();
}).listen({ fd: 0 });
"""


def with_sample(program, language):
    (sample,) = re.findall(
        f"(?s)```{language}\n(.*?)```", (ROOT / "docs/transports.md").read_text()
    )
    return program.replace("SAMPLE", sample)


def go(directory):
    (directory / "shop.go").write_text(with_sample(GO, "go"))
    subprocess.run(["go", "build", "shop.go"], cwd=directory, check=True)
    return [directory / "shop"]


def node(_directory):
    return ["node", "--eval", with_sample(NODE, "js")]


@pytest.mark.parametrize("program", [go, node])
def test_a_service_that_answers_as_the_manual_says_is_sent_the_request(cluster, host, program):
    url = cluster.serve_http(1, "shop", *program(cluster.directory))
    with host.transaction() as tx:
        # A 409 to the handshake would veto, so this one is the request's.
        assert tx.request(httpx.post, url, trust_env=False).status_code == 409
    assert httpx.post(url, trust_env=False).status_code == 409
