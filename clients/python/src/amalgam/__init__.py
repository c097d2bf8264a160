"""Transactions across hosts, through the Amalgam daemon of this one.

Owners use `Host`, or `AsyncHost` with asyncio. Servers use `amalgam.store` or `amalgam.server`,
and web services `amalgam.http`. The guide is docs/python.md.
"""

from ._blocking import Caller, Host, Transaction
from ._caller import AsyncCaller
from ._credential import Identity
from ._errors import (
    Aborted,
    Conflict,
    Deadlock,
    Disconnected,
    Error,
    Failure,
    OutcomeUnknown,
    Overload,
    Refused,
    Rejected,
    RepliesLost,
    Requested,
    Timeout,
    Transient,
    Unrecoverable,
    Vetoed,
    Wait,
)
from ._id import TxnId
from ._imports import watch_early as _watch_early
from ._owner import AsyncHost
from ._plan import Committed, Plan
from ._scope import outside
from ._transaction import AsyncTransaction

__all__ = [
    "Aborted",
    "AsyncCaller",
    "AsyncHost",
    "AsyncTransaction",
    "Caller",
    "Committed",
    "Conflict",
    "Deadlock",
    "Disconnected",
    "Error",
    "Failure",
    "Host",
    "Identity",
    "OutcomeUnknown",
    "Overload",
    "Plan",
    "Refused",
    "Rejected",
    "RepliesLost",
    "Requested",
    "Timeout",
    "Transaction",
    "Transient",
    "TxnId",
    "Unrecoverable",
    "Vetoed",
    "Wait",
    "outside",
]

_watch_early()
