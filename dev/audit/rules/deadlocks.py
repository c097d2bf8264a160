"""Every cycle is broken in 3 s, only members of real cycles are victims, and the labels are true."""

from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from itertools import product
from math import inf

from record import KILLS, MS, SECOND, asked, cell, committed, ends, every_step, find_cycle, gaps, name, parts

from .early import followed_an_abort

BROKEN_WITHIN = 3 * SECOND
REFUSED_WITHIN = 100 * MS
RESTARTS = KILLS | {"kill_service", "revert"}


def pending_until(attempt, op):
    return op.get("done_us", attempt["end_us"])


def share_a_table(record, one, other):
    """Where a service scans its table or looks for absent rows, it may lock all its cells at once."""
    return cell(one)[:2] == cell(other)[:2] and record.header["services"][one["service"]].get("scans")


def possible_waits(record, waiter, blocker):
    """The spans in which the one can have waited for the other: as a holder, or ahead in a queue."""
    for wanted in waiter["ops"]:
        for other in blocker["ops"] + record.inherited(blocker):
            if cell(wanted) == cell(other) or share_a_table(record, wanted, other):
                conflict = "add" in (wanted["op"], other["op"])
                blocks_until = blocker["end_us"] if conflict else pending_until(blocker, other)
                start, end = max(wanted["sent_us"], other["sent_us"]), min(pending_until(waiter, wanted), blocks_until)
                yield start, end + record.skew


@lru_cache(maxsize=1)
def names_by_id(record) -> dict[str, str]:
    return {attempt["txn"]: name(attempt) for attempt in record.attempts if "txn" in attempt}


def who_may_be(record, member: str, victim: dict) -> list[dict]:
    """A plan makes its calls before its owner has its id. If the owner never gets that, a cycle names the plan by the id alone."""
    if member in record.by_name:
        return record.namesakes(record.by_name[member])
    nameless = (each for each in record.attempts if each.get("plan") and "txn" not in each)
    meanwhile = (each for each in nameless if each["begin_us"] <= victim["end_us"] and victim["begin_us"] <= each["end_us"] + record.skew)
    return [each for each in meanwhile if record.may_be_born_on(each, int(member.partition(".")[0]))]


def victims_were_in_a_cycle(record):
    for victim in record.attempts:
        if victim.get("reason") != "deadlock":
            continue
        cycle = victim.get("cycle") or [names_by_id(record).get(txn, txn) for txn in victim.get("cycle_txns", ())]
        members, spans = [who_may_be(record, each, victim) for each in cycle], [(0, inf)]
        if name(victim) not in cycle or len(set(cycle)) < 2 or not all(members):
            yield f"{name(victim)} was given the cycle {cycle}"
            continue
        for waiters, blockers in zip(members, members[1:] + members[:1]):
            pairs = (pair for pair in product(waiters, blockers) if pair[0] is not pair[1])
            waits = [span for pair in pairs for span in possible_waits(record, *pair)]
            spans = {(max(a, c), min(b, d)) for a, b in spans for c, d in waits if max(a, c) <= min(b, d)}
        if not spans:
            yield f"{name(victim)} died for {cycle}, whose waits never stood together"


def naps_before(steps: list[dict], address: tuple, slept: int | None = None) -> Iterator[int]:
    """For each step on this cell, the least time for which handlers sleep before its owner's call can reach it."""
    for step in steps:
        if step["op"] == "sleep" and slept is not None:
            slept += step["us"]
        elif "key" in step:
            if cell(step) == address:
                yield slept or 0
            yield from naps_before(step.get("then", []), address, slept or 0)
        for each in step.get("steps", ()):
            yield from naps_before([each], address, slept)


def long_waits(record):
    """(start, end, waiter, holder) for each wait on a holder that certainly lasted too long for a cycle."""
    holders, waiters, users = defaultdict(list), [], {}
    for attempt in (each for each in record.attempts if not each.get("snapshot")):
        for op in attempt["ops"]:
            if users.setdefault(cell(op), attempt) is not attempt:
                users[cell(op)] = "several"
            if pending_until(attempt, op) - op["sent_us"] > BROKEN_WITHIN:
                waiters.append((attempt, op))
        for op in attempt["ops"] + record.inherited(attempt):
            if attempt.get("commit_us", attempt["end_us"]) - op.get("done_us", inf) > BROKEN_WITHIN:
                holders[cell(op)].append((attempt, op))
    for waiter, wanted in waiters:
        # A nested op is listed before it is reached. It surely was if nobody can have held up the rest of its call.
        call = (op for op in waiter["ops"] if op["sent_us"] == wanted["sent_us"] and op is not wanted)
        if wanted.get("nested") and any(users[cell(op)] == "several" for op in call):
            continue
        steps = record.plans.get(waiter["id"], {}).get("steps", [])
        reached = wanted["sent_us"] + min(naps_before(steps, cell(wanted)), default=0)
        for holder, held in holders[cell(wanted)]:
            start, end = max(reached, held["done_us"]), min(pending_until(waiter, wanted), holder["end_us"])
            if holder is not waiter and "add" in (wanted["op"], held["op"]) and end - start > BROKEN_WITHIN:
                yield start, end, waiter, holder


def stops_calls(fault, birth, ops):
    """Whether the fault hits a host, a server or a link that these ops use. Any op of its call may make a nested one."""
    for op in ops:
        callers = {each["host"] for each in ops if each["sent_us"] == op["sent_us"]} if op.get("nested") else {birth}
        is_killed = op["host"] in fault["hosts"] and fault.get("service") == op["service"]
        if is_killed or any(parts(fault, caller, op["host"]) for caller in callers):
            return True
    return False


def cycles_are_broken(record):
    waits = []
    for start, end, waiter, holder in long_waits(record):
        ops = waiter["ops"] + record.inherited(waiter)
        birth = record.birth(waiter)
        is_remote = birth != waiter["from"]
        faults = (fault for fault in record.faults if stops_calls(fault, birth, ops) or is_remote and parts(fault, waiter["from"], birth))
        for low, high in gaps(start, end, [(fault["at_us"] - record.landing, ends(fault)) for fault in faults]):
            waits.append((low + record.skew, high, name(waiter), name(holder)))
    while not (waiters := {waiter for _, _, waiter, _ in waits}).issuperset(holder for *_, holder in waits):
        waits = [wait for wait in waits if wait[3] in waiters]  # A wait for one who never waits is in no cycle.
    for instant in sorted({start for start, *_ in waits}):
        edges = defaultdict(list)
        for start, end, waiter, holder in waits:
            if start <= instant and instant + BROKEN_WITHIN < end:
                edges[waiter].append(holder)
        if cycle := find_cycle(edges):
            yield f"{cycle} waited for each other for 3 s from {instant}"
            return


def rings(record, mark="ring"):
    """The first tries of the members of each cycle that the generator built on keys of its own."""
    members = defaultdict(list)
    for plan, _ in record.marked(mark):
        members[plan[mark]].append(record.tries[plan["id"]][0])
    return members.values()


def rings_lose_only_victims(record):
    """Also covers cycles through the order of a queue, which no history can prove. A partition may end one as `failure`."""
    for ring in rings(record):
        for attempt in ring:
            if not committed(attempt) and attempt.get("reason") != "deadlock":
                yield f"{name(attempt)} ended as {attempt.get('reason')}: {attempt.get('detail')}"
    for ring in [*rings(record), *rings(record, "split_ring")]:
        closed = max((op["sent_us"] for attempt in ring for op in attempt["ops"]), default=0)
        if min(attempt["end_us"] for attempt in ring) > closed + BROKEN_WITHIN:
            yield f"the ring of {name(ring[0])} stood for over 3 s"


def time_without_a_wait(record):
    """On a slow network, the longest that a call to another host took although it was the first ever to want its cell.

    A refusal that is as quick has not waited either. So that a slow machine hides no wait, this is never more than
    `REFUSED_WITHIN` beyond the quickest such call.
    """
    firsts = {}
    for attempt in record.attempts if "round_trip_ms" in (record.trace_header or ()) else ():
        for op in attempt["ops"]:
            if op["sent_us"] < firsts.get(cell(op), (inf,))[0]:
                firsts[cell(op)] = op["sent_us"], op["host"] != attempt["from"] and is_alone(attempt, op) and op.get("done_us")
    took = [done - sent for sent, done in firsts.values() if done]
    return min(max(took), min(took) + REFUSED_WITHIN) if took else -inf


def is_alone(attempt, op):
    return all(other is op or other["sent_us"] != op["sent_us"] for other in attempt["ops"])


def no_ring_ends_by_yielding(record):
    """A ring that stood has a victim in 3 s. It never closes if a request is turned away as it arrives, or passes those in its queue,
    or if a member has committed before the last request is sent.
    """
    on_arrival = time_without_a_wait(record)

    def never_waited(attempt):
        unanswered = [op for op in attempt["ops"] if "done_us" not in op]
        is_remote = all(op["host"] != attempt["from"] for op in unanswered)
        return unanswered and is_remote and attempt["end_us"] - min(op["sent_us"] for op in unanswered) <= on_arrival

    for ring in rings(record, "yielding_ring"):
        closed = max((op["sent_us"] for attempt in ring for op in attempt["ops"]), default=0)
        limits = {"deadlock": BROKEN_WITHIN, "overload": REFUSED_WITHIN}
        if all(committed(attempt) and attempt["end_us"] - closed <= BROKEN_WITHIN for attempt in ring):
            continue
        if any(committed(each) and each["end_us"] < closed or each.get("reason") == "overload" and never_waited(each) for each in ring):
            continue
        if not any(attempt["end_us"] - closed <= limits.get(attempt.get("reason"), -inf) for attempt in ring):
            endings = [(attempt.get("reason", attempt["outcome"]), attempt["end_us"] - closed) for attempt in ring]
            yield f"the ring of {name(ring[0])} had no victim in time: {endings}"


def nobody_yields(record):
    """Only PostgreSQL gives the reason `conflict`, and the audit's statements give it no cause to. So do early locks, after an abort."""
    for attempt in record.attempts:
        if attempt.get("reason") == "conflict" and not followed_an_abort(record, attempt):
            yield f"{name(attempt)} ended as conflict: {attempt.get('detail')}"


def missed_its_votes(record, attempt):
    """The votes have 3 s whatever the deadline, and faults on its hosts or their guardians may use those up.

    They must have left the votes no whole second. A host that was killed gets one more to start.
    """
    start, end = asked(attempt), attempt["end_us"]
    if "the votes did not come in time" not in attempt.get("detail", "") or end - start < 3 * SECOND - MS:
        return False
    hosts = set().union(*({host} | record.group(host, start, end) for host in record.hosts_of(attempt)))
    faults = record.faults_on(hosts, start, end)
    hindered = [(fault["at_us"] - record.landing, ends(fault) + SECOND * (fault["fault"] in RESTARTS)) for fault in faults]
    return all(high - low < SECOND for low, high in gaps(start, end, hindered))


def deadlines_are_kept(record):
    for attempt in record.attempts:
        plan = record.plans[attempt["id"]]
        allowed, took = plan.get("timeout_ms", 10_000) * MS, attempt["end_us"] - attempt["begin_us"]
        if attempt.get("reason") == "timeout" and attempt["end_us"] - attempt.get("asked_us", attempt["begin_us"]) < allowed - MS:
            if not missed_its_votes(record, attempt):
                yield f"{name(attempt)} timed out after {took} of {allowed}"
        if took <= allowed:
            continue
        surely_begun = min((op.get("done_us", inf) for op in attempt["ops"]), default=inf)
        if committed(attempt) and asked(attempt) > surely_begun + allowed + 100 * MS:
            yield f"{name(attempt)} asked to commit long after its deadline, and did"
        if committed(attempt) and attempt.get("plan"):
            writers = (record.by_name.get(op["saw"]["writer"], attempt) for op in attempt["ops"] if "saw" in op)
            if any(attempt["admitted_us"] + allowed + 100 * MS < asked(each) < inf for each in writers):
                yield f"{name(attempt)} got a lock long after its deadline, and committed"
        asleep = sum(step.get("us", 0) for step in every_step(plan["steps"]))
        # A plan may have asked to commit just before its deadline. `decided_in_5_s` times the rest.
        if asked(attempt) == inf and took > allowed + asleep + 2 * SECOND:
            yield f"{name(attempt)} ran for {took} of {allowed}"


RULES = [
    victims_were_in_a_cycle,
    cycles_are_broken,
    rings_lose_only_victims,
    no_ring_ends_by_yielding,
    nobody_yields,
    deadlines_are_kept,
]
