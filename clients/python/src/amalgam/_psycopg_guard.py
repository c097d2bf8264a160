"""Makes each statement read-only that psycopg 3 runs beside a transaction, without joining it.

PostgreSQL then refuses the writes, also those in functions. Importing this module wraps the
generators that psycopg's blocking and async cursors share. They run under the connection's lock.
"""

import functools
from collections.abc import Callable, Generator
from typing import Any

import psycopg
from psycopg.pq import TransactionStatus

from ._guard import LOGIN_OPTION, READ_ONLY, SAVEPOINT, is_barred
from ._scope import Scope, current
from ._statements import has_control, is_inert, only_reads

_Steps = Generator[Any, Any, Any]

_LOGIN_OPTION = LOGIN_OPTION.encode()


def _scope_for(connection: Any) -> Scope | None:
    """The transaction beside which this connection must not write."""
    if (scope := current()) is None or connection.closed:
        return None
    if _LOGIN_OPTION in connection.pgconn.options.lower():
        return None
    is_proxy = bool(connection.pgconn.parameter_status(b"amalgam.proxy"))
    return scope if is_barred(connection, scope, is_proxy) else None


def _text_of(cursor: Any, query: Any) -> str:
    if isinstance(query, psycopg.sql.Composable):
        return query.as_string(cursor)
    if isinstance(query, bytes):
        return query.decode(errors="replace")
    return query if isinstance(query, str) else " ? ".join(query.strings)  # A template string.


def _read_only(cursor: Any, scope: Scope, text: str, statement: _Steps) -> _Steps:
    """Leaves no setting behind, since the connection's next statement may be free to write."""
    connection = cursor.connection
    if is_inert(text):
        return (yield from statement)
    if has_control(text):
        scope.refuse_write()  # It could end the read-only block, and go on.
    yield from connection._start_query()
    yield from _run(connection)
    if is_alone := connection.pgconn.transaction_status == TransactionStatus.IDLE:
        yield from _run(connection, "BEGIN READ ONLY")
    else:
        yield from _run(connection, f"SAVEPOINT {SAVEPOINT}", "SET TRANSACTION READ ONLY")
    try:
        result = yield from statement
        yield from _run(connection)
    except Exception as error:
        yield from _leave(connection, is_alone)
        if getattr(error, "sqlstate", None) == READ_ONLY:
            scope.refuse_write(error)
        raise
    yield from _leave(connection, is_alone)
    return result


def _leave(connection: Any, is_alone: bool) -> _Steps:
    """A block of the program's own that has failed stays so, until the program rolls it back."""
    if connection.closed:
        return
    yield from _run(connection)
    if is_alone:
        yield from _run(connection, "COMMIT")
    elif connection.pgconn.transaction_status == TransactionStatus.INTRANS:
        yield from _run(connection, f"RELEASE {SAVEPOINT}")


def _run(connection: Any, *commands: str) -> _Steps:
    """Also waits for all that a pipeline has queued."""
    for command in commands:
        yield from connection._exec_command(command)
    if connection._pipeline:
        yield from connection._pipeline._sync_gen()


def _by_its_words(_cursor: Any, scope: Scope, text: str, statement: _Steps) -> _Steps:
    """For a statement whose rows flow after this returns, so that no block can lie around it."""
    if not only_reads(text):
        scope.refuse_write()
    return statement


def _guard(method: str, judge: Callable[[Any, Scope, str, _Steps], _Steps]) -> None:
    base = next(it for it in psycopg.Cursor.__mro__ if method in vars(it))
    run: Callable[..., _Steps] = getattr(base, method)

    @functools.wraps(run)
    def guarded(cursor: Any, query: Any, *args: Any, **kwargs: Any) -> _Steps:
        statement = run(cursor, query, *args, **kwargs)
        if scope := _scope_for(cursor.connection):
            return judge(cursor, scope, _text_of(cursor, query), statement)
        return statement

    setattr(base, method, guarded)


_guard("_execute_gen", _read_only)
_guard("_executemany_gen_pipeline", _read_only)
_guard("_executemany_gen_no_pipeline", _read_only)
_guard("_stream_send_gen", _by_its_words)
_guard("_start_copy_gen", _by_its_words)
