"""Who is turned away from a lock instead of joining its queue. docs/architecture.md says why."""

from dataclasses import dataclass

from ._call import Call

#: A queue is short while it has fewer turns than this, or than its lock lately served in this share
#: of a period.
_SHORT_TURNS = 2
_SHORT_DIVISOR = 20
#: A key is forgotten when it has not gone to a waiter for this long, or up to twice as long.
_MEMORY_S = 4.0
_PERIOD_S = 0.25
#: More must come than are served in so many periods in a row. An overload is over after as many
#: without a refusal.
_PERIODS = 4
#: And the excess must be the work of so many periods, and so many requests.
_EXCESS_PERIODS = 6
_EXCESS_MIN = 32


@dataclass
class _Key:
    is_recent: bool = True
    period_began: float = 0.0
    arrivals: int = 0
    served: int = 0
    #: The last periods, in each of which more came than it served: how many, and both sums.
    streak: tuple[int, int, int] = (0, 0, 0)
    served_before: int = 0
    overloaded_until: float = 0.0
    overloaded_turns: int = 0

    def turns_away(self, now: float, turns: int, call: Call) -> bool:
        if now >= self.period_began + _PERIOD_S:
            self._end_period(now)
        self.arrivals += 1
        is_long = turns >= max(_SHORT_TURNS, self.served_before // _SHORT_DIVISOR)
        # Last tries too would otherwise fill the queue, and keep fresh work out.
        turns_max = 1 if call.is_backlog else self.overloaded_turns
        is_shed = turns >= turns_max and now < self.overloaded_until
        if is_shed:
            self.overloaded_until = now + _PERIODS * _PERIOD_S
        return is_shed or (is_long and call.can_yield)

    def _end_period(self, now: float) -> None:
        (periods, arrivals, served), self.streak = self.streak, (0, 0, 0)
        self.served_before = self.served if now < self.period_began + 2 * _PERIOD_S else 0
        if 0 < self.served_before < self.arrivals:
            periods, arrivals, served = periods + 1, arrivals + self.arrivals, served + self.served
            excess_max = max(_EXCESS_MIN, _EXCESS_PERIODS * served // periods)
            if periods >= _PERIODS and arrivals - served > excess_max:
                self.overloaded_until = now + _PERIODS * _PERIOD_S
                # Whoever is let in from now on waits for a quarter of a period at most.
                self.overloaded_turns = max(_SHORT_TURNS + 1, served // periods // 4)
            else:
                self.streak = periods, arrivals, served
        self.period_began, self.arrivals, self.served = now, 0, 0


class Demand:
    """The *busy* keys, which have lately gone to a waiter."""

    def __init__(self) -> None:
        self._keys: dict[bytes, _Key] = {}
        self._tidied_at = 0.0

    def note_handover(self, key: bytes) -> None:
        known = self._keys.setdefault(key, _Key())
        known.is_recent = True
        known.served += 1

    def is_busy(self, key: bytes) -> bool:
        return key in self._keys

    def tidy(self, now: float) -> None:
        if (passed := now - self._tidied_at) >= _MEMORY_S:
            kept = self._keys.items() if passed < 2 * _MEMORY_S else ()
            self._keys, self._tidied_at = {key: it for key, it in kept if it.is_recent}, now
            for known in self._keys.values():
                known.is_recent = False

    def turns_away(self, now: float, key: bytes, turns: int, has_backlog: bool, call: Call) -> bool:
        """For a newcomer that would have to wait, with so many turns before its own."""
        if turns > 0 and call.sees_thrashing and (call.can_yield or self.is_busy(key)):
            return True
        # Old retries have one place in every queue, so that fresh work cannot starve them.
        if call.is_backlog and (call.can_yield or not has_backlog):
            return has_backlog
        return self._keys.get(key, _Key()).turns_away(now, turns, call)
