"""A transactional key-value store, for a server that wants to write no recovery code.

`serve` runs a handler for each call, and the handler reads and writes through an `Access`. Locks
are held until the transaction ends, so transactions are serializable. All values are in memory.
A recoverable store also keeps them in its host's log, as redo and checkpoints.
"""

from ._access import Access
from ._store import Handler, door, serve

__all__ = ["Access", "Handler", "door", "serve"]
