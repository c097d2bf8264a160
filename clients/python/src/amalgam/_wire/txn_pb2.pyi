from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Style(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    STYLE_STATELESS: _ClassVar[Style]
    STYLE_IMMEDIATE: _ClassVar[Style]
    STYLE_STANDARD: _ClassVar[Style]
    STYLE_DELAYED: _ClassVar[Style]
    STYLE_TWO_PHASE: _ClassVar[Style]

class Vote(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    VOTE_ABORT: _ClassVar[Vote]
    VOTE_READ_ONLY: _ClassVar[Vote]
    VOTE_VOLATILE: _ClassVar[Vote]
    VOTE_RECOVERABLE: _ClassVar[Vote]

class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    REASON_FAILURE: _ClassVar[Reason]
    REASON_DEADLOCK: _ClassVar[Reason]
    REASON_TIMEOUT: _ClassVar[Reason]
    REASON_REQUESTED: _ClassVar[Reason]
    REASON_VETOED: _ClassVar[Reason]
    REASON_OVERLOAD: _ClassVar[Reason]
    REASON_CONFLICT: _ClassVar[Reason]

class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    OUTCOME_UNDECIDED: _ClassVar[Outcome]
    OUTCOME_COMMITTED: _ClassVar[Outcome]
    OUTCOME_ABORTED: _ClassVar[Outcome]
    OUTCOME_FORGOTTEN: _ClassVar[Outcome]

class Predecessor(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    PREDECESSOR_UNREACHED: _ClassVar[Predecessor]
    PREDECESSOR_TOLD: _ClassVar[Predecessor]
    PREDECESSOR_RUNNING: _ClassVar[Predecessor]
    PREDECESSOR_UNKNOWN: _ClassVar[Predecessor]
STYLE_STATELESS: Style
STYLE_IMMEDIATE: Style
STYLE_STANDARD: Style
STYLE_DELAYED: Style
STYLE_TWO_PHASE: Style
VOTE_ABORT: Vote
VOTE_READ_ONLY: Vote
VOTE_VOLATILE: Vote
VOTE_RECOVERABLE: Vote
REASON_FAILURE: Reason
REASON_DEADLOCK: Reason
REASON_TIMEOUT: Reason
REASON_REQUESTED: Reason
REASON_VETOED: Reason
REASON_OVERLOAD: Reason
REASON_CONFLICT: Reason
OUTCOME_UNDECIDED: Outcome
OUTCOME_COMMITTED: Outcome
OUTCOME_ABORTED: Outcome
OUTCOME_FORGOTTEN: Outcome
PREDECESSOR_UNREACHED: Predecessor
PREDECESSOR_TOLD: Predecessor
PREDECESSOR_RUNNING: Predecessor
PREDECESSOR_UNKNOWN: Predecessor

class TxnId(_message.Message):
    __slots__ = ("birth", "term", "sequence")
    BIRTH_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    birth: int
    term: int
    sequence: int
    def __init__(self, birth: _Optional[int] = ..., term: _Optional[int] = ..., sequence: _Optional[int] = ...) -> None: ...

class Stamp(_message.Message):
    __slots__ = ("term", "sequence")
    TERM_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    term: int
    sequence: int
    def __init__(self, term: _Optional[int] = ..., sequence: _Optional[int] = ...) -> None: ...

class Identity(_message.Message):
    __slots__ = ("user", "uid", "host", "server")
    USER_FIELD_NUMBER: _ClassVar[int]
    UID_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    SERVER_FIELD_NUMBER: _ClassVar[int]
    user: str
    uid: int
    host: int
    server: str
    def __init__(self, user: _Optional[str] = ..., uid: _Optional[int] = ..., host: _Optional[int] = ..., server: _Optional[str] = ...) -> None: ...

class Wait(_message.Message):
    __slots__ = ("waiter", "host", "server", "key")
    WAITER_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    SERVER_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    waiter: TxnId
    host: int
    server: str
    key: bytes
    def __init__(self, waiter: _Optional[_Union[TxnId, _Mapping]] = ..., host: _Optional[int] = ..., server: _Optional[str] = ..., key: _Optional[bytes] = ...) -> None: ...

class Abort(_message.Message):
    __slots__ = ("reason", "detail", "cycle", "lost_host", "plan_call")
    REASON_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    CYCLE_FIELD_NUMBER: _ClassVar[int]
    LOST_HOST_FIELD_NUMBER: _ClassVar[int]
    PLAN_CALL_FIELD_NUMBER: _ClassVar[int]
    reason: Reason
    detail: str
    cycle: _containers.RepeatedCompositeFieldContainer[Wait]
    lost_host: int
    plan_call: int
    def __init__(self, reason: _Optional[_Union[Reason, str]] = ..., detail: _Optional[str] = ..., cycle: _Optional[_Iterable[_Union[Wait, _Mapping]]] = ..., lost_host: _Optional[int] = ..., plan_call: _Optional[int] = ...) -> None: ...

class CallResult(_message.Message):
    __slots__ = ("reply", "rejected", "aborted", "changed_nothing")
    REPLY_FIELD_NUMBER: _ClassVar[int]
    REJECTED_FIELD_NUMBER: _ClassVar[int]
    ABORTED_FIELD_NUMBER: _ClassVar[int]
    CHANGED_NOTHING_FIELD_NUMBER: _ClassVar[int]
    reply: bytes
    rejected: str
    aborted: Abort
    changed_nothing: bool
    def __init__(self, reply: _Optional[bytes] = ..., rejected: _Optional[str] = ..., aborted: _Optional[_Union[Abort, _Mapping]] = ..., changed_nothing: _Optional[bool] = ...) -> None: ...
