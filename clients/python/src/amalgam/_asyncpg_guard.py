"""Makes each statement read-only that asyncpg runs beside a transaction, without joining it.

Importing this module wraps the methods by which each of its statements runs. For cursors and
unnamed statements only the words are judged: a command of ours would destroy what is prepared.
"""

import functools
from collections.abc import Awaitable, Callable
from importlib import import_module
from typing import Any

from ._guard import LOGIN_OPTION, READ_ONLY, SAVEPOINT, is_barred
from ._scope import Scope, current
from ._statements import has_control, is_inert, only_reads

_Run = Callable[[], Awaitable[Any]]
_Stale: Any = import_module("asyncpg").InvalidCachedStatementError


def _is_barred(connection: Any, scope: Scope) -> bool:
    if connection.is_closed() or LOGIN_OPTION in str(connection._params.server_settings).lower():
        return False
    is_proxy = bool(getattr(connection.get_settings(), "amalgam.proxy", None))
    return is_barred(connection, scope, is_proxy)


async def _by_its_words(_connection: Any, scope: Scope, text: str, run: _Run) -> Any:
    return await run() if only_reads(text) else scope.refuse_write()


async def _read_only(connection: Any, scope: Scope, text: str, run: _Run) -> Any:
    """Leaves no setting behind, since the connection's next statement may be free to write."""
    if is_inert(text):
        return await run()
    if has_control(text) or not only_reads(text):
        scope.refuse_write()
    protocol = connection._protocol
    is_alone = not protocol.is_in_transaction()
    opening = "BEGIN READ ONLY" if is_alone else f"SAVEPOINT {SAVEPOINT}; SET TRANSACTION READ ONLY"
    try:
        await protocol.query(opening, None)
        return await run()
    except Exception as error:
        if getattr(error, "sqlstate", None) == READ_ONLY:
            scope.refuse_write(error)
        raise
    finally:
        await _leave(connection, is_alone)


async def _leave(connection: Any, is_alone: bool) -> None:
    try:
        if not connection.is_closed():
            await connection._protocol.query("COMMIT" if is_alone else f"RELEASE {SAVEPOINT}", None)
    except BaseException as error:
        # A block of the program's own that has failed stays so, until the program rolls it back.
        if getattr(error, "sqlstate", None) != "25P02":
            connection.terminate()
            raise


async def _script(connection: Any, scope: Scope, run: _Run, query: str, *values: object) -> Any:
    """With values, it goes on to `_do_execute`."""
    return await (run() if values else _read_only(connection, scope, query, run))


async def _cached(connection: Any, scope: Scope, run: _Run, query: str, *_: object) -> Any:
    is_alone = not connection._protocol.is_in_transaction()
    try:
        return await _read_only(connection, scope, query, run)
    except _Stale:
        if not is_alone:
            raise
    # asyncpg would have done this itself, but for our block.
    return await _read_only(connection, scope, query, run)


async def _prepared(statement: Any, scope: Scope, run: _Run, *_: object) -> Any:
    judge = _read_only if statement._state.name else _by_its_words
    return await judge(statement._connection, scope, statement._query, run)


async def _cursor(cursor: Any, scope: Scope, run: _Run, *_: object) -> Any:
    return await _by_its_words(cursor._connection, scope, cursor._query, run)


def _guard(module: str, kind: str, method: str, judge: Callable[..., Awaitable[Any]]) -> None:
    owner = getattr(import_module(f"asyncpg.{module}"), kind)
    run = getattr(owner, method)

    @functools.wraps(run)
    async def guarded(self: Any, *args: Any, **kwargs: Any) -> Any:
        scope = current()
        if not (scope and _is_barred(self if kind == "Connection" else self._connection, scope)):
            return await run(self, *args, **kwargs)
        given = (kwargs["query"],) if "query" in kwargs else args
        return await judge(self, scope, lambda: run(self, *args, **kwargs), *given)

    setattr(owner, method, guarded)


_guard("connection", "Connection", "execute", _script)
_guard("connection", "Connection", "_do_execute", _cached)
_guard("prepared_stmt", "PreparedStatement", "_PreparedStatement__do_execute", _prepared)
_guard("cursor", "BaseCursor", "_bind", _cursor)
_guard("cursor", "BaseCursor", "_bind_exec", _cursor)
