"""Decisions come in 5 s, locks are not stranded, and work that nothing hinders is not aborted."""

import re
from collections.abc import Iterator
from functools import lru_cache
from itertools import combinations
from math import inf

from record import SECOND, Record, asked, cell, committed, ends, every_step, gaps, name, parts, sidelined, told

from .cells import cells_of
from .early import followed_an_abort, rivals
from .rights import is_rightly_refused

DECIDED_WITHIN = 5 * SECOND


def longest_gap(start, end, excused):
    return max((high - low for low, high in gaps(start, end, excused)), default=0)


def daemon_stood_still(record, attempt):
    """Then it is enough that another host knew the outcome, which the audit's own driver notes as `decided_us`."""
    faults = record.faults_on({attempt["from"]}, asked(attempt), attempt["end_us"])
    return "on_old_copy" in attempt or any(fault["fault"] == "pause" or fault.get("only_paused") for fault in faults)


def nobody_to_ask(record, attempt):
    """The spans in which a recorder that can ask only its own machine's hosts has none that reaches the majority."""
    group = record.group(record.birth(attempt))
    for fault in record.faults if "informants" in attempt else ():
        majority = group - sidelined(fault, group)
        if all(parts(fault, informant, member) for informant in attempt["informants"] for member in majority):
            yield fault["at_us"], ends(fault)


@lru_cache(maxsize=1)
def cells_by_address(record: Record) -> dict:
    return {each.address: each for each in cells_of(record)}


def later_versions(record: Record, plan: dict) -> set[tuple]:
    """The plan's own writes, and those that followed them while it ran."""
    found = [(cell(op), name(plan)) for op in plan["ops"] if op["op"] == "add" and cell(op) in cells_by_address(record)]
    for address, writer in found:
        following = cells_by_address(record)[address].successors.get(writer, ())
        found += [(address, each.who) for each in following if each.sent <= plan["end_us"] and len(found) < len(record.attempts)]
    return set(found)


def may_be_ahead(rival: dict, plan: dict, later: set[tuple]) -> bool:
    if any((cell(op), op["saw"]["writer"]) in later for op in rival["ops"] if "saw" in op) and committed(rival):
        return False
    return any(cell(one) == cell(other) and "add" in (one["op"], other["op"]) for one in rival["ops"] for other in plan["ops"])


def last_reply(record: Record, plan: dict) -> float:
    """A plan's time counts from its last reply, which no owner sees. This is the latest that can have been.

    Its calls can wait only for a rival, a fault on its hosts or their majorities, and not beyond its deadline or the loss of its owner.
    """
    start, end = plan.get("admitted_us", plan["end_us"]), plan["end_us"]
    hosts, later = record.hosts_of(plan), later_versions(record, plan)
    ahead = (each for each in rivals(record, plan) if may_be_ahead(each, plan, later))
    stalls = (high for host in hosts for low, high in record.without_majority(host, start, end) if low <= end)
    hindrances = [*map(told, ahead), *map(ends, record.faults_on(hosts, start, end)), *stalls]
    deadline = start + record.plans[plan["id"]].get("timeout_ms", 10_000) * 1000 if record.plans else inf
    return min(max([start, *hindrances]) + sum(op.get("sleep_us", 0) for op in plan["ops"]), deadline, end)


def slow_decisions(record):
    """Each with the times at which its outcome was asked for, and known."""
    for attempt in record.attempts:
        is_unasked = "resident" in attempt and "resolved" in attempt  # `unasked_outcomes_come_in_5_s` times it.
        if told(attempt) - asked(attempt) > DECIDED_WITHIN and not is_unasked:
            since = last_reply(record, attempt) if attempt.get("plan") else asked(attempt)
            yield attempt, since, min(told(attempt), attempt.get("decided_us", inf) if daemon_stood_still(record, attempt) else inf)


def decided_in_5_s(record):
    """A birth host that is cut off is no excuse: its owner must hear `unknown`, and the other hosts the outcome."""
    for attempt, since, known in slow_decisions(record):
        excused = [*record.without_majority(record.birth(attempt), since, known), *nobody_to_ask(record, attempt)]
        took = longest_gap(since, known, excused)
        if took > DECIDED_WITHIN:
            yield f"{name(attempt)} was undecided for {took} with a majority in reach"


def unasked_outcomes_come_in_5_s(record: Record) -> Iterator[str]:
    """Nobody asks for the outcome of a resident's interrupted commit. So it is timed by those who want a cell that it wrote.

    The lock counts as its own until another attempt may have had it: one that was answered, or whose answer a nested call may hold.
    """
    unasked = [attempt for attempt in record.attempts if "resident" in attempt and "resolved" in attempt and "commit_us" in attempt]
    written = [(attempt, cell(op)) for attempt in unasked for op in attempt["ops"] if op["op"] == "add" and "saw" in op]
    users = {address: [] for _, address in written}
    for attempt in record.attempts if users else ():
        for op in attempt["ops"]:
            users.get(cell(op), []).append((attempt, op))
    for attempt, address in written:
        asked = attempt["commit_us"]
        later = [(other, op) for other, op in users[address] if other["id"] != attempt["id"] and op.get("done_us", other["end_us"]) > asked]
        freed = min((op["sent_us"] if has_nested_calls(record, other) else op.get("done_us", inf) for other, op in later), default=inf)
        for waiter, op in later:
            start, end = max(asked, op["sent_us"]), min(freed, waiter["end_us"])
            if end - start > DECIDED_WITHIN:
                hosts = record.hosts_of(waiter)
                excused = [(fault["at_us"], ends(fault)) for fault in record.faults_on(hosts, start, end)]
                excused += [span for host in hosts | {attempt["from"]} for span in record.without_majority(host, start, end)]
                if (took := longest_gap(start, end, excused)) > DECIDED_WITHIN:
                    yield f"{name(attempt)} kept {name(waiter)} from {address} for {took} after it had asked to commit"


def has_nested_calls(record: Record, attempt: dict) -> bool:
    steps = every_step(record.plans.get(attempt["id"], {}).get("steps", []))
    return any(step.get("then") for step in steps) or any(op.get("nested") for op in attempt["ops"])


def slow_decisions_can_be_judged(record):
    """Where the groups are not known, any two hosts that are down would excuse every delay."""
    for attempt, since, known in slow_decisions(record) if record.header["hosts"] > 4 else ():
        if known - since > DECIDED_WITHIN and not record.groups_between(record.birth(attempt), since, known):
            yield f"{name(attempt)} was undecided for over 5 s, and the history does not say who held its log"


def locks_are_freed_in_5_s(record):
    """A probe wants the locks that a lost birth host's transactions hold on other hosts."""
    for plan, probe in record.marked("probes"):
        hosts, freed = record.hosts_of(probe) | {plan["probes"]}, probe["commit_us"] if committed(probe) else inf
        stalls = [span for host in hosts for span in record.without_majority(host, plan["at_us"], freed)]
        if longest_gap(plan["at_us"], freed, stalls) > DECIDED_WITHIN:
            yield f"{name(probe)} got the locks of host {plan['probes']} at {freed}: {probe.get('detail')}"


def honest_work_commits(record):
    for _, attempt in record.marked("must_commit"):
        if not committed(attempt):
            yield f"{name(attempt)} ended as {attempt.get('reason')}: {attempt.get('detail')}"


def stalls_pass(record):
    """Of the work that comes well after a stall, at a rate that was no trouble before it, most commits within 3 s."""
    marked = record.marked("after_a_stall")
    done = sum(committed(attempt) and told(attempt) - plan["at_us"] <= 3 * SECOND for plan, attempt in marked)
    if done < len(marked) / 2:
        yield f"only {done} of {len(marked)} committed in time"


def work_commits_in_calm(record):
    """Of the work that falls due while no fault lasts, and whose owner means to commit, the header's share does."""
    if share := record.header.get("commits_in_calm"):
        hosts = set(range(record.header["hosts"]))
        due = [id for id, plan in record.plans.items() if "end" not in plan and not record.faults_on(hosts, plan["at_us"], plan["at_us"])]
        if (done := sum(any(map(committed, record.tries[id])) for id in due)) < share * len(due):
            yield f"only {done} of {len(due)} committed"


def blames_a_host(record, attempt):
    """Only a try with tries to spare may yield for a lock. Any other that yields has taken a host for silent."""
    if attempt.get("reason") == "conflict" and not followed_an_abort(record, attempt):
        retries = record.plans.get(attempt["id"], {}).get("retries", 0)
        is_told = "driver" not in record.header and retries >= 3 and attempt["try"] < retries
        can_yield = is_told or not record.plans or "rejects" in record.plans[attempt["id"]]
        return not can_yield or "silent" in attempt.get("detail", "")
    return attempt.get("reason") in ("failure", "vetoed") or attempt["outcome"] == "unknown"


def contested_keys(steps: list[dict]) -> Iterator[str]:
    """The keys that parallel steps both use, if one changes it and one gets there through a handler."""
    for step in steps:
        if step["op"] == "all":
            nested = [id(it) for outer in every_step(step["steps"]) for it in every_step(outer.get("then", []))]
            branches = [[it for it in every_step([branch]) if "key" in it] for branch in step["steps"]]
            for one, other in ((a, b) for left, right in combinations(branches, 2) for a in left for b in right):
                if cell(one) == cell(other) and "add" in (one["op"], other["op"]) and (id(one) in nested or id(other) in nested):
                    yield one["key"]


def provoked_it(record, attempt):
    """A mishap on the way, or a handler's misstep, may abort the transaction that it befalls, and no other.

    PostgreSQL vetoes a checkpoint, since it cannot keep its locks. `amalgam abort` vetoes the transaction that it names.
    A store vetoes the handlers of parallel calls that meet at one of its keys, and a list of callers those who lack the right.
    """
    if attempt.get("reason") == "vetoed" and "operator_aborts" in attempt or is_rightly_refused(record, attempt):
        return True
    if attempt["begin_us"] < record.header.get("upgraded_us", -inf) and re.search(r"upgrade|0\.4\.0", attempt.get("detail", "")):
        return bool(record.plans[attempt["id"]].keys() & {"plan", "birth", "snapshot"})
    steps = record.plans.get(attempt["id"], {}).get("steps", [])
    steps = list(every_step([{"op": "all", "steps": steps}] if attempt.get("plan") else steps))
    if attempt.get("reason") == "vetoed" and any(f'both lead to "{key}"' in attempt.get("detail", "") for key in contested_keys(steps)):
        return True
    if attempt.get("reason") == "vetoed" and {"op": "checkpoint"} in steps:
        return any(record.header["services"][op["service"]].get("sql") for op in attempt["ops"])
    return any(step.get("http") or "misstep" in step for step in steps)


def hosts_of_writers(record: Record, attempt: dict) -> set[int]:
    """As a snapshot opens, it asks the birth hosts of those who are writing in its stores."""
    if not attempt.get("snapshot") or "txn" in attempt:
        return set()
    stores = {cell(step)[:2] for step in every_step(record.plans[attempt["id"]]["steps"]) if "key" in step}
    meanwhile = (each for each in record.attempts if each["begin_us"] <= attempt["end_us"] and attempt["begin_us"] <= told(each))
    return {record.birth(each) for each in meanwhile if any(op["op"] == "add" and cell(op)[:2] in stores for op in each["ops"])}


def no_false_alarm(record):
    """To blame a host needs a fault or a change, now or in the last 5 s, on one of the attempt's hosts or a majority of theirs."""
    for attempt in record.attempts:
        if blames_a_host(record, attempt) and not provoked_it(record, attempt):
            hosts, start, end = record.hosts_of(attempt), attempt["begin_us"] - DECIDED_WITHIN, attempt["end_us"]
            groups = [record.group(host, start, end) for host in hosts]
            # A host that has just come back is not yet part of a majority.
            faults = record.faults_on(hosts.union(*groups), start, end)
            shaken = {host for fault in faults if fault["fault"] != "move" for host in fault["hosts"]}
            stalls = (span for host in hosts for span in record.without_majority(host, start, end))
            if not (
                any(hosts.intersection(fault["hosts"]) for fault in faults)
                or any(len(group & shaken) > 1 for group in groups)
                or any(record.was_changed(host, start, end) for host in hosts)
                or any(low <= end and start <= high for low, high in stalls)
                or record.faults_on(hosts_of_writers(record, attempt), start, end)
            ):
                yield f"{name(attempt)} at {end}: {attempt.get('reason', 'unknown')}: {attempt.get('detail')}"


def no_false_overload(record):
    """For traces whose header says that the load is well within the cluster's means."""
    for attempt in record.attempts:
        if record.header.get("light_load") and attempt.get("reason") == "overload":
            yield f"{name(attempt)} at {attempt['end_us']}: {attempt.get('detail')}"


RULES = [
    decided_in_5_s,
    unasked_outcomes_come_in_5_s,
    slow_decisions_can_be_judged,
    locks_are_freed_in_5_s,
    honest_work_commits,
    stalls_pass,
    work_commits_in_calm,
    no_false_alarm,
    no_false_overload,
]
