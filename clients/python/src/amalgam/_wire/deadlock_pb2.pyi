from amalgam._wire import txn_pb2 as _txn_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Standing(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    STANDING_HOLDING: _ClassVar[Standing]
    STANDING_UPGRADING: _ClassVar[Standing]
    STANDING_QUEUED: _ClassVar[Standing]
STANDING_HOLDING: Standing
STANDING_UPGRADING: Standing
STANDING_QUEUED: Standing

class Claim(_message.Message):
    __slots__ = ("id", "txn", "age", "exclusive", "standing", "turn", "adds", "is_over_cap")
    ID_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    AGE_FIELD_NUMBER: _ClassVar[int]
    EXCLUSIVE_FIELD_NUMBER: _ClassVar[int]
    STANDING_FIELD_NUMBER: _ClassVar[int]
    TURN_FIELD_NUMBER: _ClassVar[int]
    ADDS_FIELD_NUMBER: _ClassVar[int]
    IS_OVER_CAP_FIELD_NUMBER: _ClassVar[int]
    id: int
    txn: _txn_pb2.TxnId
    age: int
    exclusive: bool
    standing: Standing
    turn: int
    adds: bool
    is_over_cap: bool
    def __init__(self, id: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., age: _Optional[int] = ..., exclusive: _Optional[bool] = ..., standing: _Optional[_Union[Standing, str]] = ..., turn: _Optional[int] = ..., adds: _Optional[bool] = ..., is_over_cap: _Optional[bool] = ...) -> None: ...

class ToDetector(_message.Message):
    __slots__ = ("report", "checked", "invite")
    REPORT_FIELD_NUMBER: _ClassVar[int]
    CHECKED_FIELD_NUMBER: _ClassVar[int]
    INVITE_FIELD_NUMBER: _ClassVar[int]
    report: Report
    checked: Checked
    invite: Invite
    def __init__(self, report: _Optional[_Union[Report, _Mapping]] = ..., checked: _Optional[_Union[Checked, _Mapping]] = ..., invite: _Optional[_Union[Invite, _Mapping]] = ...) -> None: ...

class Invite(_message.Message):
    __slots__ = ("txns", "kept", "gives_way")
    TXNS_FIELD_NUMBER: _ClassVar[int]
    KEPT_FIELD_NUMBER: _ClassVar[int]
    GIVES_WAY_FIELD_NUMBER: _ClassVar[int]
    txns: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    kept: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    gives_way: bool
    def __init__(self, txns: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ..., kept: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ..., gives_way: _Optional[bool] = ...) -> None: ...

class FromDetector(_message.Message):
    __slots__ = ("check",)
    CHECK_FIELD_NUMBER: _ClassVar[int]
    check: Check
    def __init__(self, check: _Optional[_Union[Check, _Mapping]] = ...) -> None: ...

class Report(_message.Message):
    __slots__ = ("table", "changes")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    table: int
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    def __init__(self, table: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ("queue", "open", "put", "remove", "close")
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    OPEN_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    REMOVE_FIELD_NUMBER: _ClassVar[int]
    CLOSE_FIELD_NUMBER: _ClassVar[int]
    queue: int
    open: Open
    put: Claim
    remove: int
    close: Close
    def __init__(self, queue: _Optional[int] = ..., open: _Optional[_Union[Open, _Mapping]] = ..., put: _Optional[_Union[Claim, _Mapping]] = ..., remove: _Optional[int] = ..., close: _Optional[_Union[Close, _Mapping]] = ...) -> None: ...

class Open(_message.Message):
    __slots__ = ("key", "pool")
    KEY_FIELD_NUMBER: _ClassVar[int]
    POOL_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    pool: bool
    def __init__(self, key: _Optional[bytes] = ..., pool: _Optional[bool] = ...) -> None: ...

class Close(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Edge(_message.Message):
    __slots__ = ("wait", "waiter", "obstacle", "blocker")
    WAIT_FIELD_NUMBER: _ClassVar[int]
    WAITER_FIELD_NUMBER: _ClassVar[int]
    OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    BLOCKER_FIELD_NUMBER: _ClassVar[int]
    wait: int
    waiter: _txn_pb2.TxnId
    obstacle: int
    blocker: _txn_pb2.TxnId
    def __init__(self, wait: _Optional[int] = ..., waiter: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., obstacle: _Optional[int] = ..., blocker: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class Check(_message.Message):
    __slots__ = ("id", "table", "edges")
    ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    EDGES_FIELD_NUMBER: _ClassVar[int]
    id: int
    table: int
    edges: _containers.RepeatedCompositeFieldContainer[Edge]
    def __init__(self, id: _Optional[int] = ..., table: _Optional[int] = ..., edges: _Optional[_Iterable[_Union[Edge, _Mapping]]] = ...) -> None: ...

class Checked(_message.Message):
    __slots__ = ("id", "stands", "fallen")
    ID_FIELD_NUMBER: _ClassVar[int]
    STANDS_FIELD_NUMBER: _ClassVar[int]
    FALLEN_FIELD_NUMBER: _ClassVar[int]
    id: int
    stands: bool
    fallen: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, id: _Optional[int] = ..., stands: _Optional[bool] = ..., fallen: _Optional[_Iterable[int]] = ...) -> None: ...

class QueueId(_message.Message):
    __slots__ = ("host", "reporter", "table", "queue")
    HOST_FIELD_NUMBER: _ClassVar[int]
    REPORTER_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    host: int
    reporter: int
    table: int
    queue: int
    def __init__(self, host: _Optional[int] = ..., reporter: _Optional[int] = ..., table: _Optional[int] = ..., queue: _Optional[int] = ...) -> None: ...

class Queue(_message.Message):
    __slots__ = ("id", "server", "key", "pool", "claims")
    ID_FIELD_NUMBER: _ClassVar[int]
    SERVER_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    POOL_FIELD_NUMBER: _ClassVar[int]
    CLAIMS_FIELD_NUMBER: _ClassVar[int]
    id: QueueId
    server: str
    key: bytes
    pool: bool
    claims: _containers.RepeatedCompositeFieldContainer[Claim]
    def __init__(self, id: _Optional[_Union[QueueId, _Mapping]] = ..., server: _Optional[str] = ..., key: _Optional[bytes] = ..., pool: _Optional[bool] = ..., claims: _Optional[_Iterable[_Union[Claim, _Mapping]]] = ...) -> None: ...

class DetectorMessage(_message.Message):
    __slots__ = ("letters", "sent_us", "echo_us")
    LETTERS_FIELD_NUMBER: _ClassVar[int]
    SENT_US_FIELD_NUMBER: _ClassVar[int]
    ECHO_US_FIELD_NUMBER: _ClassVar[int]
    letters: _containers.RepeatedCompositeFieldContainer[Letter]
    sent_us: int
    echo_us: int
    def __init__(self, letters: _Optional[_Iterable[_Union[Letter, _Mapping]]] = ..., sent_us: _Optional[int] = ..., echo_us: _Optional[int] = ...) -> None: ...

class Letter(_message.Message):
    __slots__ = ("topic", "seek", "sighting", "ask_neighbours", "neighbours", "ask_waits", "waits", "turn_away", "choosing", "accusation", "ask_active", "ask_stands", "testimony", "ahead", "behind")
    TOPIC_FIELD_NUMBER: _ClassVar[int]
    SEEK_FIELD_NUMBER: _ClassVar[int]
    SIGHTING_FIELD_NUMBER: _ClassVar[int]
    ASK_NEIGHBOURS_FIELD_NUMBER: _ClassVar[int]
    NEIGHBOURS_FIELD_NUMBER: _ClassVar[int]
    ASK_WAITS_FIELD_NUMBER: _ClassVar[int]
    WAITS_FIELD_NUMBER: _ClassVar[int]
    TURN_AWAY_FIELD_NUMBER: _ClassVar[int]
    CHOOSING_FIELD_NUMBER: _ClassVar[int]
    ACCUSATION_FIELD_NUMBER: _ClassVar[int]
    ASK_ACTIVE_FIELD_NUMBER: _ClassVar[int]
    ASK_STANDS_FIELD_NUMBER: _ClassVar[int]
    TESTIMONY_FIELD_NUMBER: _ClassVar[int]
    AHEAD_FIELD_NUMBER: _ClassVar[int]
    BEHIND_FIELD_NUMBER: _ClassVar[int]
    topic: int
    seek: Seek
    sighting: Sighting
    ask_neighbours: AskNeighbours
    neighbours: Neighbours
    ask_waits: AskWaits
    waits: Waits
    turn_away: TurnAway
    choosing: Choosing
    accusation: Accusation
    ask_active: AskActive
    ask_stands: AskStands
    testimony: Testimony
    ahead: _containers.RepeatedScalarFieldContainer[int]
    behind: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, topic: _Optional[int] = ..., seek: _Optional[_Union[Seek, _Mapping]] = ..., sighting: _Optional[_Union[Sighting, _Mapping]] = ..., ask_neighbours: _Optional[_Union[AskNeighbours, _Mapping]] = ..., neighbours: _Optional[_Union[Neighbours, _Mapping]] = ..., ask_waits: _Optional[_Union[AskWaits, _Mapping]] = ..., waits: _Optional[_Union[Waits, _Mapping]] = ..., turn_away: _Optional[_Union[TurnAway, _Mapping]] = ..., choosing: _Optional[_Union[Choosing, _Mapping]] = ..., accusation: _Optional[_Union[Accusation, _Mapping]] = ..., ask_active: _Optional[_Union[AskActive, _Mapping]] = ..., ask_stands: _Optional[_Union[AskStands, _Mapping]] = ..., testimony: _Optional[_Union[Testimony, _Mapping]] = ..., ahead: _Optional[_Iterable[int]] = ..., behind: _Optional[_Iterable[int]] = ...) -> None: ...

class Route(_message.Message):
    __slots__ = ("host", "via")
    HOST_FIELD_NUMBER: _ClassVar[int]
    VIA_FIELD_NUMBER: _ClassVar[int]
    host: int
    via: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, host: _Optional[int] = ..., via: _Optional[_Iterable[int]] = ...) -> None: ...

class Seek(_message.Message):
    __slots__ = ("txn", "origin")
    TXN_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    origin: _txn_pb2.TxnId
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., origin: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class Sighting(_message.Message):
    __slots__ = ("txn", "active", "callees", "excerpts")
    TXN_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_FIELD_NUMBER: _ClassVar[int]
    CALLEES_FIELD_NUMBER: _ClassVar[int]
    EXCERPTS_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    active: bool
    callees: _containers.RepeatedScalarFieldContainer[int]
    excerpts: _containers.RepeatedCompositeFieldContainer[Queue]
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., active: _Optional[bool] = ..., callees: _Optional[_Iterable[int]] = ..., excerpts: _Optional[_Iterable[_Union[Queue, _Mapping]]] = ...) -> None: ...

class Rank(_message.Message):
    __slots__ = ("round", "delay_us", "host", "confirms")
    ROUND_FIELD_NUMBER: _ClassVar[int]
    DELAY_US_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    CONFIRMS_FIELD_NUMBER: _ClassVar[int]
    round: int
    delay_us: int
    host: int
    confirms: bool
    def __init__(self, round: _Optional[int] = ..., delay_us: _Optional[int] = ..., host: _Optional[int] = ..., confirms: _Optional[bool] = ...) -> None: ...

class AskNeighbours(_message.Message):
    __slots__ = ("rank", "tries", "entries_max")
    RANK_FIELD_NUMBER: _ClassVar[int]
    TRIES_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_MAX_FIELD_NUMBER: _ClassVar[int]
    rank: Rank
    tries: int
    entries_max: int
    def __init__(self, rank: _Optional[_Union[Rank, _Mapping]] = ..., tries: _Optional[int] = ..., entries_max: _Optional[int] = ...) -> None: ...

class Neighbours(_message.Message):
    __slots__ = ("tries", "hosts", "has_waits", "entries", "strangers", "is_showing")
    TRIES_FIELD_NUMBER: _ClassVar[int]
    HOSTS_FIELD_NUMBER: _ClassVar[int]
    HAS_WAITS_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    STRANGERS_FIELD_NUMBER: _ClassVar[int]
    IS_SHOWING_FIELD_NUMBER: _ClassVar[int]
    tries: int
    hosts: _containers.RepeatedScalarFieldContainer[int]
    has_waits: bool
    entries: int
    strangers: _containers.RepeatedScalarFieldContainer[int]
    is_showing: bool
    def __init__(self, tries: _Optional[int] = ..., hosts: _Optional[_Iterable[int]] = ..., has_waits: _Optional[bool] = ..., entries: _Optional[int] = ..., strangers: _Optional[_Iterable[int]] = ..., is_showing: _Optional[bool] = ...) -> None: ...

class AskWaits(_message.Message):
    __slots__ = ("rank", "tries", "entries_max")
    RANK_FIELD_NUMBER: _ClassVar[int]
    TRIES_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_MAX_FIELD_NUMBER: _ClassVar[int]
    rank: Rank
    tries: int
    entries_max: int
    def __init__(self, rank: _Optional[_Union[Rank, _Mapping]] = ..., tries: _Optional[int] = ..., entries_max: _Optional[int] = ...) -> None: ...

class Waits(_message.Message):
    __slots__ = ("queues", "active", "tries", "part", "parts")
    QUEUES_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_FIELD_NUMBER: _ClassVar[int]
    TRIES_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    queues: _containers.RepeatedCompositeFieldContainer[Queue]
    active: _containers.RepeatedCompositeFieldContainer[Active]
    tries: int
    part: int
    parts: int
    def __init__(self, queues: _Optional[_Iterable[_Union[Queue, _Mapping]]] = ..., active: _Optional[_Iterable[_Union[Active, _Mapping]]] = ..., tries: _Optional[int] = ..., part: _Optional[int] = ..., parts: _Optional[int] = ...) -> None: ...

class Active(_message.Message):
    __slots__ = ("txn", "left_ms")
    TXN_FIELD_NUMBER: _ClassVar[int]
    LEFT_MS_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    left_ms: int
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., left_ms: _Optional[int] = ...) -> None: ...

class Choosing(_message.Message):
    __slots__ = ("rank", "turn_ms")
    RANK_FIELD_NUMBER: _ClassVar[int]
    TURN_MS_FIELD_NUMBER: _ClassVar[int]
    rank: Rank
    turn_ms: int
    def __init__(self, rank: _Optional[_Union[Rank, _Mapping]] = ..., turn_ms: _Optional[int] = ...) -> None: ...

class TurnAway(_message.Message):
    __slots__ = ("txns",)
    TXNS_FIELD_NUMBER: _ClassVar[int]
    txns: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    def __init__(self, txns: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ...) -> None: ...

class Accusation(_message.Message):
    __slots__ = ("steps", "cycle_length", "precedence", "detours", "is_polled", "vouched_at_us")
    STEPS_FIELD_NUMBER: _ClassVar[int]
    CYCLE_LENGTH_FIELD_NUMBER: _ClassVar[int]
    PRECEDENCE_FIELD_NUMBER: _ClassVar[int]
    DETOURS_FIELD_NUMBER: _ClassVar[int]
    IS_POLLED_FIELD_NUMBER: _ClassVar[int]
    VOUCHED_AT_US_FIELD_NUMBER: _ClassVar[int]
    steps: _containers.RepeatedCompositeFieldContainer[Step]
    cycle_length: int
    precedence: Precedence
    detours: _containers.RepeatedCompositeFieldContainer[Route]
    is_polled: bool
    vouched_at_us: int
    def __init__(self, steps: _Optional[_Iterable[_Union[Step, _Mapping]]] = ..., cycle_length: _Optional[int] = ..., precedence: _Optional[_Union[Precedence, _Mapping]] = ..., detours: _Optional[_Iterable[_Union[Route, _Mapping]]] = ..., is_polled: _Optional[bool] = ..., vouched_at_us: _Optional[int] = ...) -> None: ...

class Step(_message.Message):
    __slots__ = ("waiter", "queue", "server", "key", "edges")
    WAITER_FIELD_NUMBER: _ClassVar[int]
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    SERVER_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    EDGES_FIELD_NUMBER: _ClassVar[int]
    waiter: _txn_pb2.TxnId
    queue: QueueId
    server: str
    key: bytes
    edges: _containers.RepeatedCompositeFieldContainer[Edge]
    def __init__(self, waiter: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., queue: _Optional[_Union[QueueId, _Mapping]] = ..., server: _Optional[str] = ..., key: _Optional[bytes] = ..., edges: _Optional[_Iterable[_Union[Edge, _Mapping]]] = ...) -> None: ...

class Precedence(_message.Message):
    __slots__ = ("look", "youngest", "age", "victim")
    LOOK_FIELD_NUMBER: _ClassVar[int]
    YOUNGEST_FIELD_NUMBER: _ClassVar[int]
    AGE_FIELD_NUMBER: _ClassVar[int]
    VICTIM_FIELD_NUMBER: _ClassVar[int]
    look: int
    youngest: bool
    age: int
    victim: _txn_pb2.TxnId
    def __init__(self, look: _Optional[int] = ..., youngest: _Optional[bool] = ..., age: _Optional[int] = ..., victim: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class AskActive(_message.Message):
    __slots__ = ("question", "txn", "precedence", "others")
    QUESTION_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    PRECEDENCE_FIELD_NUMBER: _ClassVar[int]
    OTHERS_FIELD_NUMBER: _ClassVar[int]
    question: int
    txn: _txn_pb2.TxnId
    precedence: Precedence
    others: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    def __init__(self, question: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., precedence: _Optional[_Union[Precedence, _Mapping]] = ..., others: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ...) -> None: ...

class AskStands(_message.Message):
    __slots__ = ("question", "queue", "edges", "look", "queues")
    QUESTION_FIELD_NUMBER: _ClassVar[int]
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    EDGES_FIELD_NUMBER: _ClassVar[int]
    LOOK_FIELD_NUMBER: _ClassVar[int]
    QUEUES_FIELD_NUMBER: _ClassVar[int]
    question: int
    queue: QueueId
    edges: _containers.RepeatedCompositeFieldContainer[Edge]
    look: int
    queues: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, question: _Optional[int] = ..., queue: _Optional[_Union[QueueId, _Mapping]] = ..., edges: _Optional[_Iterable[_Union[Edge, _Mapping]]] = ..., look: _Optional[int] = ..., queues: _Optional[_Iterable[int]] = ...) -> None: ...

class Testimony(_message.Message):
    __slots__ = ("question", "yes", "ended", "at_us")
    QUESTION_FIELD_NUMBER: _ClassVar[int]
    YES_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    AT_US_FIELD_NUMBER: _ClassVar[int]
    question: int
    yes: bool
    ended: _containers.RepeatedScalarFieldContainer[int]
    at_us: int
    def __init__(self, question: _Optional[int] = ..., yes: _Optional[bool] = ..., ended: _Optional[_Iterable[int]] = ..., at_us: _Optional[int] = ...) -> None: ...
