"""Refuses the writes that asyncpg sends to the proxy beside a transaction, without joining it.

Importing this module wraps the methods by which each of its statements runs. Only their words are
judged: a command of ours would destroy the unnamed statement that asyncpg may have prepared.
"""

import functools
from collections.abc import Callable
from importlib import import_module
from typing import Any

from ._scope import current
from ._statements import only_reads


def _check(connection: Any, text: str) -> None:
    if (scope := current()) is None or not scope.is_repeated or connection.is_closed():
        return
    if "amalgam.unjoined_writes" in str(connection._params.server_settings).lower():
        return  # Its login has told the proxy what to do.
    if getattr(connection.get_settings(), "amalgam.proxy", None) and not only_reads(text):
        scope.refuse_write()


def _check_own(connection: Any, query: str, *_: object, **__: object) -> None:
    _check(connection, query)


def _check_prepared(statement: Any, *_: object, **__: object) -> None:
    _check(statement._connection, statement._query)


def _guard(module: str, kind: str, method: str, check: Callable[..., None]) -> None:
    owner = getattr(import_module(f"asyncpg.{module}"), kind)
    run = getattr(owner, method)

    @functools.wraps(run)
    async def guarded(*args: Any, **kwargs: Any) -> Any:
        check(*args, **kwargs)
        return await run(*args, **kwargs)

    setattr(owner, method, guarded)


_guard("connection", "Connection", "execute", _check_own)
_guard("connection", "Connection", "_do_execute", _check_own)
_guard("prepared_stmt", "PreparedStatement", "_PreparedStatement__do_execute", _check_prepared)
_guard("cursor", "BaseCursor", "_bind", _check_prepared)
_guard("cursor", "BaseCursor", "_bind_exec", _check_prepared)
