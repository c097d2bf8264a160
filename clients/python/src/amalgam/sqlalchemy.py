"""SQLAlchemy's sessions within a caller's transaction, through `amalgam postgres`.

See docs/flask.md.
"""

from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

from sqlalchemy import URL, Connection, create_engine, make_url
from sqlalchemy.exc import SQLAlchemyError
from sqlalchemy.orm import Session

from ._errors import Refused
from ._sql_call import LOGIN_OPTION, SqlCall, patiently
from .wsgi import _call_of

__all__ = ["Database"]


class Database:
    """The proxy at `url`, by psycopg. `options` are those of `create_engine`."""

    def __init__(self, url: str | URL, **options: Any) -> None:
        # The ping replaces a connection that a restart of the proxy has closed. And an insert of
        # several rows would be an `INSERT .. SELECT`, which locks whole tables.
        options = {"pool_pre_ping": True, "use_insertmanyvalues": False} | options
        #: For work that joins nothing, such as migrations and jobs.
        self.engine = create_engine(url, **options)
        arguments = dict(options.pop("connect_args", {}))
        own = arguments.get("options", make_url(url).query.get("options", ""))
        arguments["options"] = f"{own} {LOGIN_OPTION}"
        # A request that waited for the pool could close a cycle that no detector sees.
        if "poolclass" not in options:
            options |= {"max_overflow": -1}
        self._joining = create_engine(url, connect_args=arguments, **options)

    @contextmanager
    def session(self, environ: Mapping[str, Any]) -> Iterator[Session]:
        """The block for all of a request's SQL, which can succeed only if this ends well.

        Without a token in the request, the session commits by itself at the end.
        """
        if (call := _call_of(environ)) is None:
            with Session(self.engine, expire_on_commit=False) as session:
                yield session
                session.commit()
            return
        if not isinstance(call, _Call) or call.connection.engine is not self._joining:
            raise Refused("this request has joined another database: give this one to `Join`")
        with call.block(), call.session() as session:
            yield session

    @contextmanager
    def join(self, token: str) -> Iterator[Session]:
        """The same for a token that came by another way, such as `carry` or a queue.

        Return the token as the receipt only if this ends without an exception.
        """
        with self._call(token) as call, call.ending(), call.session() as session:
            yield session

    @contextmanager
    def _call(self, token: str) -> Iterator["_Call"]:
        def join() -> tuple[_Call, ExitStack]:
            with ExitStack() as stack:
                connection = self._joining.connect()
                stack.callback(_close, connection)
                return _Call(connection, token), stack.pop_all()

        call, stack = patiently(join)
        with stack:
            yield call


class _Call(SqlCall):
    complaints = (
        "a success was sent by a view that has no `session` block",
        "a success was sent although its `session` block had raised",
        "two `session` blocks ran in turn: do all of a request's work in one",
    )

    def __init__(self, connection: Connection, token: str) -> None:
        self.errors = (SQLAlchemyError, connection.dialect.loaded_dbapi.Error)
        self.connection, self._transaction = connection, connection.begin()
        # SQLAlchemy would replace one that has failed, and the new one would not have joined.
        self._own = connection.connection
        super().__init__(token)

    @contextmanager
    def session(self) -> Iterator[Session]:
        """Its `commit` and `rollback` end only a savepoint, so neither ends the join."""
        with Session(
            self.connection, join_transaction_mode="create_savepoint", expire_on_commit=False
        ) as session:
            yield session
            session.commit()

    def commit(self) -> None:
        self._transaction.commit()

    def reject(self) -> None:
        self._transaction.rollback()

    def _ask(self, query: str, *values: str) -> str:
        if not self._own.is_valid:
            raise SQLAlchemyError("the connection to the proxy was lost")
        cursor = self._own.cursor()
        try:
            cursor.execute(query, values) if values else cursor.execute(query)
            return str((cursor.fetchone() or [""])[0])
        finally:
            cursor.close()


def _close(connection: Connection) -> None:
    """If its rollback fails, the transaction has aborted anyway."""
    with suppress(SQLAlchemyError):
        connection.close()
    if not connection.closed:
        connection.invalidate()
        connection.close()
