"""Watches all of SQLAlchemy's engines and sessions, from the import of this module on.

A connection that has not joined must not write beside a transaction. And on one that has, no
`after_commit` listener may take a session's commit for the real one.
"""

from typing import Any

from sqlalchemy import event
from sqlalchemy.engine import Connection, Engine
from sqlalchemy.orm import Session

from ._errors import Vetoed
from ._guard import check
from ._statements import is_join

#: In a connection's `info`: the last of its transactions that has joined.
_JOINED = "amalgam.joined"


class HeldListeners:
    """Takes the place of one session's `after_commit` listeners, and only notes the event."""

    def __init__(self, session: Session) -> None:
        dispatch: Any = session.dispatch
        self.session, self.held = session, dispatch.after_commit.for_modify(dispatch)
        self.is_due = False
        dispatch.after_commit = self

    def __call__(self, _session: Session) -> None:
        self.is_due = True

    def __getattr__(self, name: str) -> Any:
        """For listeners that are added or removed later."""
        return getattr(self.held, name)


def note_join(connection: Connection) -> None:
    """From now on the proxy judges what this connection does outside a join."""
    connection.info[_JOINED] = connection.get_transaction()


@event.listens_for(Engine, "before_cursor_execute")
def _check_statement(connection: Connection, _cursor: object, text: str, *_: object) -> None:
    if is_join(text):
        note_join(connection)
    elif _JOINED not in connection.info:
        check(connection.connection.driver_connection, text)


@event.listens_for(Session, "before_commit")
def _check_listeners(session: Any) -> None:
    listeners = session.dispatch.after_commit
    if isinstance(listeners, HeldListeners) or not listeners:
        return
    binds = [session.bind, *session.get_transaction()._connections]
    if any(_is_joined(it) for it in binds if isinstance(it, Connection)):
        raise Vetoed(
            "this session's `after_commit` listeners would run before the transaction's outcome: "
            "join by `amalgam.sqlalchemy.Database`, which holds them"
        )


def _is_joined(connection: Connection) -> bool:
    if connection.closed or connection.invalidated:
        return False
    transaction = connection.info.get(_JOINED)
    return bool(transaction and transaction.is_active)
