"""How the audit's own driver runs a plan, a snapshot, or a transaction that is born elsewhere."""

import asyncio
import json
from typing import Any

from record import name, own_steps

import amalgam
from amalgam._owner import _commit_plan

from .recording import ops_of

Line = dict[str, Any]


def with_ways_of(plan: Line, host: Any, services: list[Line], attempt: Line) -> Any:
    if "birth" in plan:
        host = host.with_birth_host(plan["birth"])
    if "snapshot" in plan:
        host = host.with_snapshot((at, services[index]["name"]) for at, index in plan["snapshot"])
        attempt["snapshot"] = True
    return host


async def run_plan(player: Any, host: amalgam.AsyncHost, plan: Line, attempt: Line) -> None:
    """One try of `AsyncHost.run_plan`, which would show neither its tries nor their ids."""
    calls, request, sent = own_steps(plan["steps"]), amalgam.Plan(), player.now()
    for step in calls:
        body = json.dumps({"writer": name(attempt), "step": step})
        request.call(step["host"], player.cluster.services[step["service"]]["name"], body)
    attempt.update(plan=True, ops=[op for step in calls for op in ops_of(step, sent)])
    begin = host._begin(None, False)
    begin.plan.CopyFrom(request._to_wire(None))
    tx = await host._open(begin)
    attempt["admitted_us"] = player.now()
    player.note_id(attempt, tx)
    asking = asyncio.create_task(player.ask_around(attempt))
    try:
        done = await _commit_plan(tx, len(calls), None)
    finally:
        asking.cancel()
    attempt["outcome"] = "committed"
    try:
        sights = [saw for reply in done.replies for saw in json.loads(reply)]
    except amalgam.RepliesLost:
        return
    for op, saw in zip(attempt["ops"], sights, strict=True):
        op.update(done_us=player.now(), saw=saw)
