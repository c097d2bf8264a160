"""What the guards of the drivers, of Django and of SQLAlchemy share."""

import sys
from typing import Any
from weakref import WeakSet

from ._scope import Scope, current
from ._statements import only_reads

#: PostgreSQL's code for a write in a read-only block.
READ_ONLY = "25006"
SAVEPOINT = "amalgam_unjoined"
#: The option of a login that has told the proxy what to do.
LOGIN_OPTION = "amalgam.unjoined_writes"
#: The connections of asyncpg that belong to a framework. They take no attributes.
_adopted: WeakSet[Any] = WeakSet()


def adopt(connection: Any) -> bool:
    """Hands a framework's connection to the guard of its driver, if that has one."""
    psycopg, asyncpg = sys.modules.get("psycopg"), sys.modules.get("asyncpg")
    is_psycopg = psycopg and isinstance(connection, psycopg.BaseConnection)
    if is_psycopg or hasattr(connection, "_amalgam_is_frameworks"):
        connection._amalgam_is_frameworks = True
    elif asyncpg and asyncpg.Connection in type(connection).__mro__:
        _adopted.add(connection)
    else:
        return False
    return True


def is_barred(connection: object, scope: Scope, is_proxy: bool) -> bool:
    """Whether a driver's connection that cannot join must not write beside this transaction."""
    is_frameworks = getattr(connection, "_amalgam_is_frameworks", False) or connection in _adopted
    return (is_frameworks and not scope.can_undo) or (is_proxy and scope.is_repeated)


def check(connection: object, text: str) -> None:
    """Before a framework runs a statement on a driver's connection that has never joined."""
    if (scope := current()) is None or adopt(connection):
        return
    if not scope.can_undo and not only_reads(text):
        scope.refuse_write()
