"""Servers that keep their own state and choose their own commit style.

Most want `amalgam.store` instead. One that does not subclasses `Server`, and gives `serve` a
function that makes it. That runs again for each new connection to the daemon, because the daemon
takes a lost connection for the server's crash.
"""

from ._call import Call
from ._door import Door, Visit, door, stateless_door
from ._locks import Locks
from ._log import Log, Record
from ._serve import serve
from ._server import Server, Start, Style, Vote

__all__ = [
    "Call",
    "Door",
    "Locks",
    "Log",
    "Record",
    "Server",
    "Start",
    "Style",
    "Visit",
    "Vote",
    "door",
    "serve",
    "stateless_door",
]
