"""Ends a wait of the main thread at a deadline. Python can interrupt no other thread."""

import signal
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType

from ._bridge import Bridge
from ._errors import Timeout

#: It is used only if the application has no handler for it.
_SIGNAL = signal.SIGRTMAX - 3 if sys.platform == "linux" else signal.SIGURG


class _Alarm:
    is_due = False


_alarms: list[_Alarm] = []


@contextmanager
def alarm(bridge: Bridge, deadline: float | None) -> Iterator[None]:
    """Raises `Timeout` within the block at `deadline`, by the clock of the bridge's loop."""
    is_main = threading.current_thread() is threading.main_thread()
    is_free = signal.getsignal(_SIGNAL) in (signal.SIG_DFL, _ring)
    # A signal would reach whichever greenlet runs.
    if deadline is None or not is_main or not is_free or "gevent" in sys.modules:
        yield
        return
    own, thread = _Alarm(), threading.get_ident()
    timers = []

    def fall_due() -> None:
        own.is_due = True
        if own in _alarms:
            signal.pthread_kill(thread, _SIGNAL)

    signal.signal(_SIGNAL, _ring)
    try:
        _alarms.append(own)
        bridge.post(lambda: timers.append(bridge.loop.call_at(deadline, fall_due)))
        yield
    finally:
        if own in _alarms:
            _alarms.remove(own)
        bridge.post(lambda: timers[0].cancel() if timers else None)


def _ring(_: int, __: FrameType | None) -> None:
    if due := next((it for it in _alarms if it.is_due), None):
        _alarms.remove(due)
        raise Timeout("its deadline passed")
