"""Makes each statement read-only that psycopg2 runs beside a transaction, without joining it.

Its types are written in C, and cannot be wrapped. So from the import of this module on, `connect`
makes subclasses. A connection that is older is watched only by its framework's guard.
"""

import functools
import threading
from collections.abc import Callable
from contextlib import suppress
from importlib import import_module
from typing import Any

from ._guard import LOGIN_OPTION, READ_ONLY, SAVEPOINT, is_barred
from ._scope import Scope, current
from ._statements import has_control, is_inert, only_reads

_psycopg2: Any = import_module("psycopg2")
_extensions: Any = import_module("psycopg2.extensions")
_connect = _psycopg2._connect
#: Redshift says that it is PostgreSQL 8, and has no savepoints.
_SAVEPOINTS_SINCE = 90000


def _scope_for(connection: Any) -> Scope | None:
    """The transaction beside which this connection must not write."""
    if (scope := current()) is None or connection.closed:
        return None
    if LOGIN_OPTION in (connection.info.options or "").lower():
        return None
    is_proxy = bool(connection.get_parameter_status("amalgam.proxy"))
    return scope if is_barred(connection, scope, is_proxy) else None


def _text_of(cursor: Any, query: Any) -> str:
    if isinstance(query, bytes):
        return query.decode(errors="replace")
    return str(query.as_string(cursor) if hasattr(query, "as_string") else query)


def _read_only(cursor: Any, scope: Scope, text: str, run: Callable[[], Any]) -> Any:
    """Leaves no setting behind, since the connection's next statement may be free to write."""
    connection = cursor.connection
    if cursor.name or connection.async_ or connection.server_version < _SAVEPOINTS_SINCE:
        # The rows flow after this returns, so no block can lie around them.
        return run() if only_reads(text) else scope.refuse_write()
    if is_inert(text):
        return run()
    if has_control(text):
        scope.refuse_write()  # It could end the read-only block, and go on.
    command, status = _extensions.cursor(connection).execute, connection.get_transaction_status
    if is_alone := connection.autocommit and status() == _extensions.TRANSACTION_STATUS_IDLE:
        command("BEGIN")
        # Within `with connection:`, the driver begins a block of its own even in autocommit mode.
        is_alone = connection.status == _extensions.STATUS_READY
    try:
        command(f"SAVEPOINT {SAVEPOINT}; SET TRANSACTION READ ONLY")
        return run()
    except _psycopg2.Error as error:
        if error.pgcode == READ_ONLY:
            scope.refuse_write(error)
        raise
    finally:
        # A block of the program's own that has failed stays so, until the program rolls it back.
        if is_alone and not connection.closed:
            command("COMMIT")
        elif status() == _extensions.TRANSACTION_STATUS_INTRANS:
            command(f"RELEASE {SAVEPOINT}")


def _guarded(method: str, text_of: Callable[..., str]) -> Callable[..., Any]:
    def guarded(cursor: Any, /, *args: Any, **kwargs: Any) -> Any:
        run = getattr(super(_Cursor, cursor), method)
        connection = cursor.connection
        # No other thread's statement may fall into the read-only block.
        with connection._amalgam_turn:
            if connection._amalgam_is_read_only or not (scope := _scope_for(connection)):
                return run(*args, **kwargs)
            text = text_of(cursor, (*args, *kwargs.values()), kwargs)
            connection._amalgam_is_read_only = True  # A subclass's method may call another.
            try:
                return _read_only(cursor, scope, text, lambda: run(*args, **kwargs))
            finally:
                connection._amalgam_is_read_only = False

    return guarded


def _query(cursor: Any, values: tuple[Any, ...], named: dict[str, Any]) -> str:
    return _text_of(cursor, named.get("query") or named.get("sql") or (values and values[0]))


class _Cursor:
    __slots__ = ()

    execute = _guarded("execute", _query)
    executemany = _guarded("executemany", _query)
    copy_expert = _guarded("copy_expert", _query)
    copy_from = _guarded("copy_from", lambda *_: "COPY FROM")
    callproc = _guarded("callproc", lambda *_: "SELECT")


class _Connection:
    __slots__ = ()

    _amalgam_is_frameworks = _amalgam_is_read_only = False

    def __init__(self: Any, *args: Any, **kwargs: Any) -> None:
        self._amalgam_turn = threading.RLock()
        super().__init__(*args, **kwargs)

    def cursor(self, *args: Any, **kwargs: Any) -> Any:
        made = super().cursor(*args, **kwargs)  # type: ignore[misc]
        kind: Any = type(made)
        if kind is not _extensions.cursor:
            with suppress(TypeError):  # Its class is written in C too.
                made.__class__ = _subclass(_Cursor, kind)
            return made
        twin = _subclass(_Cursor, kind)(self, made.name)
        if made.name:
            twin.withhold, twin.scrollable = made.withhold, made.scrollable
        return twin


@functools.cache
def _subclass(guard: Any, kind: Any) -> Any:
    if issubclass(kind, guard):
        return kind
    # A cursor can change its class only for one with the same layout.
    slots = {"__slots__": ()} if guard is _Cursor else {}
    return type(kind.__name__, (guard, kind), {"__module__": kind.__module__, **slots})


def _connect_guarded(dsn: str, connection_factory: Any = None, **options: Any) -> Any:
    kind = connection_factory or _extensions.connection
    if isinstance(kind, type) and issubclass(kind, _extensions.connection):
        kind = _subclass(_Connection, kind)
    return _connect(dsn, connection_factory=kind, **options)


_psycopg2._connect = _connect_guarded
