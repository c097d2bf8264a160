from amalgam._wire import deadlock_pb2 as _deadlock_pb2
from amalgam._wire import inspect_pb2 as _inspect_pb2
from amalgam._wire import store_pb2 as _store_pb2
from amalgam._wire import txn_pb2 as _txn_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Caution(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    CAUTION_CALM: _ClassVar[Caution]
    CAUTION_WARY: _ClassVar[Caution]
    CAUTION_JAMMED: _ClassVar[Caution]
CAUTION_CALM: Caution
CAUTION_WARY: Caution
CAUTION_JAMMED: Caution

class RequestFrame(_message.Message):
    __slots__ = ("hello", "begin", "call", "commit", "cancel", "ask_outcome", "confirm", "ask_first_host", "checkpoint", "hand_over", "take_over", "issue", "recall", "redeem", "attach", "ready", "reply", "ballot", "quit", "attendance", "locks_kept", "ask_rights", "write", "force", "scan", "move_tail", "follow", "cut_marked", "previewed", "deadlock", "ask_status", "inspect", "reload", "seize", "terminate")
    HELLO_FIELD_NUMBER: _ClassVar[int]
    BEGIN_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    ASK_OUTCOME_FIELD_NUMBER: _ClassVar[int]
    CONFIRM_FIELD_NUMBER: _ClassVar[int]
    ASK_FIRST_HOST_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    HAND_OVER_FIELD_NUMBER: _ClassVar[int]
    TAKE_OVER_FIELD_NUMBER: _ClassVar[int]
    ISSUE_FIELD_NUMBER: _ClassVar[int]
    RECALL_FIELD_NUMBER: _ClassVar[int]
    REDEEM_FIELD_NUMBER: _ClassVar[int]
    ATTACH_FIELD_NUMBER: _ClassVar[int]
    READY_FIELD_NUMBER: _ClassVar[int]
    REPLY_FIELD_NUMBER: _ClassVar[int]
    BALLOT_FIELD_NUMBER: _ClassVar[int]
    QUIT_FIELD_NUMBER: _ClassVar[int]
    ATTENDANCE_FIELD_NUMBER: _ClassVar[int]
    LOCKS_KEPT_FIELD_NUMBER: _ClassVar[int]
    ASK_RIGHTS_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    MOVE_TAIL_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_FIELD_NUMBER: _ClassVar[int]
    CUT_MARKED_FIELD_NUMBER: _ClassVar[int]
    PREVIEWED_FIELD_NUMBER: _ClassVar[int]
    DEADLOCK_FIELD_NUMBER: _ClassVar[int]
    ASK_STATUS_FIELD_NUMBER: _ClassVar[int]
    INSPECT_FIELD_NUMBER: _ClassVar[int]
    RELOAD_FIELD_NUMBER: _ClassVar[int]
    SEIZE_FIELD_NUMBER: _ClassVar[int]
    TERMINATE_FIELD_NUMBER: _ClassVar[int]
    hello: Hello
    begin: Begin
    call: Call
    commit: Commit
    cancel: Cancel
    ask_outcome: AskOutcome
    confirm: Confirm
    ask_first_host: AskFirstHost
    checkpoint: Checkpoint
    hand_over: HandOver
    take_over: TakeOver
    issue: Issue
    recall: Recall
    redeem: Redeem
    attach: Attach
    ready: Ready
    reply: Reply
    ballot: Ballot
    quit: Quit
    attendance: Attendance
    locks_kept: LocksKept
    ask_rights: AskRights
    write: Write
    force: Force
    scan: Scan
    move_tail: MoveTail
    follow: Follow
    cut_marked: CutMarked
    previewed: Previewed
    deadlock: _deadlock_pb2.ToDetector
    ask_status: AskStatus
    inspect: _inspect_pb2.Inspect
    reload: Reload
    seize: Seize
    terminate: Terminate
    def __init__(self, hello: _Optional[_Union[Hello, _Mapping]] = ..., begin: _Optional[_Union[Begin, _Mapping]] = ..., call: _Optional[_Union[Call, _Mapping]] = ..., commit: _Optional[_Union[Commit, _Mapping]] = ..., cancel: _Optional[_Union[Cancel, _Mapping]] = ..., ask_outcome: _Optional[_Union[AskOutcome, _Mapping]] = ..., confirm: _Optional[_Union[Confirm, _Mapping]] = ..., ask_first_host: _Optional[_Union[AskFirstHost, _Mapping]] = ..., checkpoint: _Optional[_Union[Checkpoint, _Mapping]] = ..., hand_over: _Optional[_Union[HandOver, _Mapping]] = ..., take_over: _Optional[_Union[TakeOver, _Mapping]] = ..., issue: _Optional[_Union[Issue, _Mapping]] = ..., recall: _Optional[_Union[Recall, _Mapping]] = ..., redeem: _Optional[_Union[Redeem, _Mapping]] = ..., attach: _Optional[_Union[Attach, _Mapping]] = ..., ready: _Optional[_Union[Ready, _Mapping]] = ..., reply: _Optional[_Union[Reply, _Mapping]] = ..., ballot: _Optional[_Union[Ballot, _Mapping]] = ..., quit: _Optional[_Union[Quit, _Mapping]] = ..., attendance: _Optional[_Union[Attendance, _Mapping]] = ..., locks_kept: _Optional[_Union[LocksKept, _Mapping]] = ..., ask_rights: _Optional[_Union[AskRights, _Mapping]] = ..., write: _Optional[_Union[Write, _Mapping]] = ..., force: _Optional[_Union[Force, _Mapping]] = ..., scan: _Optional[_Union[Scan, _Mapping]] = ..., move_tail: _Optional[_Union[MoveTail, _Mapping]] = ..., follow: _Optional[_Union[Follow, _Mapping]] = ..., cut_marked: _Optional[_Union[CutMarked, _Mapping]] = ..., previewed: _Optional[_Union[Previewed, _Mapping]] = ..., deadlock: _Optional[_Union[_deadlock_pb2.ToDetector, _Mapping]] = ..., ask_status: _Optional[_Union[AskStatus, _Mapping]] = ..., inspect: _Optional[_Union[_inspect_pb2.Inspect, _Mapping]] = ..., reload: _Optional[_Union[Reload, _Mapping]] = ..., seize: _Optional[_Union[Seize, _Mapping]] = ..., terminate: _Optional[_Union[Terminate, _Mapping]] = ...) -> None: ...

class NoticeFrame(_message.Message):
    __slots__ = ("welcome", "refused", "begun", "returned", "finished", "known", "first_host", "issued", "plan_report", "attached", "invoke", "prepare", "end", "bequeath", "interrupt", "keep_locks", "caller_rights", "forced", "scanned", "checkpoint_wanted", "followed", "mark_cut", "preview", "bookmark", "deadlock", "status", "inspected", "reloaded", "recalled")
    WELCOME_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    BEGUN_FIELD_NUMBER: _ClassVar[int]
    RETURNED_FIELD_NUMBER: _ClassVar[int]
    FINISHED_FIELD_NUMBER: _ClassVar[int]
    KNOWN_FIELD_NUMBER: _ClassVar[int]
    FIRST_HOST_FIELD_NUMBER: _ClassVar[int]
    ISSUED_FIELD_NUMBER: _ClassVar[int]
    PLAN_REPORT_FIELD_NUMBER: _ClassVar[int]
    ATTACHED_FIELD_NUMBER: _ClassVar[int]
    INVOKE_FIELD_NUMBER: _ClassVar[int]
    PREPARE_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    BEQUEATH_FIELD_NUMBER: _ClassVar[int]
    INTERRUPT_FIELD_NUMBER: _ClassVar[int]
    KEEP_LOCKS_FIELD_NUMBER: _ClassVar[int]
    CALLER_RIGHTS_FIELD_NUMBER: _ClassVar[int]
    FORCED_FIELD_NUMBER: _ClassVar[int]
    SCANNED_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_WANTED_FIELD_NUMBER: _ClassVar[int]
    FOLLOWED_FIELD_NUMBER: _ClassVar[int]
    MARK_CUT_FIELD_NUMBER: _ClassVar[int]
    PREVIEW_FIELD_NUMBER: _ClassVar[int]
    BOOKMARK_FIELD_NUMBER: _ClassVar[int]
    DEADLOCK_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    INSPECTED_FIELD_NUMBER: _ClassVar[int]
    RELOADED_FIELD_NUMBER: _ClassVar[int]
    RECALLED_FIELD_NUMBER: _ClassVar[int]
    welcome: Welcome
    refused: Refused
    begun: Begun
    returned: Returned
    finished: Finished
    known: Known
    first_host: FirstHost
    issued: Issued
    plan_report: PlanReport
    attached: Attached
    invoke: Invoke
    prepare: Prepare
    end: End
    bequeath: Bequeath
    interrupt: Interrupt
    keep_locks: KeepLocks
    caller_rights: CallerRights
    forced: Forced
    scanned: Scanned
    checkpoint_wanted: CheckpointWanted
    followed: Followed
    mark_cut: MarkCut
    preview: Preview
    bookmark: Bookmark
    deadlock: _deadlock_pb2.FromDetector
    status: Status
    inspected: _inspect_pb2.Inspected
    reloaded: Reloaded
    recalled: Recalled
    def __init__(self, welcome: _Optional[_Union[Welcome, _Mapping]] = ..., refused: _Optional[_Union[Refused, _Mapping]] = ..., begun: _Optional[_Union[Begun, _Mapping]] = ..., returned: _Optional[_Union[Returned, _Mapping]] = ..., finished: _Optional[_Union[Finished, _Mapping]] = ..., known: _Optional[_Union[Known, _Mapping]] = ..., first_host: _Optional[_Union[FirstHost, _Mapping]] = ..., issued: _Optional[_Union[Issued, _Mapping]] = ..., plan_report: _Optional[_Union[PlanReport, _Mapping]] = ..., attached: _Optional[_Union[Attached, _Mapping]] = ..., invoke: _Optional[_Union[Invoke, _Mapping]] = ..., prepare: _Optional[_Union[Prepare, _Mapping]] = ..., end: _Optional[_Union[End, _Mapping]] = ..., bequeath: _Optional[_Union[Bequeath, _Mapping]] = ..., interrupt: _Optional[_Union[Interrupt, _Mapping]] = ..., keep_locks: _Optional[_Union[KeepLocks, _Mapping]] = ..., caller_rights: _Optional[_Union[CallerRights, _Mapping]] = ..., forced: _Optional[_Union[Forced, _Mapping]] = ..., scanned: _Optional[_Union[Scanned, _Mapping]] = ..., checkpoint_wanted: _Optional[_Union[CheckpointWanted, _Mapping]] = ..., followed: _Optional[_Union[Followed, _Mapping]] = ..., mark_cut: _Optional[_Union[MarkCut, _Mapping]] = ..., preview: _Optional[_Union[Preview, _Mapping]] = ..., bookmark: _Optional[_Union[Bookmark, _Mapping]] = ..., deadlock: _Optional[_Union[_deadlock_pb2.FromDetector, _Mapping]] = ..., status: _Optional[_Union[Status, _Mapping]] = ..., inspected: _Optional[_Union[_inspect_pb2.Inspected, _Mapping]] = ..., reloaded: _Optional[_Union[Reloaded, _Mapping]] = ..., recalled: _Optional[_Union[Recalled, _Mapping]] = ...) -> None: ...

class Hello(_message.Message):
    __slots__ = ("version", "hides_ids", "waits_for_name")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    HIDES_IDS_FIELD_NUMBER: _ClassVar[int]
    WAITS_FOR_NAME_FIELD_NUMBER: _ClassVar[int]
    version: int
    hides_ids: bool
    waits_for_name: bool
    def __init__(self, version: _Optional[int] = ..., hides_ids: _Optional[bool] = ..., waits_for_name: _Optional[bool] = ...) -> None: ...

class Welcome(_message.Message):
    __slots__ = ("host", "hosts", "cluster", "restored_in", "rescued_in", "takes_attendance", "tells_rights")
    HOST_FIELD_NUMBER: _ClassVar[int]
    HOSTS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    RESTORED_IN_FIELD_NUMBER: _ClassVar[int]
    RESCUED_IN_FIELD_NUMBER: _ClassVar[int]
    TAKES_ATTENDANCE_FIELD_NUMBER: _ClassVar[int]
    TELLS_RIGHTS_FIELD_NUMBER: _ClassVar[int]
    host: int
    hosts: int
    cluster: int
    restored_in: int
    rescued_in: int
    takes_attendance: bool
    tells_rights: bool
    def __init__(self, host: _Optional[int] = ..., hosts: _Optional[int] = ..., cluster: _Optional[int] = ..., restored_in: _Optional[int] = ..., rescued_in: _Optional[int] = ..., takes_attendance: _Optional[bool] = ..., tells_rights: _Optional[bool] = ...) -> None: ...

class Refused(_message.Message):
    __slots__ = ("tag", "why")
    TAG_FIELD_NUMBER: _ClassVar[int]
    WHY_FIELD_NUMBER: _ClassVar[int]
    tag: int
    why: str
    def __init__(self, tag: _Optional[int] = ..., why: _Optional[str] = ...) -> None: ...

class Begin(_message.Message):
    __slots__ = ("tag", "timeout_ms", "age", "can_yield", "has_raced", "is_snapshot", "label", "traceparent", "plan", "birth_host")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    AGE_FIELD_NUMBER: _ClassVar[int]
    CAN_YIELD_FIELD_NUMBER: _ClassVar[int]
    HAS_RACED_FIELD_NUMBER: _ClassVar[int]
    IS_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    PLAN_FIELD_NUMBER: _ClassVar[int]
    BIRTH_HOST_FIELD_NUMBER: _ClassVar[int]
    tag: int
    timeout_ms: int
    age: int
    can_yield: bool
    has_raced: bool
    is_snapshot: bool
    label: str
    traceparent: str
    plan: Plan
    birth_host: int
    def __init__(self, tag: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., age: _Optional[int] = ..., can_yield: _Optional[bool] = ..., has_raced: _Optional[bool] = ..., is_snapshot: _Optional[bool] = ..., label: _Optional[str] = ..., traceparent: _Optional[str] = ..., plan: _Optional[_Union[Plan, _Mapping]] = ..., birth_host: _Optional[int] = ...) -> None: ...

class Begun(_message.Message):
    __slots__ = ("tag", "txn", "age", "timeout_ms", "receipt", "is_plan_proved")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    AGE_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    IS_PLAN_PROVED_FIELD_NUMBER: _ClassVar[int]
    tag: int
    txn: _txn_pb2.TxnId
    age: int
    timeout_ms: int
    receipt: int
    is_plan_proved: bool
    def __init__(self, tag: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., age: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., receipt: _Optional[int] = ..., is_plan_proved: _Optional[bool] = ...) -> None: ...

class Plan(_message.Message):
    __slots__ = ("calls", "key")
    CALLS_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[PlannedCall]
    key: PlanKey
    def __init__(self, calls: _Optional[_Iterable[_Union[PlannedCall, _Mapping]]] = ..., key: _Optional[_Union[PlanKey, _Mapping]] = ...) -> None: ...

class PlannedCall(_message.Message):
    __slots__ = ("host", "service", "payload")
    HOST_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    host: int
    service: str
    payload: bytes
    def __init__(self, host: _Optional[int] = ..., service: _Optional[str] = ..., payload: _Optional[bytes] = ...) -> None: ...

class PlanKey(_message.Message):
    __slots__ = ("host", "store", "key", "fingerprint", "keep_ms", "user", "must_be_saved")
    HOST_FIELD_NUMBER: _ClassVar[int]
    STORE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    KEEP_MS_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    MUST_BE_SAVED_FIELD_NUMBER: _ClassVar[int]
    host: int
    store: str
    key: bytes
    fingerprint: bytes
    keep_ms: int
    user: _store_pb2.User
    must_be_saved: bool
    def __init__(self, host: _Optional[int] = ..., store: _Optional[str] = ..., key: _Optional[bytes] = ..., fingerprint: _Optional[bytes] = ..., keep_ms: _Optional[int] = ..., user: _Optional[_Union[_store_pb2.User, _Mapping]] = ..., must_be_saved: _Optional[bool] = ...) -> None: ...

class PlanReport(_message.Message):
    __slots__ = ("txn", "replies", "is_key_rejected", "has_expired")
    TXN_FIELD_NUMBER: _ClassVar[int]
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    IS_KEY_REJECTED_FIELD_NUMBER: _ClassVar[int]
    HAS_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    replies: _containers.RepeatedScalarFieldContainer[bytes]
    is_key_rejected: bool
    has_expired: bool
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., replies: _Optional[_Iterable[bytes]] = ..., is_key_rejected: _Optional[bool] = ..., has_expired: _Optional[bool] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ("tag", "txn", "host", "service", "payload", "within", "tasks")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    WITHIN_FIELD_NUMBER: _ClassVar[int]
    TASKS_FIELD_NUMBER: _ClassVar[int]
    tag: int
    txn: _txn_pb2.TxnId
    host: int
    service: str
    payload: bytes
    within: int
    tasks: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, tag: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., host: _Optional[int] = ..., service: _Optional[str] = ..., payload: _Optional[bytes] = ..., within: _Optional[int] = ..., tasks: _Optional[_Iterable[int]] = ...) -> None: ...

class Returned(_message.Message):
    __slots__ = ("tag", "result", "receipt")
    TAG_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    tag: int
    result: _txn_pb2.CallResult
    receipt: int
    def __init__(self, tag: _Optional[int] = ..., result: _Optional[_Union[_txn_pb2.CallResult, _Mapping]] = ..., receipt: _Optional[int] = ...) -> None: ...

class AskFirstHost(_message.Message):
    __slots__ = ("tag", "host", "service")
    TAG_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    tag: int
    host: int
    service: str
    def __init__(self, tag: _Optional[int] = ..., host: _Optional[int] = ..., service: _Optional[str] = ...) -> None: ...

class FirstHost(_message.Message):
    __slots__ = ("tag", "host")
    TAG_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    tag: int
    host: int
    def __init__(self, tag: _Optional[int] = ..., host: _Optional[int] = ...) -> None: ...

class AskRights(_message.Message):
    __slots__ = ("tag", "user")
    TAG_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    tag: int
    user: _txn_pb2.Identity
    def __init__(self, tag: _Optional[int] = ..., user: _Optional[_Union[_txn_pb2.Identity, _Mapping]] = ...) -> None: ...

class CallerRights(_message.Message):
    __slots__ = ("tag", "may_read", "may_write")
    TAG_FIELD_NUMBER: _ClassVar[int]
    MAY_READ_FIELD_NUMBER: _ClassVar[int]
    MAY_WRITE_FIELD_NUMBER: _ClassVar[int]
    tag: int
    may_read: bool
    may_write: bool
    def __init__(self, tag: _Optional[int] = ..., may_read: _Optional[bool] = ..., may_write: _Optional[bool] = ...) -> None: ...

class Commit(_message.Message):
    __slots__ = ("tag", "txn")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    tag: int
    txn: _txn_pb2.TxnId
    def __init__(self, tag: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class Finished(_message.Message):
    __slots__ = ("tag", "outcome", "abort")
    TAG_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    ABORT_FIELD_NUMBER: _ClassVar[int]
    tag: int
    outcome: _txn_pb2.Outcome
    abort: _txn_pb2.Abort
    def __init__(self, tag: _Optional[int] = ..., outcome: _Optional[_Union[_txn_pb2.Outcome, str]] = ..., abort: _Optional[_Union[_txn_pb2.Abort, _Mapping]] = ...) -> None: ...

class Confirm(_message.Message):
    __slots__ = ("tag", "txn", "within")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    WITHIN_FIELD_NUMBER: _ClassVar[int]
    tag: int
    txn: _txn_pb2.TxnId
    within: int
    def __init__(self, tag: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., within: _Optional[int] = ...) -> None: ...

class Cancel(_message.Message):
    __slots__ = ("txn",)
    TXN_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class AskOutcome(_message.Message):
    __slots__ = ("tag", "txn")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    tag: int
    txn: _txn_pb2.TxnId
    def __init__(self, tag: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class Terminate(_message.Message):
    __slots__ = ("tag", "txn", "is_next_commit")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    IS_NEXT_COMMIT_FIELD_NUMBER: _ClassVar[int]
    tag: int
    txn: _txn_pb2.TxnId
    is_next_commit: bool
    def __init__(self, tag: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., is_next_commit: _Optional[bool] = ...) -> None: ...

class Known(_message.Message):
    __slots__ = ("tag", "outcome", "may_be_lost")
    TAG_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    MAY_BE_LOST_FIELD_NUMBER: _ClassVar[int]
    tag: int
    outcome: _txn_pb2.Outcome
    may_be_lost: bool
    def __init__(self, tag: _Optional[int] = ..., outcome: _Optional[_Union[_txn_pb2.Outcome, str]] = ..., may_be_lost: _Optional[bool] = ...) -> None: ...

class Checkpoint(_message.Message):
    __slots__ = ("tag", "txn", "timeout_ms")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    tag: int
    txn: _txn_pb2.TxnId
    timeout_ms: int
    def __init__(self, tag: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., timeout_ms: _Optional[int] = ...) -> None: ...

class HandOver(_message.Message):
    __slots__ = ("tag", "txn", "secret")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    SECRET_FIELD_NUMBER: _ClassVar[int]
    tag: int
    txn: _txn_pb2.TxnId
    secret: bytes
    def __init__(self, tag: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., secret: _Optional[bytes] = ...) -> None: ...

class TakeOver(_message.Message):
    __slots__ = ("tag", "token")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    tag: int
    token: str
    def __init__(self, tag: _Optional[int] = ..., token: _Optional[str] = ...) -> None: ...

class Issue(_message.Message):
    __slots__ = ("tag", "returned_tag", "txn", "secret", "within", "tasks")
    TAG_FIELD_NUMBER: _ClassVar[int]
    RETURNED_TAG_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    SECRET_FIELD_NUMBER: _ClassVar[int]
    WITHIN_FIELD_NUMBER: _ClassVar[int]
    TASKS_FIELD_NUMBER: _ClassVar[int]
    tag: int
    returned_tag: int
    txn: _txn_pb2.TxnId
    secret: bytes
    within: int
    tasks: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, tag: _Optional[int] = ..., returned_tag: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., secret: _Optional[bytes] = ..., within: _Optional[int] = ..., tasks: _Optional[_Iterable[int]] = ...) -> None: ...

class Issued(_message.Message):
    __slots__ = ("tag", "token")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    tag: int
    token: str
    def __init__(self, tag: _Optional[int] = ..., token: _Optional[str] = ...) -> None: ...

class Recall(_message.Message):
    __slots__ = ("txn", "secret", "has_receipt")
    TXN_FIELD_NUMBER: _ClassVar[int]
    SECRET_FIELD_NUMBER: _ClassVar[int]
    HAS_RECEIPT_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    secret: bytes
    has_receipt: bool
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., secret: _Optional[bytes] = ..., has_receipt: _Optional[bool] = ...) -> None: ...

class Redeem(_message.Message):
    __slots__ = ("tag", "token")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    tag: int
    token: str
    def __init__(self, tag: _Optional[int] = ..., token: _Optional[str] = ...) -> None: ...

class Recalled(_message.Message):
    __slots__ = ("token",)
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    token: str
    def __init__(self, token: _Optional[str] = ...) -> None: ...

class Attach(_message.Message):
    __slots__ = ("tag", "name", "style", "ends_can_wait", "can_bequeath", "coordinator_log", "prepares_when_asked", "can_interrupt", "gives_snapshots", "marks_cuts", "takes_previews", "takes_recalls", "takes_bookmarks", "bookmark", "heeds_read_only", "passes_locks", "only_stands_by")
    TAG_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    STYLE_FIELD_NUMBER: _ClassVar[int]
    ENDS_CAN_WAIT_FIELD_NUMBER: _ClassVar[int]
    CAN_BEQUEATH_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_LOG_FIELD_NUMBER: _ClassVar[int]
    PREPARES_WHEN_ASKED_FIELD_NUMBER: _ClassVar[int]
    CAN_INTERRUPT_FIELD_NUMBER: _ClassVar[int]
    GIVES_SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    MARKS_CUTS_FIELD_NUMBER: _ClassVar[int]
    TAKES_PREVIEWS_FIELD_NUMBER: _ClassVar[int]
    TAKES_RECALLS_FIELD_NUMBER: _ClassVar[int]
    TAKES_BOOKMARKS_FIELD_NUMBER: _ClassVar[int]
    BOOKMARK_FIELD_NUMBER: _ClassVar[int]
    HEEDS_READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    PASSES_LOCKS_FIELD_NUMBER: _ClassVar[int]
    ONLY_STANDS_BY_FIELD_NUMBER: _ClassVar[int]
    tag: int
    name: str
    style: _txn_pb2.Style
    ends_can_wait: bool
    can_bequeath: bool
    coordinator_log: bool
    prepares_when_asked: bool
    can_interrupt: bool
    gives_snapshots: bool
    marks_cuts: bool
    takes_previews: bool
    takes_recalls: bool
    takes_bookmarks: bool
    bookmark: bytes
    heeds_read_only: bool
    passes_locks: bool
    only_stands_by: bool
    def __init__(self, tag: _Optional[int] = ..., name: _Optional[str] = ..., style: _Optional[_Union[_txn_pb2.Style, str]] = ..., ends_can_wait: _Optional[bool] = ..., can_bequeath: _Optional[bool] = ..., coordinator_log: _Optional[bool] = ..., prepares_when_asked: _Optional[bool] = ..., can_interrupt: _Optional[bool] = ..., gives_snapshots: _Optional[bool] = ..., marks_cuts: _Optional[bool] = ..., takes_previews: _Optional[bool] = ..., takes_recalls: _Optional[bool] = ..., takes_bookmarks: _Optional[bool] = ..., bookmark: _Optional[bytes] = ..., heeds_read_only: _Optional[bool] = ..., passes_locks: _Optional[bool] = ..., only_stands_by: _Optional[bool] = ...) -> None: ...

class Bookmark(_message.Message):
    __slots__ = ("token", "undecided", "is_earlier_valid")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    UNDECIDED_FIELD_NUMBER: _ClassVar[int]
    IS_EARLIER_VALID_FIELD_NUMBER: _ClassVar[int]
    token: bytes
    undecided: _containers.RepeatedScalarFieldContainer[int]
    is_earlier_valid: bool
    def __init__(self, token: _Optional[bytes] = ..., undecided: _Optional[_Iterable[int]] = ..., is_earlier_valid: _Optional[bool] = ...) -> None: ...

class Preview(_message.Message):
    __slots__ = ("begins", "records", "has_more")
    BEGINS_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    begins: bool
    records: _containers.RepeatedCompositeFieldContainer[LogRecord]
    has_more: bool
    def __init__(self, begins: _Optional[bool] = ..., records: _Optional[_Iterable[_Union[LogRecord, _Mapping]]] = ..., has_more: _Optional[bool] = ...) -> None: ...

class Previewed(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Attached(_message.Message):
    __slots__ = ("tag", "tail", "next", "in_doubt")
    TAG_FIELD_NUMBER: _ClassVar[int]
    TAIL_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    tag: int
    tail: int
    next: int
    in_doubt: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    def __init__(self, tag: _Optional[int] = ..., tail: _Optional[int] = ..., next: _Optional[int] = ..., in_doubt: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ...) -> None: ...

class Ready(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Attendance(_message.Message):
    __slots__ = ("is_unattended",)
    IS_UNATTENDED_FIELD_NUMBER: _ClassVar[int]
    is_unattended: bool
    def __init__(self, is_unattended: _Optional[bool] = ...) -> None: ...

class Invoke(_message.Message):
    __slots__ = ("call", "txn", "age", "payload", "late", "caution", "timeout_ms", "tag", "marks", "is_last", "traceparent", "parent", "has_lineage", "callers", "tasks", "owner", "caller", "is_read_only", "passes_after")
    CALL_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    AGE_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    LATE_FIELD_NUMBER: _ClassVar[int]
    CAUTION_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    MARKS_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    PARENT_FIELD_NUMBER: _ClassVar[int]
    HAS_LINEAGE_FIELD_NUMBER: _ClassVar[int]
    CALLERS_FIELD_NUMBER: _ClassVar[int]
    TASKS_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    CALLER_FIELD_NUMBER: _ClassVar[int]
    IS_READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    PASSES_AFTER_FIELD_NUMBER: _ClassVar[int]
    call: int
    txn: _txn_pb2.TxnId
    age: int
    payload: bytes
    late: bool
    caution: Caution
    timeout_ms: int
    tag: int
    marks: int
    is_last: bool
    traceparent: str
    parent: int
    has_lineage: bool
    callers: _containers.RepeatedScalarFieldContainer[int]
    tasks: _containers.RepeatedScalarFieldContainer[int]
    owner: _txn_pb2.Identity
    caller: _txn_pb2.Identity
    is_read_only: bool
    passes_after: int
    def __init__(self, call: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., age: _Optional[int] = ..., payload: _Optional[bytes] = ..., late: _Optional[bool] = ..., caution: _Optional[_Union[Caution, str]] = ..., timeout_ms: _Optional[int] = ..., tag: _Optional[int] = ..., marks: _Optional[int] = ..., is_last: _Optional[bool] = ..., traceparent: _Optional[str] = ..., parent: _Optional[int] = ..., has_lineage: _Optional[bool] = ..., callers: _Optional[_Iterable[int]] = ..., tasks: _Optional[_Iterable[int]] = ..., owner: _Optional[_Union[_txn_pb2.Identity, _Mapping]] = ..., caller: _Optional[_Union[_txn_pb2.Identity, _Mapping]] = ..., is_read_only: _Optional[bool] = ..., passes_after: _Optional[int] = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ("call", "result", "offer", "locks_are_logged", "has_waited", "live_bytes", "wants_last_call", "taken")
    CALL_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    OFFER_FIELD_NUMBER: _ClassVar[int]
    LOCKS_ARE_LOGGED_FIELD_NUMBER: _ClassVar[int]
    HAS_WAITED_FIELD_NUMBER: _ClassVar[int]
    LIVE_BYTES_FIELD_NUMBER: _ClassVar[int]
    WANTS_LAST_CALL_FIELD_NUMBER: _ClassVar[int]
    TAKEN_FIELD_NUMBER: _ClassVar[int]
    call: int
    result: _txn_pb2.CallResult
    offer: _txn_pb2.Vote
    locks_are_logged: bool
    has_waited: bool
    live_bytes: int
    wants_last_call: bool
    taken: Taken
    def __init__(self, call: _Optional[int] = ..., result: _Optional[_Union[_txn_pb2.CallResult, _Mapping]] = ..., offer: _Optional[_Union[_txn_pb2.Vote, str]] = ..., locks_are_logged: _Optional[bool] = ..., has_waited: _Optional[bool] = ..., live_bytes: _Optional[int] = ..., wants_last_call: _Optional[bool] = ..., taken: _Optional[_Union[Taken, _Mapping]] = ...) -> None: ...

class Taken(_message.Message):
    __slots__ = ("writers", "readers", "ahead")
    WRITERS_FIELD_NUMBER: _ClassVar[int]
    READERS_FIELD_NUMBER: _ClassVar[int]
    AHEAD_FIELD_NUMBER: _ClassVar[int]
    writers: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    readers: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnId]
    ahead: int
    def __init__(self, writers: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ..., readers: _Optional[_Iterable[_Union[_txn_pb2.TxnId, _Mapping]]] = ..., ahead: _Optional[int] = ...) -> None: ...

class KeepLocks(_message.Message):
    __slots__ = ("txn",)
    TXN_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class LocksKept(_message.Message):
    __slots__ = ("txn", "is_misled")
    TXN_FIELD_NUMBER: _ClassVar[int]
    IS_MISLED_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    is_misled: bool
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., is_misled: _Optional[bool] = ...) -> None: ...

class Prepare(_message.Message):
    __slots__ = ("txn", "keep_locks")
    TXN_FIELD_NUMBER: _ClassVar[int]
    KEEP_LOCKS_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    keep_locks: bool
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., keep_locks: _Optional[bool] = ...) -> None: ...

class Ballot(_message.Message):
    __slots__ = ("txn", "vote")
    TXN_FIELD_NUMBER: _ClassVar[int]
    VOTE_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    vote: _txn_pb2.Vote
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., vote: _Optional[_Union[_txn_pb2.Vote, str]] = ...) -> None: ...

class Quit(_message.Message):
    __slots__ = ("txn", "abort")
    TXN_FIELD_NUMBER: _ClassVar[int]
    ABORT_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    abort: _txn_pb2.Abort
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., abort: _Optional[_Union[_txn_pb2.Abort, _Mapping]] = ...) -> None: ...

class End(_message.Message):
    __slots__ = ("txn", "committed", "reason")
    TXN_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    committed: bool
    reason: _txn_pb2.Reason
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., committed: _Optional[bool] = ..., reason: _Optional[_Union[_txn_pb2.Reason, str]] = ...) -> None: ...

class Interrupt(_message.Message):
    __slots__ = ("txn",)
    TXN_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class Bequeath(_message.Message):
    __slots__ = ("txn", "committed", "heir")
    TXN_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    HEIR_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    committed: bool
    heir: _txn_pb2.TxnId
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., committed: _Optional[bool] = ..., heir: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ...) -> None: ...

class Write(_message.Message):
    __slots__ = ("lsn", "txn", "data")
    LSN_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    lsn: int
    txn: _txn_pb2.TxnId
    data: bytes
    def __init__(self, lsn: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., data: _Optional[bytes] = ...) -> None: ...

class Force(_message.Message):
    __slots__ = ("tag",)
    TAG_FIELD_NUMBER: _ClassVar[int]
    tag: int
    def __init__(self, tag: _Optional[int] = ...) -> None: ...

class Forced(_message.Message):
    __slots__ = ("tag",)
    TAG_FIELD_NUMBER: _ClassVar[int]
    tag: int
    def __init__(self, tag: _Optional[int] = ...) -> None: ...

class Scan(_message.Message):
    __slots__ = ("tag", "limit", "txn")
    TAG_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    tag: int
    limit: int
    txn: _txn_pb2.TxnId
    def __init__(self, tag: _Optional[int] = ..., limit: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., **kwargs) -> None: ...

class Scanned(_message.Message):
    __slots__ = ("tag", "records", "next")
    TAG_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    tag: int
    records: _containers.RepeatedCompositeFieldContainer[LogRecord]
    next: int
    def __init__(self, tag: _Optional[int] = ..., records: _Optional[_Iterable[_Union[LogRecord, _Mapping]]] = ..., next: _Optional[int] = ...) -> None: ...

class LogRecord(_message.Message):
    __slots__ = ("lsn", "txn", "data", "aborted")
    LSN_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    ABORTED_FIELD_NUMBER: _ClassVar[int]
    lsn: int
    txn: _txn_pb2.TxnId
    data: bytes
    aborted: bool
    def __init__(self, lsn: _Optional[int] = ..., txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., data: _Optional[bytes] = ..., aborted: _Optional[bool] = ...) -> None: ...

class MoveTail(_message.Message):
    __slots__ = ("lsn",)
    LSN_FIELD_NUMBER: _ClassVar[int]
    lsn: int
    def __init__(self, lsn: _Optional[int] = ...) -> None: ...

class CheckpointWanted(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class MarkCut(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class CutMarked(_message.Message):
    __slots__ = ("name", "failure")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    name: str
    failure: str
    def __init__(self, name: _Optional[str] = ..., failure: _Optional[str] = ...) -> None: ...

class Follow(_message.Message):
    __slots__ = ("tag", "host", "name")
    TAG_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    tag: int
    host: int
    name: str
    def __init__(self, tag: _Optional[int] = ..., host: _Optional[int] = ..., name: _Optional[str] = ...) -> None: ...

class Followed(_message.Message):
    __slots__ = ("tag", "predecessor")
    TAG_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_FIELD_NUMBER: _ClassVar[int]
    tag: int
    predecessor: _txn_pb2.Predecessor
    def __init__(self, tag: _Optional[int] = ..., predecessor: _Optional[_Union[_txn_pb2.Predecessor, str]] = ...) -> None: ...

class Reload(_message.Message):
    __slots__ = ("tag",)
    TAG_FIELD_NUMBER: _ClassVar[int]
    tag: int
    def __init__(self, tag: _Optional[int] = ...) -> None: ...

class Reloaded(_message.Message):
    __slots__ = ("tag", "unknown", "unknown_servers")
    TAG_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_SERVERS_FIELD_NUMBER: _ClassVar[int]
    tag: int
    unknown: _containers.RepeatedScalarFieldContainer[str]
    unknown_servers: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, tag: _Optional[int] = ..., unknown: _Optional[_Iterable[str]] = ..., unknown_servers: _Optional[_Iterable[str]] = ...) -> None: ...

class Seize(_message.Message):
    __slots__ = ("tag", "name")
    TAG_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    tag: int
    name: str
    def __init__(self, tag: _Optional[int] = ..., name: _Optional[str] = ...) -> None: ...

class AskStatus(_message.Message):
    __slots__ = ("tag",)
    TAG_FIELD_NUMBER: _ClassVar[int]
    tag: int
    def __init__(self, tag: _Optional[int] = ...) -> None: ...

class Status(_message.Message):
    __slots__ = ("tag", "open", "standing", "replicas", "servers", "transactions", "in_doubt", "counters", "caught_up", "awaited_groups", "given_up_terms")
    class CountersEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    TAG_FIELD_NUMBER: _ClassVar[int]
    OPEN_FIELD_NUMBER: _ClassVar[int]
    STANDING_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    SERVERS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    CAUGHT_UP_FIELD_NUMBER: _ClassVar[int]
    AWAITED_GROUPS_FIELD_NUMBER: _ClassVar[int]
    GIVEN_UP_TERMS_FIELD_NUMBER: _ClassVar[int]
    tag: int
    open: bool
    standing: str
    replicas: int
    servers: _containers.RepeatedScalarFieldContainer[str]
    transactions: int
    in_doubt: _containers.RepeatedCompositeFieldContainer[InDoubt]
    counters: _containers.ScalarMap[str, int]
    caught_up: bool
    awaited_groups: _containers.RepeatedScalarFieldContainer[int]
    given_up_terms: _containers.RepeatedCompositeFieldContainer[GivenUpTerms]
    def __init__(self, tag: _Optional[int] = ..., open: _Optional[bool] = ..., standing: _Optional[str] = ..., replicas: _Optional[int] = ..., servers: _Optional[_Iterable[str]] = ..., transactions: _Optional[int] = ..., in_doubt: _Optional[_Iterable[_Union[InDoubt, _Mapping]]] = ..., counters: _Optional[_Mapping[str, int]] = ..., caught_up: _Optional[bool] = ..., awaited_groups: _Optional[_Iterable[int]] = ..., given_up_terms: _Optional[_Iterable[_Union[GivenUpTerms, _Mapping]]] = ...) -> None: ...

class GivenUpTerms(_message.Message):
    __slots__ = ("birth", "below")
    BIRTH_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    BELOW_FIELD_NUMBER: _ClassVar[int]
    birth: int
    below: int
    def __init__(self, birth: _Optional[int] = ..., below: _Optional[int] = ..., **kwargs) -> None: ...

class InDoubt(_message.Message):
    __slots__ = ("txn", "waited_ms", "why")
    TXN_FIELD_NUMBER: _ClassVar[int]
    WAITED_MS_FIELD_NUMBER: _ClassVar[int]
    WHY_FIELD_NUMBER: _ClassVar[int]
    txn: _txn_pb2.TxnId
    waited_ms: int
    why: str
    def __init__(self, txn: _Optional[_Union[_txn_pb2.TxnId, _Mapping]] = ..., waited_ms: _Optional[int] = ..., why: _Optional[str] = ...) -> None: ...
