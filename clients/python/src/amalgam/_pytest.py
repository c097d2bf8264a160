"""The plugin that pytest loads by itself, wherever this package is installed."""

from collections.abc import Iterator

import pytest

from ._link import default_sockets, redirects, socket_path
from .testing import Cluster


@pytest.fixture
def amalgam_cluster(monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    """An empty cluster of one host, which `AMALGAM_SOCKET` names.

    A `Host` that was made earlier for the default socket, as at an import, uses it too.
    """
    with Cluster() as cluster:
        own = str(cluster.socket())
        for path in default_sockets | {socket_path(None)}:
            monkeypatch.setitem(redirects, path, own)
        default_sockets.add(own)
        monkeypatch.setenv("AMALGAM_SOCKET", own)
        yield cluster
