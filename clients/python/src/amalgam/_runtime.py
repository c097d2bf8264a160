"""Which process and which event loop this code is running in."""

import asyncio
import os

from ._errors import Refused

_processes: dict[int, object] = {}
os.register_at_fork(after_in_child=_processes.clear)


def this_process() -> object:
    """A value that differs in a forked child.

    A process id alone may be used again. A hook alone misses a fork in C, such as uWSGI's.
    """
    pid = os.getpid()
    return _processes.get(pid) or _processes.setdefault(pid, object())


def ensure_own(process: object) -> None:
    if process is not this_process():
        raise Refused(
            "this transaction belongs to the process that this one was forked from: "
            "begin another here, or pass it on with `hand_over`"
        )


def running_loop() -> asyncio.AbstractEventLoop:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        raise RuntimeError(
            "amalgam's async API needs asyncio, and no asyncio event loop is running. "
            "Under trio, an owner can use the blocking `Host` in `trio.to_thread.run_sync`"
        ) from None
