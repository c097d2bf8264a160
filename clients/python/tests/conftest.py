import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import Cluster

from amalgam import Host


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


@pytest.fixture
def cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """A new cluster. `@pytest.mark.settings(..)` changes the settings of its daemons."""
    marker = request.node.get_closest_marker("settings")
    # Not pytest's own directory, whose path may be too long for a socket.
    with tempfile.TemporaryDirectory(prefix="amalgam-", ignore_cleanup_errors=True) as directory:
        cluster = Cluster(Path(directory) / "c", dict(marker.kwargs) if marker else {})
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.stop()


@pytest.fixture
def host(cluster: Cluster) -> Iterator[Host]:
    with Host(cluster.socket(0)) as host:
        yield host
