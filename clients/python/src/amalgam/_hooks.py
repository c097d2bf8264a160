"""Runs what must follow a commit, once the outcome of its transaction is known."""

import atexit
import logging
import os
import threading
import time
from collections.abc import Callable

from ._blocking import Host
from ._bridge import background
from ._errors import Error

#: How long a process that exits waits for the outcomes that it still needs.
_EXIT_PATIENCE_S = 10.0

_logger = logging.getLogger("amalgam")
#: Each thread that waits for an outcome, with the transaction and what it would run.
_waiting: dict[threading.Thread, tuple[str, str]] = {}
os.register_at_fork(after_in_child=_waiting.clear)


def ensure_reachable(host: Host) -> None:
    """Raises `Disconnected` if this process could not ask for an outcome."""
    background().wait(host._host._link())


def after_commit(host: Host, txn: str, names: str, run: Callable[[], None]) -> None:
    """Returns at once, since the owner decides only after it has had the response."""

    def await_outcome() -> None:
        try:
            if host.resolve(txn):
                run()
        except Error as error:
            _report(txn, names, str(error))
        finally:
            del _waiting[thread]

    thread = threading.Thread(target=await_outcome, name=f"amalgam {txn}", daemon=True)
    _waiting[thread] = txn, names
    try:
        thread.start()
    except RuntimeError:
        del _waiting[thread]
        raise


@atexit.register
def _finish() -> None:
    deadline = time.monotonic() + _EXIT_PATIENCE_S
    for thread, (txn, names) in _waiting.copy().items():
        if thread.is_alive():
            thread.join(deadline - time.monotonic())
        if thread.is_alive():
            _report(txn, names, "the process is exiting")


def _report(txn: str, names: str, why: str) -> None:
    _logger.error("gave up the commit hooks %s: %s. Ask `amalgam outcome %s`", names, why, txn)
