"""Watches all of Django's connections, from the import of this module on.

One that has not joined must not write beside a transaction. One that the program has joined by
its own `SELECT amalgam_join` must not take that call's `COMMIT` for the real one.
"""

from collections.abc import Callable
from typing import Any

from django.db.backends.base.base import BaseDatabaseWrapper
from django.db.backends.utils import CursorWrapper

from ._django_hooks import commit_and_hold_hooks
from ._errors import Vetoed
from ._guard import adopt, check
from ._scope import current
from ._statements import is_join

_wrapper: Any = BaseDatabaseWrapper
_cursor: Any = CursorWrapper
_make_cursor, _execute = _cursor.__init__, _cursor._execute_with_wrappers
_commit, _on_commit = _wrapper.commit, _wrapper.on_commit


def note_joining(connection: Any) -> None:
    """From now on the proxy judges what this connection does outside a join."""
    connection._amalgam_joins = True


def _joined_by_hand(connection: Any) -> str | None:
    """The transaction's id. Its call is over once the driver is idle, however it has ended."""
    if txn := getattr(connection, "_amalgam_txn", None):
        if connection.connection and connection.connection.info.transaction_status:
            return str(txn)
        connection._amalgam_txn = None
    return None


def _make_guarded_cursor(self: Any, cursor: Any, db: Any) -> None:
    """Some of its methods, such as `callproc` and `copy`, go straight to the driver."""
    _make_cursor(self, cursor, db)
    if current():
        adopt(db.connection)


def _execute_guarded(self: Any, sql: Any, *args: Any, **kwargs: Any) -> Any:
    connection, text = self.db, str(sql)
    _joined_by_hand(connection)  # Forgets a call that has ended, before another block begins.
    if not is_join(text):
        if not getattr(connection, "_amalgam_joins", False):
            check(connection.connection, text)
        return _execute(self, sql, *args, **kwargs)
    result = _execute(self, sql, *args, **kwargs)
    note_joining(connection)
    (connection._amalgam_txn,) = self.cursor.fetchone()
    self.cursor.scroll(0, "absolute")
    return result


def _commit_guarded(connection: Any) -> None:
    if txn := _joined_by_hand(connection):
        commit_and_hold_hooks(connection, txn, lambda: _commit(connection))
    else:
        _commit(connection)


def _on_commit_guarded(connection: Any, func: Callable[[], object], robust: bool = False) -> None:
    if not connection.in_atomic_block and _joined_by_hand(connection):
        raise Vetoed("`on_commit` would run before the outcome: join by `amalgam.django.join`")
    _on_commit(connection, func, robust)


_cursor.__init__, _cursor._execute_with_wrappers = _make_guarded_cursor, _execute_guarded
_wrapper.commit, _wrapper.on_commit = _commit_guarded, _on_commit_guarded
