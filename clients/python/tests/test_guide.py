"""Checks and runs the code of docs/python.md, where each block begins with its file's name."""

import re
import subprocess
import sys

from cluster import ROOT, TESTS, Cluster
from helpers import once

from amalgam import Host


def test_the_guide_is_true(cluster: Cluster, host: Host) -> None:
    blocks = re.findall(r"(?s)```python\n(.*?)```", (ROOT / "docs/python.md").read_text())
    files = {block.split()[1]: block for block in blocks}
    for name, code in files.items():
        (cluster.directory / name).write_text(code)
    checks = ["mypy", "--strict", "--config-file", str(TESTS.parent / "pyproject.toml"), *files]
    subprocess.run([sys.executable, "-m", *checks], cwd=cluster.directory, check=True)

    def run(name: str, *args: str) -> None:
        del files[name]
        assert cluster.spawn(0, sys.executable, name, *args).wait() == 0

    def start(name: str) -> None:
        del files[f"{name}.py"]
        cluster.spawn(1, sys.executable, f"{name}.py")
        cluster.await_server(1, name)

    def stock() -> list[str]:
        return [once(host, at, "inventory", "count tea") for at in (1, 2)]

    run("restock.py")
    assert stock() == ["100", "0"]
    run("move.py")
    run("move_async.py")
    assert stock() == ["93", "7"]
    run("unload.py")
    assert stock() == ["93", "307"]

    start("berths")
    once(host, 1, "berths", "north")
    start("stock")
    run("order.py")
    assert once(host, 1, "stock", "list w1/") == "w1/tea: 7"
    start("drawbridge")
    assert [once(host, 1, "drawbridge", "") for _ in range(2)] == ["1", "2"]

    del files["harbour.py"]
    url = cluster.uvicorn(2, "harbour:app", cluster.directory)
    run("arrive.py", url)
    assert stock() == ["98", "307"]
    run("swap.py")
    assert stock() == ["95", "310"]
    assert not files, "the guide has code that this does not run"
