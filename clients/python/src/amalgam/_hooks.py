"""Runs what must follow a commit, once the outcome of its transaction is known."""

import atexit
import functools
import logging
import os
import signal
import threading
import time
from collections.abc import Callable, Iterable

from ._blocking import Host
from ._bridge import background
from ._errors import Disconnected, Error, Vetoed
from ._link import socket_path
from ._scope import current, outside

#: How long hooks wait for their transaction's outcome.
_PATIENCE_S = 24 * 3600.0
#: How long a process that exits waits for the outcomes that it still needs.
_EXIT_PATIENCE_S = 600.0

_logger = logging.getLogger("amalgam")
#: Each thread that waits for an outcome, with the transaction and what it would run.
_waiting: dict[threading.Thread, tuple[str, str]] = {}
os.register_at_fork(after_in_child=_waiting.clear)
_is_terminating = False
_raise_signal = signal.raise_signal


class HeldHooks:
    """The hooks of one call. Make this before its `COMMIT`, while a veto still counts."""

    def __init__(
        self, socket: str | None, txn: str, hooks: Iterable[object], ask: Callable[[str], str]
    ) -> None:
        self._txn = txn
        self._names = ", ".join(getattr(it, "__qualname__", repr(it)) for it in hooks)
        scope = current()
        self._host = _host(socket_path(socket or (scope.socket if scope else None)))
        try:
            background().wait(self._host._host._link())
        except Disconnected as error:
            raise Vetoed(f"commit hooks need the daemon: set AMALGAM_SOCKET. {error}") from None
        # The outcome of a transaction that only reads is "no effect", even if it commits.
        # This is a write that needs no table, and takes no lock.
        ask("SELECT pg_logical_emit_message(true, 'amalgam', '')::text")
        delay_sigterm()

    def after_commit(self, run: Callable[[], None]) -> None:
        """Returns at once, since the owner decides only after it has had the response."""

        def await_outcome() -> None:
            try:
                if self._host.resolve(self._txn):
                    run()
            except Error as error:
                _report(self._txn, self._names, str(error))
            except Exception:
                _logger.exception("a commit hook has failed")
            finally:
                del _waiting[thread]

        thread = threading.Thread(target=await_outcome, name=f"amalgam {self._txn}", daemon=True)
        _waiting[thread] = self._txn, self._names
        try:
            with outside():
                thread.start()
        except RuntimeError:
            del _waiting[thread]
            raise
        if _is_terminating:
            # The exit may not wait for this thread. Without a success, the transaction aborts.
            raise Vetoed("the process is exiting, so it could not run this call's commit hooks")
        if scope := current():
            scope.hooks.append(thread)


def delay_sigterm() -> None:
    """Makes SIGTERM wait for held hooks, where it would end the process without `atexit`."""
    is_main = threading.current_thread() is threading.main_thread()
    if is_main and signal.getsignal(signal.SIGTERM) is signal.SIG_DFL:
        signal.signal(signal.SIGTERM, _terminate)


def _raise_after_hooks(number: int, /) -> None:
    """Once uvicorn has stopped serving, it puts the default action back and raises its signal."""
    if number == signal.SIGTERM and _waiting:
        delay_sigterm()
    _raise_signal(number)


signal.raise_signal = _raise_after_hooks


def _terminate(*_: object) -> None:
    global _is_terminating
    _is_terminating = True
    # A supervisor and a parent process may each send one.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    try:
        _finish()
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        _raise_signal(signal.SIGTERM)
        os._exit(128 + signal.SIGTERM)  # The default action spares a container's first process.


@functools.cache
def _host(socket: str) -> Host:
    return Host(socket, patience=_PATIENCE_S)


@atexit.register
def _finish() -> None:
    deadline, waiting = time.monotonic() + _EXIT_PATIENCE_S, _waiting.copy()
    for txn, names in waiting.values():
        # A supervisor may kill the process first.
        _logger.warning("the exit waits for the outcome of %s, for the hooks %s", txn, names)
    for thread, (txn, names) in waiting.items():
        if thread.is_alive():
            thread.join(deadline - time.monotonic())
        if thread.is_alive():
            _report(txn, names, "the process is exiting")


def _report(txn: str, names: str, why: str) -> None:
    _logger.error("gave up the commit hooks %s: %s. Ask `amalgam outcome %s`", names, why, txn)
