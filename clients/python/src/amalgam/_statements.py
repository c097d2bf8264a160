"""Sorts the statements of a connection that has not joined, in any database's dialect.

Only what is positively recognised passes. With its own drivers, PostgreSQL judges the rest.
"""

import re

_QUOTED = re.compile(r"""'[^']*'|"[^"]*"|`[^`]*`|--[^\n]*|/\*.*?\*/""", re.DOTALL)
_CONTROL = "abort|begin|commit|end|release|rollback|savepoint|start"
_INERT = re.compile(rf"\s*(({_CONTROL}|close|discard|reset|set|show|unlisten)\b[^;]*)?;?\s*")
_HAS_CONTROL = re.compile(rf"(^|;)\s*({_CONTROL})\b")
_QUERY = re.compile(r"[\s(]*(describe|explain|pragma|select|table|values|with)\b[^;]*;?\s*")
_EXPORT = re.compile(r"\s*copy\b[^;]*\bto\s+stdout\b[^;]*;?\s*")
_WRITE = re.compile(r"\b(create|delete|insert|into|merge|nextval|setval|update)\b")
_JOIN = re.compile(r"\s*select\s+amalgam_join\s*\(")


def is_inert(text: str) -> bool:
    """Whether it only makes a setting, or begins or ends a transaction or a savepoint."""
    return bool(_INERT.fullmatch(_bare(text)))


def has_control(text: str) -> bool:
    """Whether any of its statements begins or ends a transaction or a savepoint."""
    return bool(_HAS_CONTROL.search(_bare(text)))


def only_reads(text: str) -> bool:
    """As far as its words show: it may still call a function that writes."""
    return all(map(_only_reads, _bare(text).split(";")))


def _only_reads(bare: str) -> bool:
    is_query = _QUERY.fullmatch(bare) or _EXPORT.fullmatch(bare)
    return bool(_INERT.fullmatch(bare) or (is_query and not _WRITE.search(bare)))


def is_join(text: str) -> bool:
    return "amalgam_join" in text.lower() and bool(_JOIN.match(_bare(text)))


def _bare(text: str) -> str:
    return _QUOTED.sub(" ", text).lower()
