"""The plugin that pytest loads by itself, wherever this package is installed."""

from collections.abc import Iterator

import pytest

from .testing import Cluster


@pytest.fixture
def amalgam_cluster(monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    """An empty cluster of one host, which `AMALGAM_SOCKET` names."""
    with Cluster() as cluster:
        monkeypatch.setenv("AMALGAM_SOCKET", str(cluster.socket()))
        yield cluster
