from amalgam._wire import txn_pb2 as _txn_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Encoding(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ENCODING_BYTES: _ClassVar[Encoding]
    ENCODING_TEXT: _ClassVar[Encoding]
    ENCODING_PICKLE: _ClassVar[Encoding]
    ENCODING_REPLIES: _ClassVar[Encoding]
ENCODING_BYTES: Encoding
ENCODING_TEXT: Encoding
ENCODING_PICKLE: Encoding
ENCODING_REPLIES: Encoding

class StoreRequest(_message.Message):
    __slots__ = ("find_result", "keep_result", "fetch", "acknowledge", "delete_expired", "pause", "resume", "read", "user")
    FIND_RESULT_FIELD_NUMBER: _ClassVar[int]
    KEEP_RESULT_FIELD_NUMBER: _ClassVar[int]
    FETCH_FIELD_NUMBER: _ClassVar[int]
    ACKNOWLEDGE_FIELD_NUMBER: _ClassVar[int]
    DELETE_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    PAUSE_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    find_result: FindResult
    keep_result: KeepResult
    fetch: Fetch
    acknowledge: Acknowledge
    delete_expired: DeleteExpired
    pause: Pause
    resume: Resume
    read: Read
    user: User
    def __init__(self, find_result: _Optional[_Union[FindResult, _Mapping]] = ..., keep_result: _Optional[_Union[KeepResult, _Mapping]] = ..., fetch: _Optional[_Union[Fetch, _Mapping]] = ..., acknowledge: _Optional[_Union[Acknowledge, _Mapping]] = ..., delete_expired: _Optional[_Union[DeleteExpired, _Mapping]] = ..., pause: _Optional[_Union[Pause, _Mapping]] = ..., resume: _Optional[_Union[Resume, _Mapping]] = ..., read: _Optional[_Union[Read, _Mapping]] = ..., user: _Optional[_Union[User, _Mapping]] = ...) -> None: ...

class User(_message.Message):
    __slots__ = ("uid", "name")
    UID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    uid: int
    name: str
    def __init__(self, uid: _Optional[int] = ..., name: _Optional[str] = ...) -> None: ...

class SavedReplies(_message.Message):
    __slots__ = ("replies",)
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    replies: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, replies: _Optional[_Iterable[bytes]] = ...) -> None: ...

class StoreReply(_message.Message):
    __slots__ = ("result", "events", "publishers", "has_expired", "encoding", "writers", "is_open", "entries")
    RESULT_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    PUBLISHERS_FIELD_NUMBER: _ClassVar[int]
    HAS_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    ENCODING_FIELD_NUMBER: _ClassVar[int]
    WRITERS_FIELD_NUMBER: _ClassVar[int]
    IS_OPEN_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    result: bytes
    events: _containers.RepeatedCompositeFieldContainer[Event]
    publishers: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    has_expired: bool
    encoding: Encoding
    writers: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    is_open: bool
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    def __init__(self, result: _Optional[bytes] = ..., events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., publishers: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ..., has_expired: _Optional[bool] = ..., encoding: _Optional[_Union[Encoding, str]] = ..., writers: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ..., is_open: _Optional[bool] = ..., entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ...) -> None: ...

class FindResult(_message.Message):
    __slots__ = ("key", "fingerprint")
    KEY_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    fingerprint: bytes
    def __init__(self, key: _Optional[bytes] = ..., fingerprint: _Optional[bytes] = ...) -> None: ...

class KeepResult(_message.Message):
    __slots__ = ("request", "result", "keep_ms", "encoding")
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    KEEP_MS_FIELD_NUMBER: _ClassVar[int]
    ENCODING_FIELD_NUMBER: _ClassVar[int]
    request: FindResult
    result: bytes
    keep_ms: int
    encoding: Encoding
    def __init__(self, request: _Optional[_Union[FindResult, _Mapping]] = ..., result: _Optional[bytes] = ..., keep_ms: _Optional[int] = ..., encoding: _Optional[_Union[Encoding, str]] = ...) -> None: ...

class DeleteExpired(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Fetch(_message.Message):
    __slots__ = ("topic", "held_after")
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    HELD_AFTER_FIELD_NUMBER: _ClassVar[int]
    topic: str
    held_after: bytes
    def __init__(self, topic: _Optional[str] = ..., held_after: _Optional[bytes] = ...) -> None: ...

class Event(_message.Message):
    __slots__ = ("position", "id", "data", "receipt")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    position: bytes
    id: str
    data: bytes
    receipt: bytes
    def __init__(self, position: _Optional[bytes] = ..., id: _Optional[str] = ..., data: _Optional[bytes] = ..., receipt: _Optional[bytes] = ...) -> None: ...

class Acknowledge(_message.Message):
    __slots__ = ("topic", "positions", "receipts", "reader", "claim_ms")
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    READER_FIELD_NUMBER: _ClassVar[int]
    CLAIM_MS_FIELD_NUMBER: _ClassVar[int]
    topic: str
    positions: _containers.RepeatedScalarFieldContainer[bytes]
    receipts: _containers.RepeatedScalarFieldContainer[bytes]
    reader: int
    claim_ms: int
    def __init__(self, topic: _Optional[str] = ..., positions: _Optional[_Iterable[bytes]] = ..., receipts: _Optional[_Iterable[bytes]] = ..., reader: _Optional[int] = ..., claim_ms: _Optional[int] = ...) -> None: ...

class Pause(_message.Message):
    __slots__ = ("round", "ms")
    ROUND_FIELD_NUMBER: _ClassVar[int]
    MS_FIELD_NUMBER: _ClassVar[int]
    round: int
    ms: int
    def __init__(self, round: _Optional[int] = ..., ms: _Optional[int] = ...) -> None: ...

class Resume(_message.Message):
    __slots__ = ("round", "included")
    ROUND_FIELD_NUMBER: _ClassVar[int]
    INCLUDED_FIELD_NUMBER: _ClassVar[int]
    round: int
    included: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    def __init__(self, round: _Optional[int] = ..., included: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ...) -> None: ...

class Working(_message.Message):
    __slots__ = ("txns",)
    TXNS_FIELD_NUMBER: _ClassVar[int]
    txns: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    def __init__(self, txns: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ...) -> None: ...

class Read(_message.Message):
    __slots__ = ("start", "end", "offset")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    offset: int
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., offset: _Optional[int] = ...) -> None: ...

class Entry(_message.Message):
    __slots__ = ("key", "value", "is_cut")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    IS_CUT_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    is_cut: bool
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., is_cut: _Optional[bool] = ...) -> None: ...
