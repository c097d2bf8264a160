"""How what an owner sends and hears becomes an attempt's line."""

import amalgam
from record import every_step, name

from .steps import Steps


class Abandon(BaseException):
    """Aborts at once, where an `Exception` would first be confirmed."""


class Quit(Exception):
    pass


def ending(abort):
    cycle = {"cycle": [str(wait.waiter) for wait in abort.cycle]} if isinstance(abort, amalgam.Deadlock) else {}
    return {"outcome": "aborted", "reason": type(abort).__name__.lower(), "detail": str(abort), **cycle}


def ops_of(step, sent):
    return [
        {field: each[field] for field in ("op", "host", "service", "key", "delta") if field in each}
        | {"sent_us": sent}
        | ({} if each is step else {"nested": True})
        for each in every_step([step])
        if "key" in each
    ]


class Recording(Steps):
    def __init__(self, cluster, tx, attempt):
        super().__init__(cluster.root, cluster.services, tx, name(attempt))
        self.now, self.attempt = cluster.now, attempt

    async def call(self, step):
        ops = ops_of(step, self.now())
        self.attempt["ops"] += ops
        try:
            sights = await super().call(step)
        except amalgam.Rejected:
            if "misstep" not in step:
                raise
            sights = None
        if sights is None:  # The owner is told that the call did nothing, and goes on. Nobody may see its writes.
            return []
        for op, saw in zip(ops, sights, strict=True):
            op.update(done_us=self.now(), saw=saw)
        return sights
