from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class StoreRequest(_message.Message):
    __slots__ = ("find_result", "keep_result", "fetch", "acknowledge")
    FIND_RESULT_FIELD_NUMBER: _ClassVar[int]
    KEEP_RESULT_FIELD_NUMBER: _ClassVar[int]
    FETCH_FIELD_NUMBER: _ClassVar[int]
    ACKNOWLEDGE_FIELD_NUMBER: _ClassVar[int]
    find_result: FindResult
    keep_result: KeepResult
    fetch: Fetch
    acknowledge: Acknowledge
    def __init__(self, find_result: _Optional[_Union[FindResult, _Mapping]] = ..., keep_result: _Optional[_Union[KeepResult, _Mapping]] = ..., fetch: _Optional[_Union[Fetch, _Mapping]] = ..., acknowledge: _Optional[_Union[Acknowledge, _Mapping]] = ...) -> None: ...

class StoreReply(_message.Message):
    __slots__ = ("result", "events")
    RESULT_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    result: bytes
    events: _containers.RepeatedCompositeFieldContainer[Event]
    def __init__(self, result: _Optional[bytes] = ..., events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ...) -> None: ...

class FindResult(_message.Message):
    __slots__ = ("key", "fingerprint")
    KEY_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    fingerprint: bytes
    def __init__(self, key: _Optional[bytes] = ..., fingerprint: _Optional[bytes] = ...) -> None: ...

class KeepResult(_message.Message):
    __slots__ = ("request", "result", "keep_ms")
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    KEEP_MS_FIELD_NUMBER: _ClassVar[int]
    request: FindResult
    result: bytes
    keep_ms: int
    def __init__(self, request: _Optional[_Union[FindResult, _Mapping]] = ..., result: _Optional[bytes] = ..., keep_ms: _Optional[int] = ...) -> None: ...

class Fetch(_message.Message):
    __slots__ = ("topic",)
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    topic: str
    def __init__(self, topic: _Optional[str] = ...) -> None: ...

class Event(_message.Message):
    __slots__ = ("position", "id", "data")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    position: bytes
    id: str
    data: bytes
    def __init__(self, position: _Optional[bytes] = ..., id: _Optional[str] = ..., data: _Optional[bytes] = ...) -> None: ...

class Acknowledge(_message.Message):
    __slots__ = ("topic", "positions")
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    topic: str
    positions: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, topic: _Optional[str] = ..., positions: _Optional[_Iterable[bytes]] = ...) -> None: ...
