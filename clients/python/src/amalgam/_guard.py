"""What the guards of Django and SQLAlchemy share."""

import sys

from ._scope import current
from ._statements import only_reads


def adopt(connection: object) -> bool:
    """Hands a framework's connection to the guard of psycopg 3, if that is its driver."""
    psycopg = sys.modules.get("psycopg")
    if not (psycopg and isinstance(connection, psycopg.BaseConnection)):
        return False
    connection._amalgam_is_frameworks = True
    return True


def check(connection: object, text: str) -> None:
    """Before a framework runs a statement on a driver's connection that has never joined."""
    if (scope := current()) is None or adopt(connection):
        return
    if not scope.can_undo and not only_reads(text):
        scope.refuse_write()
