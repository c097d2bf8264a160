"""What a handler is told of those for whom it works."""

from dataclasses import dataclass

from ._wire import local_pb2 as local
from ._wire import txn_pb2


@dataclass(frozen=True)
class Identity:
    """A process, as the daemon of its host vouches for it."""

    #: "root" for root and the daemon's user. Empty if that host's [access] does not show the name.
    user: str
    uid: int
    host: int
    #: The name under which it serves, if it calls as a handler.
    server: str | None = None


#: The fields of an `Identity`. Few handlers ask, so that is made only then.
Fields = tuple[str, int, int, str | None]
#: A call's owner, its caller unless that is the owner, and whether it is read-only.
Credential = tuple[Fields | None, Fields | None, bool]


def credential_of(invoke: local.Invoke) -> Credential:
    owner = _fields(invoke.owner) if invoke.HasField("owner") else None
    caller = _fields(invoke.caller) if invoke.HasField("caller") else None
    return owner, caller, invoke.is_read_only


def _fields(identity: txn_pb2.Identity) -> Fields:
    return identity.user, identity.uid, identity.host, identity.server or None


class Credited:
    """The part of a caller that says for whom its handler works. An owner's says nothing."""

    __slots__ = ()
    _credential: Credential = None, None, False

    @property
    def called_by(self) -> Identity | None:
        """The process that made the call, or issued its token. None if its host runs 0.3.0."""
        caller = self._credential[1]
        return Identity(*caller) if caller else self.owned_by

    @property
    def owned_by(self) -> Identity | None:
        """The transaction's owner. None if the call has come by way of a host of 0.3.0."""
        owner = self._credential[0]
        return Identity(*owner) if owner else None

    @property
    def is_read_only(self) -> bool:
        """Whether the caller may only read. The handler's own calls are then read-only too."""
        return self._credential[2]
