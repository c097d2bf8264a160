"""The generated messages are also a record of what the protocol has promised."""

import runpy
from pathlib import Path
from typing import Any

import pytest
from cluster import TESTS, Cluster
from google.protobuf.descriptor_pb2 import FileDescriptorSet
from google.protobuf.descriptor_pool import DescriptorPool

import amalgam
from amalgam import _link
from amalgam._errors import abort_from_wire
from amalgam._wire import local_pb2 as local
from amalgam._wire import txn_pb2


@pytest.fixture(scope="module")
def current(tmp_path_factory: pytest.TempPathFactory) -> DescriptorPool:
    """What the .proto files say today."""
    path: Path = tmp_path_factory.mktemp("wire") / "descriptors"
    runpy.run_path(str(TESTS.parent / "generate.py"))["compile_protos"](
        f"--descriptor_set_out={path}", "--include_imports"
    )
    pool = DescriptorPool()
    for file in FileDescriptorSet.FromString(path.read_bytes()).file:
        pool.Add(file)
    return pool


def shape(field: Any) -> object:
    kind, oneof = field.message_type or field.enum_type, field.containing_oneof
    label = field.is_required, field.is_repeated
    return field.name, field.type, label, kind and kind.full_name, oneof and oneof.name


def compare(ours: Any, theirs: Any, seen: set[str]) -> None:
    if ours.full_name in seen:
        return
    seen.add(ours.full_name)
    for field in theirs.fields:
        assert field.number in ours.fields_by_number or not field.is_required, field.full_name
    for field in ours.fields:
        if field.name.startswith("inspect"):  # Only for the `amalgam` command.
            continue
        twin = theirs.fields_by_number.get(field.number)
        assert twin and shape(twin) == shape(field), f"{field.full_name} has changed"
        if field.enum_type:
            values = [{(v.name, v.number) for v in f.enum_type.values} for f in (field, twin)]
            assert values[0] <= values[1], f"{field.enum_type.full_name} has changed"
        if field.message_type:
            compare(field.message_type, twin.message_type, seen)


def test_the_proto_files_have_only_gained_optional_things(current: DescriptorPool) -> None:
    """Anything else breaks clients, and needs a new version: see crates/wire/README.md."""
    seen: set[str] = set()
    for frame in (local.RequestFrame.DESCRIPTOR, local.NoticeFrame.DESCRIPTOR):
        compare(frame, current.FindMessageTypeByName(frame.full_name), seen)
    assert {"amalgam.txn.Abort", "amalgam.deadlock.Claim"} <= seen


def test_every_reason_has_an_exception_of_its_own(current: DescriptorPool) -> None:
    for reason in current.FindEnumTypeByName("amalgam.txn.Reason").values:
        kind = getattr(amalgam, reason.name.removeprefix("REASON_").title())
        assert type(abort_from_wire(txn_pb2.Abort(reason=reason.name))) is kind


def test_a_reason_from_a_later_daemon_reads_as_a_failure() -> None:
    abort = txn_pb2.Abort.FromString(b"\x08\x63\x12\x03new")
    assert repr(abort_from_wire(abort)) == "Failure('new')"


def test_another_version_is_refused_in_words(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_link, "VERSION", 99)
    with pytest.raises(amalgam.Refused, match=r"version.*99"):
        amalgam.Host(cluster.socket(0)).transact(lambda _: None)
