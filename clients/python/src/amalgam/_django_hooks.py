"""Holds Django's `on_commit` hooks from the end of a call until its transaction's outcome."""

import functools
import logging
from collections.abc import Callable
from typing import Any

from django.conf import settings
from django.db import connections

from ._hooks import HeldHooks

_logger = logging.getLogger("amalgam")


def commit_and_hold_hooks(connection: Any, txn: str, commit: Callable[[], object]) -> None:
    hooks = [(hook, is_robust) for _, hook, is_robust in connection.run_on_commit]
    if not hooks:
        commit()
        return
    socket = getattr(settings, "AMALGAM_SOCKET", None)
    held = HeldHooks(socket, txn, [it for it, _ in hooks], functools.partial(ask, connection))
    connection.run_on_commit = []
    commit()
    held.after_commit(functools.partial(_run, hooks))


def ask(connection: Any, query: str, *values: str) -> str:
    """Past Django, which would log the token, and refuses any query after `set_rollback`."""
    with connection.wrap_database_errors, connection.connection.cursor() as cursor:
        cursor.execute(query, values or None)
        return str(cursor.fetchone()[0])


def _run(hooks: list[tuple[Callable[[], object], bool]]) -> None:
    """As in Django, a hook that fails stops the later ones, unless it is `robust`."""
    try:
        for hook, is_robust in hooks:
            try:
                hook()
            except Exception:
                _logger.exception("a commit hook has failed")
                if not is_robust:
                    return
    finally:
        connections.close_all()
