from amalgam._wire import txn_pb2 as _txn_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Presence(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    PRESENCE_RUNNING: _ClassVar[Presence]
    PRESENCE_STARTING: _ClassVar[Presence]
    PRESENCE_STANDBY: _ClassVar[Presence]
    PRESENCE_MISSING: _ClassVar[Presence]
    PRESENCE_UNSEEN: _ClassVar[Presence]
    PRESENCE_UNATTENDED: _ClassVar[Presence]

class Phase(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    PHASE_WORKING: _ClassVar[Phase]
    PHASE_VOTING: _ClassVar[Phase]
    PHASE_VOTED: _ClassVar[Phase]
    PHASE_DECIDING: _ClassVar[Phase]
    PHASE_LINGERING: _ClassVar[Phase]

class Polling(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    POLLING_NOT_ASKED: _ClassVar[Polling]
    POLLING_ASKED: _ClassVar[Polling]
    POLLING_AGREED: _ClassVar[Polling]
PRESENCE_RUNNING: Presence
PRESENCE_STARTING: Presence
PRESENCE_STANDBY: Presence
PRESENCE_MISSING: Presence
PRESENCE_UNSEEN: Presence
PRESENCE_UNATTENDED: Presence
PHASE_WORKING: Phase
PHASE_VOTING: Phase
PHASE_VOTED: Phase
PHASE_DECIDING: Phase
PHASE_LINGERING: Phase
POLLING_NOT_ASKED: Polling
POLLING_ASKED: Polling
POLLING_AGREED: Polling

class Inspect(_message.Message):
    __slots__ = ("tag", "host", "question")
    TAG_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    QUESTION_FIELD_NUMBER: _ClassVar[int]
    tag: int
    host: int
    question: Question
    def __init__(self, tag: _Optional[int] = ..., host: _Optional[int] = ..., question: _Optional[_Union[Question, _Mapping]] = ...) -> None: ...

class Inspected(_message.Message):
    __slots__ = ("tag", "host", "report", "removed")
    TAG_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    REPORT_FIELD_NUMBER: _ClassVar[int]
    REMOVED_FIELD_NUMBER: _ClassVar[int]
    tag: int
    host: int
    report: Report
    removed: bool
    def __init__(self, tag: _Optional[int] = ..., host: _Optional[int] = ..., report: _Optional[_Union[Report, _Mapping]] = ..., removed: _Optional[bool] = ...) -> None: ...

class Asked(_message.Message):
    __slots__ = ("id", "question")
    ID_FIELD_NUMBER: _ClassVar[int]
    QUESTION_FIELD_NUMBER: _ClassVar[int]
    id: int
    question: Question
    def __init__(self, id: _Optional[int] = ..., question: _Optional[_Union[Question, _Mapping]] = ...) -> None: ...

class Answered(_message.Message):
    __slots__ = ("id", "report")
    ID_FIELD_NUMBER: _ClassVar[int]
    REPORT_FIELD_NUMBER: _ClassVar[int]
    id: int
    report: Report
    def __init__(self, id: _Optional[int] = ..., report: _Optional[_Union[Report, _Mapping]] = ...) -> None: ...

class Question(_message.Message):
    __slots__ = ("figures", "oldest", "in_doubt", "about", "locks", "busiest_locks", "deadlocks", "streams", "slow", "polls", "servers", "delays")
    FIGURES_FIELD_NUMBER: _ClassVar[int]
    OLDEST_FIELD_NUMBER: _ClassVar[int]
    IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    ABOUT_FIELD_NUMBER: _ClassVar[int]
    LOCKS_FIELD_NUMBER: _ClassVar[int]
    BUSIEST_LOCKS_FIELD_NUMBER: _ClassVar[int]
    DEADLOCKS_FIELD_NUMBER: _ClassVar[int]
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    SLOW_FIELD_NUMBER: _ClassVar[int]
    POLLS_FIELD_NUMBER: _ClassVar[int]
    SERVERS_FIELD_NUMBER: _ClassVar[int]
    DELAYS_FIELD_NUMBER: _ClassVar[int]
    figures: bool
    oldest: int
    in_doubt: bool
    about: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    locks: bool
    busiest_locks: bool
    deadlocks: bool
    streams: bool
    slow: bool
    polls: bool
    servers: bool
    delays: bool
    def __init__(self, figures: _Optional[bool] = ..., oldest: _Optional[int] = ..., in_doubt: _Optional[bool] = ..., about: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ..., locks: _Optional[bool] = ..., busiest_locks: _Optional[bool] = ..., deadlocks: _Optional[bool] = ..., streams: _Optional[bool] = ..., slow: _Optional[bool] = ..., polls: _Optional[bool] = ..., servers: _Optional[bool] = ..., delays: _Optional[bool] = ...) -> None: ...

class Report(_message.Message):
    __slots__ = ("summary", "replicas", "figures", "branches", "locks", "deadlocks", "streams", "truncated", "slow", "heirs", "servers", "long_calls", "long_waits")
    SUMMARY_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    FIGURES_FIELD_NUMBER: _ClassVar[int]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    LOCKS_FIELD_NUMBER: _ClassVar[int]
    DEADLOCKS_FIELD_NUMBER: _ClassVar[int]
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    SLOW_FIELD_NUMBER: _ClassVar[int]
    HEIRS_FIELD_NUMBER: _ClassVar[int]
    SERVERS_FIELD_NUMBER: _ClassVar[int]
    LONG_CALLS_FIELD_NUMBER: _ClassVar[int]
    LONG_WAITS_FIELD_NUMBER: _ClassVar[int]
    summary: Summary
    replicas: _containers.RepeatedCompositeFieldContainer[Replica]
    figures: Figures
    branches: _containers.RepeatedCompositeFieldContainer[Branch]
    locks: _containers.RepeatedCompositeFieldContainer[Lock]
    deadlocks: _containers.RepeatedCompositeFieldContainer[Deadlock]
    streams: _containers.RepeatedCompositeFieldContainer[Stream]
    truncated: bool
    slow: _containers.RepeatedCompositeFieldContainer[Slow]
    heirs: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    servers: _containers.RepeatedCompositeFieldContainer[Server]
    long_calls: _containers.RepeatedCompositeFieldContainer[Delay]
    long_waits: _containers.RepeatedCompositeFieldContainer[Delay]
    def __init__(self, summary: _Optional[_Union[Summary, _Mapping]] = ..., replicas: _Optional[_Iterable[_Union[Replica, _Mapping]]] = ..., figures: _Optional[_Union[Figures, _Mapping]] = ..., branches: _Optional[_Iterable[_Union[Branch, _Mapping]]] = ..., locks: _Optional[_Iterable[_Union[Lock, _Mapping]]] = ..., deadlocks: _Optional[_Iterable[_Union[Deadlock, _Mapping]]] = ..., streams: _Optional[_Iterable[_Union[Stream, _Mapping]]] = ..., truncated: _Optional[bool] = ..., slow: _Optional[_Iterable[_Union[Slow, _Mapping]]] = ..., heirs: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ..., servers: _Optional[_Iterable[_Union[Server, _Mapping]]] = ..., long_calls: _Optional[_Iterable[_Union[Delay, _Mapping]]] = ..., long_waits: _Optional[_Iterable[_Union[Delay, _Mapping]]] = ...) -> None: ...

class Server(_message.Message):
    __slots__ = ("name", "presence", "service", "bytes", "process", "successors", "lists_callers", "closure", "obstacle")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PRESENCE_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    PROCESS_FIELD_NUMBER: _ClassVar[int]
    SUCCESSORS_FIELD_NUMBER: _ClassVar[int]
    LISTS_CALLERS_FIELD_NUMBER: _ClassVar[int]
    CLOSURE_FIELD_NUMBER: _ClassVar[int]
    OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    name: str
    presence: Presence
    service: str
    bytes: int
    process: Process
    successors: int
    lists_callers: bool
    closure: str
    obstacle: str
    def __init__(self, name: _Optional[str] = ..., presence: _Optional[_Union[Presence, str]] = ..., service: _Optional[str] = ..., bytes: _Optional[int] = ..., process: _Optional[_Union[Process, _Mapping]] = ..., successors: _Optional[int] = ..., lists_callers: _Optional[bool] = ..., closure: _Optional[str] = ..., obstacle: _Optional[str] = ...) -> None: ...

class Delay(_message.Message):
    __slots__ = ("txn", "server", "took_ms", "key", "holder")
    TXN_FIELD_NUMBER: _ClassVar[int]
    SERVER_FIELD_NUMBER: _ClassVar[int]
    TOOK_MS_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    server: str
    took_ms: int
    key: str
    holder: _txn_pb2.TxnId
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., server: _Optional[str] = ..., took_ms: _Optional[int] = ..., key: _Optional[str] = ..., holder: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class Slow(_message.Message):
    __slots__ = ("txn", "ago_ms", "total_ms", "before_ms", "owner_ms", "calls_ms", "votes_ms", "end_ms", "called_hosts", "abort", "owner", "label")
    TXN_FIELD_NUMBER: _ClassVar[int]
    AGO_MS_FIELD_NUMBER: _ClassVar[int]
    TOTAL_MS_FIELD_NUMBER: _ClassVar[int]
    BEFORE_MS_FIELD_NUMBER: _ClassVar[int]
    OWNER_MS_FIELD_NUMBER: _ClassVar[int]
    CALLS_MS_FIELD_NUMBER: _ClassVar[int]
    VOTES_MS_FIELD_NUMBER: _ClassVar[int]
    END_MS_FIELD_NUMBER: _ClassVar[int]
    CALLED_HOSTS_FIELD_NUMBER: _ClassVar[int]
    ABORT_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    ago_ms: int
    total_ms: int
    before_ms: int
    owner_ms: int
    calls_ms: int
    votes_ms: int
    end_ms: int
    called_hosts: _containers.RepeatedScalarFieldContainer[int]
    abort: str
    owner: Process
    label: str
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., ago_ms: _Optional[int] = ..., total_ms: _Optional[int] = ..., before_ms: _Optional[int] = ..., owner_ms: _Optional[int] = ..., calls_ms: _Optional[int] = ..., votes_ms: _Optional[int] = ..., end_ms: _Optional[int] = ..., called_hosts: _Optional[_Iterable[int]] = ..., abort: _Optional[str] = ..., owner: _Optional[_Union[Process, _Mapping]] = ..., label: _Optional[str] = ...) -> None: ...

class Process(_message.Message):
    __slots__ = ("pid", "uid")
    PID_FIELD_NUMBER: _ClassVar[int]
    UID_FIELD_NUMBER: _ClassVar[int]
    pid: int
    uid: int
    def __init__(self, pid: _Optional[int] = ..., uid: _Optional[int] = ...) -> None: ...

class Summary(_message.Message):
    __slots__ = ("open", "standing", "draining", "caught_up", "disk_full", "strained", "uptime_ms", "servers", "transactions", "in_doubt", "longest_doubt_ms", "waits", "longest_wait_ms", "log_bytes", "live_bytes", "awaited_groups", "closed_servers", "kept_bytes", "disk_wait_ms", "copies_aside", "knows_unsettled_host", "release", "protocol", "active_protocol", "vm_generation", "machines_are_never_rolled_back", "takes_no_calls", "is_unconfirmed")
    OPEN_FIELD_NUMBER: _ClassVar[int]
    STANDING_FIELD_NUMBER: _ClassVar[int]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    CAUGHT_UP_FIELD_NUMBER: _ClassVar[int]
    DISK_FULL_FIELD_NUMBER: _ClassVar[int]
    STRAINED_FIELD_NUMBER: _ClassVar[int]
    UPTIME_MS_FIELD_NUMBER: _ClassVar[int]
    SERVERS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    LONGEST_DOUBT_MS_FIELD_NUMBER: _ClassVar[int]
    WAITS_FIELD_NUMBER: _ClassVar[int]
    LONGEST_WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    LOG_BYTES_FIELD_NUMBER: _ClassVar[int]
    LIVE_BYTES_FIELD_NUMBER: _ClassVar[int]
    AWAITED_GROUPS_FIELD_NUMBER: _ClassVar[int]
    CLOSED_SERVERS_FIELD_NUMBER: _ClassVar[int]
    KEPT_BYTES_FIELD_NUMBER: _ClassVar[int]
    DISK_WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    COPIES_ASIDE_FIELD_NUMBER: _ClassVar[int]
    KNOWS_UNSETTLED_HOST_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_PROTOCOL_FIELD_NUMBER: _ClassVar[int]
    VM_GENERATION_FIELD_NUMBER: _ClassVar[int]
    MACHINES_ARE_NEVER_ROLLED_BACK_FIELD_NUMBER: _ClassVar[int]
    TAKES_NO_CALLS_FIELD_NUMBER: _ClassVar[int]
    IS_UNCONFIRMED_FIELD_NUMBER: _ClassVar[int]
    open: bool
    standing: str
    draining: bool
    caught_up: bool
    disk_full: bool
    strained: bool
    uptime_ms: int
    servers: _containers.RepeatedScalarFieldContainer[str]
    transactions: int
    in_doubt: int
    longest_doubt_ms: int
    waits: int
    longest_wait_ms: int
    log_bytes: int
    live_bytes: int
    awaited_groups: _containers.RepeatedScalarFieldContainer[int]
    closed_servers: _containers.RepeatedCompositeFieldContainer[ClosedServer]
    kept_bytes: int
    disk_wait_ms: int
    copies_aside: _containers.RepeatedCompositeFieldContainer[CopyAside]
    knows_unsettled_host: bool
    release: str
    protocol: int
    active_protocol: int
    vm_generation: int
    machines_are_never_rolled_back: bool
    takes_no_calls: bool
    is_unconfirmed: bool
    def __init__(self, open: _Optional[bool] = ..., standing: _Optional[str] = ..., draining: _Optional[bool] = ..., caught_up: _Optional[bool] = ..., disk_full: _Optional[bool] = ..., strained: _Optional[bool] = ..., uptime_ms: _Optional[int] = ..., servers: _Optional[_Iterable[str]] = ..., transactions: _Optional[int] = ..., in_doubt: _Optional[int] = ..., longest_doubt_ms: _Optional[int] = ..., waits: _Optional[int] = ..., longest_wait_ms: _Optional[int] = ..., log_bytes: _Optional[int] = ..., live_bytes: _Optional[int] = ..., awaited_groups: _Optional[_Iterable[int]] = ..., closed_servers: _Optional[_Iterable[_Union[ClosedServer, _Mapping]]] = ..., kept_bytes: _Optional[int] = ..., disk_wait_ms: _Optional[int] = ..., copies_aside: _Optional[_Iterable[_Union[CopyAside, _Mapping]]] = ..., knows_unsettled_host: _Optional[bool] = ..., release: _Optional[str] = ..., protocol: _Optional[int] = ..., active_protocol: _Optional[int] = ..., vm_generation: _Optional[int] = ..., machines_are_never_rolled_back: _Optional[bool] = ..., takes_no_calls: _Optional[bool] = ..., is_unconfirmed: _Optional[bool] = ...) -> None: ...

class CopyAside(_message.Message):
    __slots__ = ("group", "name", "last", "bytes", "excess")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    EXCESS_FIELD_NUMBER: _ClassVar[int]
    group: int
    name: int
    last: int
    bytes: int
    excess: str
    def __init__(self, group: _Optional[int] = ..., name: _Optional[int] = ..., last: _Optional[int] = ..., bytes: _Optional[int] = ..., excess: _Optional[str] = ...) -> None: ...

class ClosedServer(_message.Message):
    __slots__ = ("server", "txn")
    SERVER_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    server: str
    txn: _txn_pb2.TxnId
    def __init__(self, server: _Optional[str] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class Replica(_message.Message):
    __slots__ = ("group", "members", "epoch", "term", "last", "caught_up", "backfilling", "rebuilding", "leads", "followers", "stall", "awaited", "awaits_operator", "quorum")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    CAUGHT_UP_FIELD_NUMBER: _ClassVar[int]
    BACKFILLING_FIELD_NUMBER: _ClassVar[int]
    REBUILDING_FIELD_NUMBER: _ClassVar[int]
    LEADS_FIELD_NUMBER: _ClassVar[int]
    FOLLOWERS_FIELD_NUMBER: _ClassVar[int]
    STALL_FIELD_NUMBER: _ClassVar[int]
    AWAITED_FIELD_NUMBER: _ClassVar[int]
    AWAITS_OPERATOR_FIELD_NUMBER: _ClassVar[int]
    QUORUM_FIELD_NUMBER: _ClassVar[int]
    group: int
    members: _containers.RepeatedScalarFieldContainer[int]
    epoch: int
    term: int
    last: int
    caught_up: bool
    backfilling: bool
    rebuilding: bool
    leads: bool
    followers: _containers.RepeatedCompositeFieldContainer[Follower]
    stall: str
    awaited: _containers.RepeatedScalarFieldContainer[int]
    awaits_operator: bool
    quorum: int
    def __init__(self, group: _Optional[int] = ..., members: _Optional[_Iterable[int]] = ..., epoch: _Optional[int] = ..., term: _Optional[int] = ..., last: _Optional[int] = ..., caught_up: _Optional[bool] = ..., backfilling: _Optional[bool] = ..., rebuilding: _Optional[bool] = ..., leads: _Optional[bool] = ..., followers: _Optional[_Iterable[_Union[Follower, _Mapping]]] = ..., stall: _Optional[str] = ..., awaited: _Optional[_Iterable[int]] = ..., awaits_operator: _Optional[bool] = ..., quorum: _Optional[int] = ...) -> None: ...

class Follower(_message.Message):
    __slots__ = ("host", "lag", "silent")
    HOST_FIELD_NUMBER: _ClassVar[int]
    LAG_FIELD_NUMBER: _ClassVar[int]
    SILENT_FIELD_NUMBER: _ClassVar[int]
    host: int
    lag: int
    silent: bool
    def __init__(self, host: _Optional[int] = ..., lag: _Optional[int] = ..., silent: _Optional[bool] = ...) -> None: ...

class Figures(_message.Message):
    __slots__ = ("counters", "commits", "fsyncs", "services")
    class CountersEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    class ServicesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: ServiceFigures
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[ServiceFigures, _Mapping]] = ...) -> None: ...
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    COMMITS_FIELD_NUMBER: _ClassVar[int]
    FSYNCS_FIELD_NUMBER: _ClassVar[int]
    SERVICES_FIELD_NUMBER: _ClassVar[int]
    counters: _containers.ScalarMap[str, int]
    commits: Histogram
    fsyncs: Histogram
    services: _containers.MessageMap[str, ServiceFigures]
    def __init__(self, counters: _Optional[_Mapping[str, int]] = ..., commits: _Optional[_Union[Histogram, _Mapping]] = ..., fsyncs: _Optional[_Union[Histogram, _Mapping]] = ..., services: _Optional[_Mapping[str, ServiceFigures]] = ...) -> None: ...

class ServiceFigures(_message.Message):
    __slots__ = ("calls", "aborts")
    class AbortsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    CALLS_FIELD_NUMBER: _ClassVar[int]
    ABORTS_FIELD_NUMBER: _ClassVar[int]
    calls: Histogram
    aborts: _containers.ScalarMap[int, int]
    def __init__(self, calls: _Optional[_Union[Histogram, _Mapping]] = ..., aborts: _Optional[_Mapping[int, int]] = ...) -> None: ...

class Histogram(_message.Message):
    __slots__ = ("buckets", "sum_us")
    BUCKETS_FIELD_NUMBER: _ClassVar[int]
    SUM_US_FIELD_NUMBER: _ClassVar[int]
    buckets: _containers.RepeatedScalarFieldContainer[int]
    sum_us: int
    def __init__(self, buckets: _Optional[_Iterable[int]] = ..., sum_us: _Optional[int] = ...) -> None: ...

class Branch(_message.Message):
    __slots__ = ("txn", "superior", "recovered", "phase", "age_ms", "still_ms", "timeout_ms", "vote", "members", "subordinates", "called_servers", "called_hosts", "proving", "unanswered", "birth_group", "tokens", "owner", "label")
    TXN_FIELD_NUMBER: _ClassVar[int]
    SUPERIOR_FIELD_NUMBER: _ClassVar[int]
    RECOVERED_FIELD_NUMBER: _ClassVar[int]
    PHASE_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    STILL_MS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    VOTE_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    SUBORDINATES_FIELD_NUMBER: _ClassVar[int]
    CALLED_SERVERS_FIELD_NUMBER: _ClassVar[int]
    CALLED_HOSTS_FIELD_NUMBER: _ClassVar[int]
    PROVING_FIELD_NUMBER: _ClassVar[int]
    UNANSWERED_FIELD_NUMBER: _ClassVar[int]
    BIRTH_GROUP_FIELD_NUMBER: _ClassVar[int]
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    superior: int
    recovered: bool
    phase: Phase
    age_ms: int
    still_ms: int
    timeout_ms: int
    vote: _txn_pb2.Vote
    members: _containers.RepeatedCompositeFieldContainer[Member]
    subordinates: _containers.RepeatedCompositeFieldContainer[Subordinate]
    called_servers: _containers.RepeatedScalarFieldContainer[str]
    called_hosts: _containers.RepeatedScalarFieldContainer[int]
    proving: bool
    unanswered: bool
    birth_group: _containers.RepeatedScalarFieldContainer[int]
    tokens: int
    owner: Process
    label: str
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., superior: _Optional[int] = ..., recovered: _Optional[bool] = ..., phase: _Optional[_Union[Phase, str]] = ..., age_ms: _Optional[int] = ..., still_ms: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., vote: _Optional[_Union[_txn_pb2.Vote, str]] = ..., members: _Optional[_Iterable[_Union[Member, _Mapping]]] = ..., subordinates: _Optional[_Iterable[_Union[Subordinate, _Mapping]]] = ..., called_servers: _Optional[_Iterable[str]] = ..., called_hosts: _Optional[_Iterable[int]] = ..., proving: _Optional[bool] = ..., unanswered: _Optional[bool] = ..., birth_group: _Optional[_Iterable[int]] = ..., tokens: _Optional[int] = ..., owner: _Optional[_Union[Process, _Mapping]] = ..., label: _Optional[str] = ...) -> None: ...

class Member(_message.Message):
    __slots__ = ("server", "polling", "wrote")
    SERVER_FIELD_NUMBER: _ClassVar[int]
    POLLING_FIELD_NUMBER: _ClassVar[int]
    WROTE_FIELD_NUMBER: _ClassVar[int]
    server: str
    polling: Polling
    wrote: bool
    def __init__(self, server: _Optional[str] = ..., polling: _Optional[_Union[Polling, str]] = ..., wrote: _Optional[bool] = ...) -> None: ...

class Subordinate(_message.Message):
    __slots__ = ("host", "polling")
    HOST_FIELD_NUMBER: _ClassVar[int]
    POLLING_FIELD_NUMBER: _ClassVar[int]
    host: int
    polling: Polling
    def __init__(self, host: _Optional[int] = ..., polling: _Optional[_Union[Polling, str]] = ...) -> None: ...

class Lock(_message.Message):
    __slots__ = ("server", "key", "pool", "waiters", "claims")
    SERVER_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    POOL_FIELD_NUMBER: _ClassVar[int]
    WAITERS_FIELD_NUMBER: _ClassVar[int]
    CLAIMS_FIELD_NUMBER: _ClassVar[int]
    server: str
    key: str
    pool: bool
    waiters: int
    claims: _containers.RepeatedCompositeFieldContainer[Claim]
    def __init__(self, server: _Optional[str] = ..., key: _Optional[str] = ..., pool: _Optional[bool] = ..., waiters: _Optional[int] = ..., claims: _Optional[_Iterable[_Union[Claim, _Mapping]]] = ...) -> None: ...

class Claim(_message.Message):
    __slots__ = ("txn", "exclusive", "holds", "for_ms", "adds")
    TXN_FIELD_NUMBER: _ClassVar[int]
    EXCLUSIVE_FIELD_NUMBER: _ClassVar[int]
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    FOR_MS_FIELD_NUMBER: _ClassVar[int]
    ADDS_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    exclusive: bool
    holds: bool
    for_ms: int
    adds: bool
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., exclusive: _Optional[bool] = ..., holds: _Optional[bool] = ..., for_ms: _Optional[int] = ..., adds: _Optional[bool] = ...) -> None: ...

class Deadlock(_message.Message):
    __slots__ = ("ago_ms", "cycle")
    AGO_MS_FIELD_NUMBER: _ClassVar[int]
    CYCLE_FIELD_NUMBER: _ClassVar[int]
    ago_ms: int
    cycle: _containers.RepeatedCompositeFieldContainer[_txn_pb2.Wait]
    def __init__(self, ago_ms: _Optional[int] = ..., cycle: _Optional[_Iterable[_Union[_txn_pb2.Wait, _Mapping]]] = ...) -> None: ...

class Stream(_message.Message):
    __slots__ = ("server", "tail", "next", "bytes", "kept_bytes", "oldest_open")
    SERVER_FIELD_NUMBER: _ClassVar[int]
    TAIL_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    KEPT_BYTES_FIELD_NUMBER: _ClassVar[int]
    OLDEST_OPEN_FIELD_NUMBER: _ClassVar[int]
    server: str
    tail: int
    next: int
    bytes: int
    kept_bytes: int
    oldest_open: _txn_pb2.TxnId
    def __init__(self, server: _Optional[str] = ..., tail: _Optional[int] = ..., next: _Optional[int] = ..., bytes: _Optional[int] = ..., kept_bytes: _Optional[int] = ..., oldest_open: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...
