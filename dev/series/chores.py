"""Small things that all parts use."""

import sys
import threading
import time
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]

# How long a machine may take over anything but a run or a check.
CHORE_S = 120


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)


def in_background(work: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
