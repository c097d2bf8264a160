"""What the helpers for frameworks share: one call's work on a connection to `amalgam postgres`."""

import hashlib
import os
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any, ClassVar, TypeVar

from ._errors import Rejected, Vetoed, describe
from ._native import raise_for_status
from ._scope import Scope

T = TypeVar("T")

#: It matches no run that had a response.
NO_DIGEST = "none"

#: As long as a transaction's default deadline, after which its owner tries again.
_RESTART_PATIENCE_S = 10.0
_LOGIN_OPTION = "-c amalgam.unjoined_writes=refused"
_BAD_TOKEN = "22023"
_STARTING = "57P03"


class SqlCall(ABC):
    """One call's share of a transaction. It succeeds only if its one block has ended well."""

    #: What `_ask` raises.
    errors: tuple[type[Exception], ...]
    #: Why a success is refused: there was no block, it has not ended well, or there were two.
    complaints: ClassVar[tuple[str, str, str]]

    def __init__(self, token: str) -> None:
        self._txn = self._ask("SELECT amalgam_join(%s)", token)
        self._why_no_success: str | None = self.complaints[0]
        self._has_block = False
        self._depth = 0
        #: The framework's helper enters it. The owner may try again, and so repeat the call.
        self.scope = Scope(is_repeated=True)

    @abstractmethod
    def commit(self) -> None:
        """Ends the call. The transaction's owner decides."""

    @abstractmethod
    def reject(self) -> None:
        """The proxy lets the transaction go on only if it has not written here."""

    @abstractmethod
    def _ask(self, query: str, *values: str) -> str:
        """Past the framework, which may log the token."""

    @contextmanager
    def block(self) -> Iterator[None]:
        """One may lie within another, but the work between two in turn would be in none."""
        is_second = self._has_block and not self._depth
        if not self._depth:
            self._why_no_success = self.complaints[1]
        self._has_block = True
        self._depth += 1
        try:
            yield
        finally:
            self._depth -= 1
        if is_second:
            self._why_no_success = self.complaints[2]
        elif not self._depth:
            self._why_no_success = None

    def end_as(self, status: int, head: object, body: bytes) -> str:
        """Ends the call as its response says, and returns the digest of that."""
        end = self.commit
        try:
            raise_for_status(status)
        except Rejected:
            end = self.reject
        except Vetoed as veto:
            self.veto(describe(veto))
            return NO_DIGEST
        else:
            if self._why_no_success:
                raise Vetoed(self._why_no_success)
            self.scope.ensure_none_refused()
        whole = hashlib.blake2b(repr((status, head)).encode())
        whole.update(body)
        digest = self._ask("SELECT amalgam_digest(%s)", whole.hexdigest())
        end()
        return digest

    @contextmanager
    def ending(self) -> Iterator[None]:
        """Ends the call as this block ends."""
        try:
            yield
        except Exception:
            with suppress(*self.errors):
                self.reject()
            raise
        try:
            self.scope.ensure_none_refused()
            self.commit()
        except Vetoed as veto:
            self.veto(describe(veto))
            raise

    def veto(self, why: str) -> None:
        """Any error aborts the transaction, and its owner gets the message."""
        # In hex, the text stays text. This fails as well if the transaction has ended already.
        text = f"convert_from(decode('{why.encode(errors='replace').hex()}', 'hex'), 'UTF8')"
        with suppress(*self.errors):
            self._ask(f"DO $$ BEGIN RAISE EXCEPTION USING MESSAGE = {text}; END $$")


def joining_options(parameters: Mapping[str, Any]) -> str:
    """The `options` that libpq would use with these parameters, and the one that declares joins.

    Any `options` that it is given replace those of a service file and of `PGOPTIONS`.
    """
    options, service = parameters.get("options"), parameters.get("service")
    if options is None and (service := service or os.environ.get("PGSERVICE")):
        from psycopg import conninfo, pq

        # libpq reads the service file first, and then stops at this mode without connecting.
        address = conninfo.make_conninfo(service=service, sslmode="none")
        attempt = pq.PGconn.connect_start(address.encode())
        options = next(it.val or b"" for it in attempt.info if it.keyword == b"options").decode()
        attempt.finish()
    elif options is None:
        options = os.environ.get("PGOPTIONS", "")
    return f"{options} {_LOGIN_OPTION}"


def patiently(join: Callable[[], T]) -> T:
    """Tries again while the proxy restarts. No work has been done by then."""
    end, pause = time.monotonic() + _RESTART_PATIENCE_S, 0.01
    while True:
        try:
            return join()
        except Exception as error:
            if not _is_away(error) or time.monotonic() > end:
                raise
        time.sleep(pause := min(2 * pause, 0.5))


def status_for(error: Exception) -> int:
    """For a request that could not join."""
    return 403 if _state_of(error) == _BAD_TOKEN else 503


def _state_of(error: Exception) -> str | None:
    """Frameworks wrap the driver's error. psycopg 3 has the first name, and psycopg2 the second."""
    causes = [error, error.__cause__]
    states = (getattr(it, name, None) for it in causes for name in ("sqlstate", "pgcode"))
    return next(filter(None, states), None)


def _is_away(error: Exception) -> bool:
    if state := _state_of(error):
        return state == _STARTING
    # libpq gives only the text of an error at the login.
    is_refused = "FATAL" in str(error) and "the proxy is waiting" not in str(error)
    return any(it.__name__ == "OperationalError" for it in type(error).__mro__) and not is_refused
