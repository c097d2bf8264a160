"""Hands each greenlet the scope in which it is started. gevent gives it an empty context."""

from contextvars import Context
from importlib import import_module
from typing import Any

from ._scope import current, extend_to


def _hand_on(greenlet: Any) -> None:
    if current():
        own = greenlet.gr_context
        extend_to(context := Context() if own is None else own.copy())
        greenlet.gr_context = context


import_module("gevent.greenlet").Greenlet.add_spawn_callback(_hand_on)
