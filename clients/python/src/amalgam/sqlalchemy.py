"""SQLAlchemy's sessions within a caller's transaction, through `amalgam postgres`.

See docs/flask.md.
"""

from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from typing import Any

from sqlalchemy import URL, Connection, Engine, Pool, QueuePool, create_engine
from sqlalchemy.exc import SQLAlchemyError
from sqlalchemy.orm import Session

from ._errors import Refused
from ._hooks import HeldHooks, delay_sigterm
from ._scope import entered
from ._sql_call import SqlCall, joining_options, patiently
from ._sqlalchemy_guard import HeldListeners, note_join
from .wsgi import _call_of

__all__ = ["Database"]

_is_joining = ContextVar("amalgam_sqlalchemy", default=False)

delay_sigterm()


class Database:
    """The proxy at `url`, by psycopg. `options` are those of `create_engine`."""

    def __init__(self, url: str | URL, **options: Any) -> None:
        # The ping replaces a connection that a restart of the proxy has closed. And an insert of
        # several rows would be an `INSERT .. SELECT`, which locks whole tables.
        options = {"pool_pre_ping": True, "use_insertmanyvalues": False} | options
        #: Its own connections join nothing. Its listeners and options apply to joined ones too.
        self.engine = create_engine(url, **options)
        self._joining = _JoiningPool(self.engine)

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
        if not isinstance(call, _Call) or call.connection.engine is not self.engine:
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
        with stack, entered(call.scope):
            yield call


class _JoiningPool:
    """A second pool of one engine, whose connections declare at their login that they join."""

    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._model, self._pool = engine.pool, _twin_of(engine.pool)
        connect = engine.dialect.connect

        def log_in(*args: Any, **parameters: Any) -> Any:
            if _is_joining.get():
                parameters["options"] = joining_options(parameters)
            return connect(*args, **parameters)

        engine.dialect.connect = log_in  # type: ignore[method-assign]

    def connect(self) -> Connection:
        if (model := self._engine.pool) is not self._model:
            # After `engine.dispose`. The old connections are not closed: they may be a parent's.
            self._model, self._pool = model, _twin_of(model)
        token = _is_joining.set(True)
        try:
            pooled = self._pool.connect()
        finally:
            _is_joining.reset(token)
        return Connection(self._engine, pooled)


def _twin_of(model: Pool) -> Pool:
    pool = model.recreate()
    pool.dispatch = model.dispatch  # So that it has the listeners that are added later, too.
    if isinstance(pool, QueuePool):
        # A request that waited for the pool could close a cycle that no detector sees.
        pool._max_overflow = -1
    return pool


class _Call(SqlCall):
    complaints = (
        "a success was sent by a view that has no `session` block",
        "a success was sent although its `session` block had raised",
        "two `session` blocks ran in turn: do all of a request's work in one",
    )

    def __init__(self, connection: Connection, token: str) -> None:
        self.errors = (SQLAlchemyError, connection.dialect.loaded_dbapi.Error)
        self.connection = connection
        self._listeners: list[HeldListeners] = []
        # SQLAlchemy would replace one that has failed, and the new one would not have joined.
        self._own = connection.connection
        super().__init__(token)
        # After the join, which must come before any query of a "begin" listener.
        self._transaction = connection.get_transaction() or connection.begin()
        note_join(connection)

    @contextmanager
    def session(self) -> Iterator[Session]:
        """Its `commit` and `rollback` end only a savepoint, so neither ends the join."""
        with Session(
            self.connection, join_transaction_mode="create_savepoint", expire_on_commit=False
        ) as session:
            self._listeners.append(HeldListeners(session))
            yield session
            session.commit()

    def commit(self) -> None:
        if not (due := [it for it in self._listeners if it.is_due and it.held]):
            self._transaction.commit()
            return

        def run() -> None:
            for it in due:
                it.held(it.session)

        hooks = HeldHooks(None, self._txn, [hook for it in due for hook in it.held], self._ask)
        self._transaction.commit()
        hooks.after_commit(run)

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
