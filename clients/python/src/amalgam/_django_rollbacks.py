"""Notices when Django undoes joined work, and the code that did the work cannot know.

The rest of the transaction would commit without it. A view may still roll back a part of its own
work, by an exception or by `set_rollback` in an `atomic` block of its own.
"""

import sys
from typing import Any

_MARKED = (
    "a success was sent for work that Django had marked for rollback: "
    "to go on after a database error, catch it outside an `atomic` block of its own"
)
_UNDONE = "a success was sent, but the work of its `@joined` view was rolled back after it returned"


class Rollbacks:
    """Watches one connection, which serves only this call."""

    def __init__(self, connection: Any) -> None:
        self._connection = connection
        self._loss: str | None = None
        #: The mark for rollback is from `set_rollback`, and not from an error that was caught.
        self._is_asked = False
        #: The savepoints since the view returned. A rollback to any other undoes its work.
        self._later: set[str] | None = None
        self._savepoint = connection.savepoint
        self._roll_back_to = connection.savepoint_rollback
        self._set_rollback = connection.set_rollback
        connection.savepoint = self._note_savepoint
        connection.savepoint_rollback = self._note_rollback
        connection.set_rollback = self._note_mark
        connection.savepoint_ids = _Blocks(self)

    def note_return(self) -> None:
        """The view has returned. With `ATOMIC_REQUESTS`, its savepoint has yet to end."""
        self._later = set()
        if self._connection.needs_rollback:
            self._loss = self._loss or _MARKED

    def loss(self) -> str | None:
        """Why the call cannot succeed, if it cannot."""
        return self._loss or (_MARKED if self._connection.needs_rollback else None)

    def note_end_of_block(self, is_raising: bool) -> None:
        if self._connection.needs_rollback and not (is_raising or self._is_asked):
            self._loss = self._loss or _MARKED
        self._is_asked = False

    def _note_savepoint(self) -> Any:
        savepoint = self._savepoint()
        if self._later is not None:
            self._later.add(savepoint)
        return savepoint

    def _note_rollback(self, savepoint: str) -> None:
        if self._later is not None and savepoint not in self._later:
            self._loss = self._loss or _UNDONE
        self._roll_back_to(savepoint)

    def _note_mark(self, rollback: bool) -> None:
        self._set_rollback(rollback)
        self._is_asked = rollback


class _Blocks(list[str | None]):
    """The savepoints of the open `atomic` blocks. Each block takes its own off as it ends."""

    def __init__(self, rollbacks: Rollbacks) -> None:
        self._rollbacks = rollbacks
        #: For each block, the exception that was being handled as it began.
        self._handled: list[BaseException | None] = []

    def append(self, savepoint: str | None) -> None:
        self._handled.append(sys.exception())
        super().append(savepoint)

    def pop(self, index: Any = -1) -> str | None:
        is_raising = sys.exception() not in (self._handled.pop(), None)
        # A block without a savepoint leaves the mark to the one around it.
        if (savepoint := super().pop(index)) is not None:
            self._rollbacks.note_end_of_block(is_raising)
        return savepoint
