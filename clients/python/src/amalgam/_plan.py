"""Plans. The daemon runs them, so here one is a transaction that begins with its calls."""

from typing import Self, overload

from ._built_in import escape
from ._errors import Refused, RepliesLost
from ._id import TxnId
from ._link import as_bytes
from ._wire import local_pb2 as local

_CALLS_MAX = 256


class Plan:
    """The calls of one transaction, none of which needs another's reply. See `run_plan`."""

    def __init__(self) -> None:
        self._wire = local.Plan()

    @overload
    def call(self, name: str, request: bytes | str, /) -> Self: ...

    @overload
    def call(self, host: int, service: str, request: bytes | str) -> Self: ...

    def call(
        self, host: int | str, service: bytes | str, request: bytes | str | None = None
    ) -> Self:
        """Adds a call, as `AsyncCaller.call` would make it, and returns the plan."""
        if isinstance(host, str) and request is None:
            call = local.PlannedCall(service=host, payload=escape(as_bytes(service)))
        elif isinstance(host, str) or not isinstance(service, str) or request is None:
            raise TypeError("`call` takes (name, request) or (host, service, request)")
        else:
            call = local.PlannedCall(host=host, service=service, payload=escape(as_bytes(request)))
        self._wire.calls.append(call)
        return self

    def _to_wire(self, key: local.PlanKey | None) -> local.Plan:
        """A copy. The daemon checks its limits, but closes the connection at very many calls."""
        if len(self._wire.calls) > _CALLS_MAX:
            raise Refused(f"a plan has at most {_CALLS_MAX} calls: use `transact` for more")
        plan = local.Plan(key=key)
        plan.MergeFrom(self._wire)
        return plan


class Committed:
    """A plan that has committed."""

    def __init__(self, txn: TxnId, replies: list[bytes] | None) -> None:
        #: Of the try that did. If that only found the replies of a key, it had no effect itself.
        self.id = txn
        self._replies = replies

    @property
    def replies(self) -> list[bytes]:
        """One for each call, in order.

        This raises `RepliesLost`, rarely, if the daemon died as it committed, or its machine was
        rolled back. The plan has taken effect all the same. With a `key` they are fetched again.
        """
        if self._replies is None:
            raise RepliesLost(f"the plan {self.id} has committed, but its replies were lost")
        return self._replies

    def __repr__(self) -> str:
        return f"Committed(id={self.id}, replies={self._replies!r})"
