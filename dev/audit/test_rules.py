"""Every rule accepts a sound history, and rejects the same history once it is doctored."""

import copy
import re
import unittest
from collections import Counter
from pathlib import Path

import promises
from record import MS, SECOND, Record, places, runs_agree
from rules import RULES, judge
from traffic import SERVICES, add, at_once, read, sleep
from verdicts import PROMISES, Verdicts, is_known_by_chance

A, B, P, Q, R, V = (0, 0, "a"), (1, 0, "b"), (0, 1, "p"), (1, 1, "q"), (1, 1, "r"), (3, 2, "v")
RING = {"ring": 0, "yielding_ring": 0}


class Story:
    """A small trace and its history. Every attempt is born on host 0, and times are in milliseconds."""

    def __init__(self):
        header = {"trace": 1, "hosts": 4, "services": SERVICES, "light_load": True}
        self.trace, self.history = [header], [dict(header)]
        self.run(1, 0, 10, [(add(A, -5), 1, 2, None, 0), (add(B, 5), 3, 4, None, 0)])
        self.run(2, 20, 30, [(read(A), 21, 22, "1.0", -5), (read(B), 23, 24, "1.0", 5)], sums_to_zero=True)
        self.run(3, 40, 50, [(add(A, 1), 41, 42, "1.0", -5), (read(A), 43, 44, "3.0", -4)], must_commit=True)
        self.run(4, 60, 70, [(add(B, 9), 61, 62, "1.0", 5)], {"reason": "requested"}, end="abort")
        self.run(5, 100, 140, [(add(P, 1), 101, 102, None, 0), (add(Q, 1), 110, 130, None, 0)], **RING)
        victim = {"reason": "deadlock", "cycle": ["6.0", "5.0"]}
        self.run(6, 100, 125, [(add(Q, 1), 101, 102, None, 0), (add(P, 1), 111)], victim, **RING)
        self.run(7, 200, 210, [(add(V, 1), 201, 202, None, 0)])
        self.run(8, 1100, 1110, [(read(V), 1101)], {"reason": "failure"})
        self.run(9, 1100, 1110, [(read(R), 1101, 1102, None, 0)], probes=3)
        self.run(10, 3000, 3010, [(read(V), 3001, 3002, None, 0)])
        # These two overlap. Each reads what the other could have written.
        self.run(11, 4000, 4020, [(read(P), 4001, 4002, "5.0", 1), (add(Q, 1), 4003, 4004, "5.0", 1)])
        self.run(12, 4000, 4030, [(read(Q), 4001, 4021, "11.0", 2), (add(P, 1), 4022, 4023, "5.0", 1)])
        self.history[1].update(txn="0.1.1", remembered="committed")
        self.fault = {"fault": "kill", "at_us": SECOND, "hosts": [3], "for_us": SECOND}
        self.trace.append(dict(self.fault))
        finals = {A: ("3.0", -4), B: ("1.0", 5), P: ("12.0", 2), Q: ("11.0", 2), V: (None, 0)}
        self.finals = {
            cell: {"final": dict(zip(("host", "service", "key"), cell)), "saw": saw(*seen)}
            for cell, seen in finals.items()
        }
        self.history += [self.fault, *self.finals.values()]

    def run(self, id, begin, end, ops, abort=None, /, **plan):
        self.trace.append({"id": id, "at_us": begin * MS, "from": 0, "steps": [op[0] for op in ops], **plan})
        ending = {"outcome": "aborted", **abort} if abort else {"outcome": "committed", "commit_us": (end - 1) * MS}
        ops = [
            step | {"sent_us": sent * MS} | ({"done_us": answer[0] * MS, "saw": saw(*answer[1:])} if answer else {})
            for step, sent, *answer in copy.deepcopy(ops)
        ]
        times = {"due_us": begin * MS, "begin_us": begin * MS, "end_us": end * MS}
        self.history.append({"id": id, "try": 0, "from": 0, **times, **ending, "ops": ops})

    def sees(self, id, op, writer, value):
        self.history[id]["ops"][op]["saw"] = saw(writer, value)

    def aborts(self, id, reason):
        self.history[id].update(outcome="aborted", reason=reason)

    def broken_rules(self):
        return judge(Record(self.trace, self.history))


def saw(writer, value):
    return {"writer": writer, "value": value}


def new_findings(story):
    return {rule for rule, found in story.broken_rules().items() if not all(is_known_by_chance(rule, each) for each in found)}


def waits_for_a_resident(story, until_ms):
    story.history[12].update(resident=True, outcome="unknown", resolved="committed", resolved_us=60 * SECOND)
    story.run(13, 5000, until_ms, [(read(P), 5000)], {"reason": "requested"})


def write_skew(story):
    story.sees(12, 0, "5.0", 1)


def slow_detector(story):
    story.history[6]["end_us"] += 4 * SECOND
    story.history[5]["ops"][1]["done_us"] += 4 * SECOND
    story.history[5].update(commit_us=4139 * MS, end_us=4140 * MS)


def misses_votes(story, after_s):
    story.aborts(10, "timeout")
    story.history[10].update(detail="the votes did not come in time", end_us=story.history[10]["commit_us"] + after_s * SECOND)


def committed_after_deadline(story):
    story.trace[10]["timeout_ms"] = 5
    story.history[10].update(commit_us=3500 * MS, end_us=3501 * MS)


def checkpoint(story, heir_commits_at):
    """Transaction 1 goes on, so it holds the cells that 2 reads at 21 ms."""
    times = {"due_us": 0, "begin_us": 9 * MS, "commit_us": heir_commits_at * MS, "end_us": heir_commits_at * MS}
    story.history.append({"id": 1, "try": 1, "from": 0, "heir_of": "1.0", "outcome": "committed", "ops": [], **times})


def doomed_reader(story, *sights, begin=5000):
    ops = [(read(cell), begin + 1, begin + 2, writer, value) for cell, writer, value in sights]
    story.run(13, begin, begin + 10, ops, {"reason": "failure"})


def handler_sees(story, *sights, owner_saw=()):
    story.run(13, 0, 5000, [*owner_saw, (read(sights[0][0]), 3)], {"reason": "failure"})
    story.history.append({"shown_to": "13.0", "sights": [(cell, saw(writer, 0)) for cell, writer in sights]})


def mix_with_a_former_life(story):
    """It read V before the kill, and R from a commit that wrote V afresh."""
    story.run(13, 300, 5010, [(read(V), 301, 302, "7.0", 1), (read(R), 5001, 5002, "14.0", 1)], {"reason": "failure"})
    story.run(14, 3100, 3110, [(add(V, 1), 3101, 3102, None, 0), (add(R, 1), 3103, 3104, None, 0)])


def mix_after_a_checkpoint(story):
    """The heir of 5 should hold P and Q, and sees what 12 made of P."""
    doomed_reader(story, (P, "12.0", 2))
    story.history[-1].update({"id": 5, "try": 1, "heir_of": "5.0"})


def forgotten_write(story):
    ops = [(add(R, 1), 5001, 5002, None, 0), (read(R), 5003, 5004, None, 0)]
    story.run(13, 5000, 5010, ops, {"reason": "failure"})


def close(story, kind, host):
    story.history.append({"fault": kind, "at_us": -1, "hosts": [host]})


def beside(story, kind, hosts, at_s=0, **fields):
    """A fault that lasts for the rest of the story, or nearly."""
    story.history.append({"fault": kind, "at_us": int(at_s * SECOND), "hosts": hosts, "for_us": 20 * SECOND, **fields})


def beside_two_cut_links(story):
    """Host 1 still reaches all."""
    story.history[0]["replica_groups"] = [[0, 1, 2, 3]] * 4
    for link in ([0, 2], [0, 3]):
        beside(story, "cut_link", link, at_s=3)


def heard_late(story, **fields):
    """The other hosts know the outcome 14.5 s after the request to commit."""
    story.history[10].update(outcome="unknown", resolved="committed", resolved_us=17_509 * MS, **fields)


def born_elsewhere(story):
    """The members of the cycle are born on host 2, and wait on hosts 0 and 1."""
    story.history[5]["from"] = story.history[6]["from"] = 2


def amid_changes(story, *later_groups):
    """Six hosts, whose groups are seen before the story and after it. Hosts 4 and 5 guard only each other at first."""
    story.history[0].update(hosts=6, fleet_changes=True, driver="live")
    groups = {str(host): [0, 1, 2, 3] if host < 4 else [2, 3, 4, 5] for host in range(6)}
    story.history.append({"groups": groups, "at_us": 0})
    story.history.append({"groups": groups | {str(group[0]): group for group in later_groups}, "at_us": 30 * SECOND})


def plain_select_loses_its_row(story):
    story.history[0]["services"] = [service | {"sql": True} for service in SERVICES]
    story.history[2].update(commit_us=51 * MS, end_us=52 * MS)


def mishap_befalls(story, id):
    story.trace[id]["steps"][0]["http"] = "unanswered"


def restore(story, at_ms, *sights):
    """A cut that took 10 ms."""
    times = {"time_us": at_ms * MS, "end_us": (at_ms + 10) * MS}
    story.history.append({"cut": 1, **times, "absent_hosts": [], "restored": [[list(cell), saw(*seen)] for cell, *seen in sights]})


def deliver(story, *events):
    """Attempts 13 and 14 commit events, and 15 aborts. Each delivery is an attempt, a part and an id."""
    cell = 2, 0, "published:"
    story.history[0].update(has_relays=True)
    for id, before, abort in ((13, None, None), (14, "13.0", None), (15, "14.0", {"reason": "requested"})):
        story.run(id, id * 400, id * 400 + 9, [(add(cell, 1), id * 400 + 1, id * 400 + 2, before, id - 13)], abort, **{"end": "abort"} if abort else {})
    address = dict(zip(("host", "service", "key"), cell))
    story.history.append({"final": address, "saw": saw("14.0", 2)})
    for id, part, event_id in events:
        story.history.append({"delivered": address | saw(f"{id}.0", id - 12) | {"part": part}, "event_id": event_id})


def order(story, answers, *effects):
    story.history.append({"order": "tea", "answers": answers, "effects": [saw(*each) for each in effects]})


def plan(story, id, begin, end, ops, abort=None, **fields):
    """Its calls are sent together, and it has no `commit_us`."""
    story.run(id, begin, end, ops, abort, plan=True)
    story.history[-1].pop("commit_us", None)
    story.history[-1].update({"plan": True, "txn": f"0.1.{id}", "admitted_us": begin * MS} | fields)


def ends_as(story, cell, writer, value):
    story.history[:] = [line for line in story.history if line is not story.finals.get(cell)]
    story.finals[cell] = {"final": dict(zip(("host", "service", "key"), cell)), "saw": saw(writer, value)}
    story.history.append(story.finals[cell])


def blind_plan(story, id=13, begin=5000, value=-2):
    """It adds 2 to A, and commits without its replies."""
    beside(story, "cut", [0], at_s=5, for_us=MS)
    story.trace.append(dict(story.history[-1]))
    plan(story, id, begin, begin + 10, [(add(A, 2), begin)], outcome="unknown", resolved="committed", resolved_us=(begin + 20) * MS)
    ends_as(story, A, f"{id}.0", value)


def two_blind_plans(story, value=0):
    blind_plan(story)
    blind_plan(story, 14, 5005, value)


def early_conflict(story, early_locks=True, begin=5000, detail="it took a lock early from a plan that has not committed"):
    """Plan 13 times out, and plan 14 was behind it."""
    for header in (story.trace[0], story.history[0]):
        header["services"] = [service | {"early_locks": early_locks} for service in SERVICES]
    plan(story, 13, 5000, 5010, [(add(A, 1), 5000)], {"reason": "timeout"})
    story.trace[-1]["timeout_ms"] = 10
    plan(story, 14, begin, begin + 10, [(add(A, 1), begin)], {"reason": "conflict", "detail": detail})


def early_sight(story, early_locks=True, **fields):
    early_conflict(story, early_locks)
    story.history.append({"shown_to": "14.0", "sights": [(A, saw("13.0", -3))], **fields})


def nameless_member(story, birth=0, is_plan=True):
    """The other member of the cycle is a plan whose owner never heard its id."""
    story.history[5]["plan"] = story.trace[5]["plan"] = is_plan
    story.history[6].update(txn="0.1.6", cycle_txns=["0.1.6", f"{birth}.1.5"])
    del story.history[6]["cycle"]


def snapshot(story, begin, *sights):
    """It reads long after all writers have ended."""
    story.run(13, begin, 5010, [(read(cell), 5001, 5002, writer, value) for cell, writer, value in sights])
    story.history[-1]["snapshot"] = True
    story.trace[-1]["steps"] = [at_once(story.trace[-1]["steps"])]


def remote_owner_hears_late(story, *paused):
    """Its owner is on host 0, and it is born on host 4, of another group."""
    heard_late(story, txn="4.1.1")
    story.history[0].update(hosts=8, replica_groups=[[0, 1, 2, 3]] * 4 + [[4, 5, 6, 7]] * 4)
    beside(story, "pause", list(paused), at_s=3)


def with_a_list(story, others, step, abort=None, *answer):
    """For a service that the rest of the story does not use."""
    for header in (story.trace[0], story.history[0]):
        header["services"] = [*SERVICES, SERVICES[0] | {"others": others}]
    story.run(13, 9000, 9010, [(step, 9001, *answer)], abort)


def conflicts_blame_each_other(story):
    early_conflict(story)
    story.history[-2].update(reason="conflict", detail=story.history[-1]["detail"])


def sight_of_an_old_abort(story):
    early_conflict(story, begin=9000)
    story.history.append({"shown_to": "14.0", "sights": [(A, saw("13.0", -3))]})


def slow_plan(story):
    plan(story, 13, 5000, 14_000, [(add(A, 2), 5000, 14_000, "3.0", -4)])


def plan_past_its_deadline(story):
    story.run(13, 4900, 8000, [(add(A, 1), 4901, 4902, "3.0", -4)])
    plan(story, 14, 5000, 8010, [(add(A, 1), 5000, 8010, "13.0", -3)])
    story.trace[-1]["timeout_ms"] = 100


def handler_sees_half_a_blind_plan(story):
    blind_plan(story)
    story.history[-2]["ops"].append(add(B, 2) | {"sent_us": 5000 * MS})
    ends_as(story, B, "13.0", 7)
    story.run(14, 5000, 5030, [(read(A), 5001)], {"reason": "failure"})
    story.history.append({"shown_to": "14.0", "sights": [(A, saw("13.0", -2)), (B, saw("1.0", 5))]})


def failure_beside_a_move_of_its_guardians_service(story):
    story.run(13, 9000, 9010, [(read((2, 0, "z")), 9001)], {"reason": "failure"})
    story.history[-1]["from"] = 2
    story.history.append({"fault": "move", "at_us": 8 * SECOND, "for_us": MS, "hosts": [0, 1]})


LISTED, REFUSED = (1, 3, "l"), {"reason": "vetoed", "detail": "root of host 0 may not call it"}
EVENTS = (13, 0, "a"), (13, 1, "b"), (14, 0, "c"), (14, 1, "d")

DOCTORINGS = [
    ("cuts_hold_only_commits", lambda story: restore(story, 80, (B, "4.0", 14))),
    ("cuts_hold_only_commits", lambda story: restore(story, 80, (B, "1.0", 10))),
    ("cuts_are_consistent", lambda story: restore(story, 5, (A, "1.0", -5), (B, None, 0))),
    ("cuts_are_consistent", lambda story: restore(story, 4019, (P, "12.0", 2), (Q, "5.0", 1))),
    ("cuts_match_their_times", lambda story: restore(story, 51, (A, "1.0", -5))),
    ("cuts_match_their_times", lambda story: restore(story, 38, (A, "3.0", -4))),
    ("events_are_those_of_commits", lambda story: deliver(story, *EVENTS[:3])),
    ("events_are_those_of_commits", lambda story: deliver(story, *EVENTS, (15, 0, "e"))),
    ("events_keep_their_ids_and_order", lambda story: deliver(story, *EVENTS[2:], *EVENTS)),
    ("events_keep_their_ids_and_order", lambda story: deliver(story, EVENTS[1], *EVENTS)),
    ("events_keep_their_ids_and_order", lambda story: deliver(story, *EVENTS, (14, 1, "e"))),
    ("events_keep_their_ids_and_order", lambda story: deliver(story, *EVENTS[:3], (14, 1, "a"))),
    ("orders_take_effect_once", lambda story: order(story, ["x", "y"], ("y", 1), ("y", 1))),
    ("orders_take_effect_once", lambda story: order(story, ["y", "y"], ("y", 2), ("y", 2))),
    ("orders_take_effect_once", lambda story: order(story, ["y", "y"], ("y", 1), (None, 0))),
    ("header_is_repeated", lambda story: story.history[0].pop("light_load")),
    ("every_try_is_listed", lambda story: story.history.pop(2)),
    ("every_try_is_listed", lambda story: story.trace[8].update(retries=1)),
    ("fields_agree", lambda story: story.history[1].update(due_us=-1)),
    ("fields_agree", lambda story: story.history[1].pop("commit_us")),
    ("fields_agree", lambda story: story.history[6].update(reason="timeout")),
    ("steps_are_followed", lambda story: story.history[1]["ops"].pop()),
    ("steps_are_followed", lambda story: story.trace[1]["steps"].insert(1, sleep(5 * MS))),
    ("steps_are_followed", lambda story: story.trace[1]["steps"][0].update(then=[read(R)])),
    ("written_cells_have_finals", lambda story: story.history.pop()),
    ("faults_land_on_time", lambda story: story.fault.update(at_us=1031 * MS)),
    ("faults_land_on_time", lambda story: story.fault.update(for_us=900 * MS)),
    ("faults_are_real", lambda story: story.history[8]["ops"][0].update(done_us=1102 * MS, saw=saw(None, 0))),
    ("faults_are_real", lambda story: beside(story, "cut_link", [0, 1])),
    ("only_commits_are_seen", lambda story: story.finals[B].update(saw=saw("4.0", 14))),
    ("only_commits_are_seen", lambda story: story.history[12]["ops"][0].update(done_us=4010 * MS)),
    ("values_add_up", lambda story: story.finals[B].update(saw=saw("1.0", 10))),
    ("no_update_is_lost", lambda story: story.sees(3, 0, None, 0)),
    ("commits_last", lambda story: story.finals[A].update(saw=saw("1.0", -5))),
    ("commits_last", lambda story: story.finals[B].update(saw=saw(None, 0))),
    ("commits_last", lambda story: story.fault.update(hosts=[2])),  # Then the volatile cell has no excuse.
    ("reads_are_fresh", lambda story: story.sees(4, 0, None, 0)),
    ("reads_are_fresh", lambda story: (story.sees(3, 0, None, 0), story.history[3].update(on_old_copy=True))),
    ("old_copies_tell_nothing_stale", lambda story: (story.sees(4, 0, None, 0), story.history[4].update(on_old_copy=True))),
    ("commits_kept_their_locks", lambda story: story.history[2].update(commit_us=51 * MS, end_us=52 * MS)),
    ("volatile_state_dies", lambda story: story.sees(10, 0, "7.0", 1)),
    ("commits_see_their_own_writes", lambda story: story.sees(3, 1, "1.0", -5)),
    ("strictly_serializable", write_skew),
    ("strictly_serializable", lambda story: (story.sees(2, 0, None, 0), story.sees(2, 1, None, 0))),
    ("books_balance", lambda story: story.sees(2, 1, None, 0)),
    ("doomed_readers_see_no_mix", lambda story: (story.sees(2, 1, None, 0), story.aborts(2, "failure"))),
    ("no_owner_sees_a_mix", lambda story: (story.sees(2, 1, None, 0), story.aborts(2, "failure"))),
    ("no_owner_sees_a_mix", lambda story: doomed_reader(story, (B, None, 0), (A, "3.0", -4))),  # 1 is before 3.
    ("no_owner_sees_a_mix", lambda story: doomed_reader(story, (Q, "5.0", 1), (P, "12.0", 2))),
    ("no_owner_sees_a_mix", mix_with_a_former_life),
    ("no_owner_sees_a_mix", mix_after_a_checkpoint),
    ("aborts_see_their_own_writes", forgotten_write),
    ("rejections_are_true", lambda story: story.history[4].update(rejected_us=69 * MS) or story.sees(4, 0, None, 0)),
    ("victims_were_in_a_cycle", lambda story: story.history[6].update(cycle=["6.0", "1.0"])),
    ("victims_were_in_a_cycle", lambda story: story.history[5]["ops"][1].update(done_us=110 * MS)),
    ("cycles_are_broken", slow_detector),
    ("cycles_are_broken", lambda story: (slow_detector(story), born_elsewhere(story), beside(story, "cut_link", [0, 1]))),
    ("cycles_are_broken", lambda story: (slow_detector(story), beside(story, "cut", [0, 1]))),
    ("cycles_are_broken", lambda story: (slow_detector(story), beside(story, "slow_disk", [1], fsync_us=MS))),
    ("cycles_are_broken", lambda story: (slow_detector(story), beside(story, "kill_service", [1], service=0))),
    ("cycles_are_broken", lambda story: (slow_detector(story), beside(story, "pause", [1], at_s=3.5))),
    ("rings_lose_only_victims", slow_detector),
    ("rings_lose_only_victims", lambda story: story.aborts(6, "timeout")),
    ("rings_lose_only_victims", lambda story: story.aborts(6, "conflict")),
    ("no_ring_ends_by_yielding", slow_detector),
    ("no_ring_ends_by_yielding", lambda story: story.aborts(6, "timeout")),
    ("no_ring_ends_by_yielding", lambda story: story.history[6].update(reason="conflict", end_us=212 * MS)),
    ("no_ring_ends_by_yielding", lambda story: story.history[6].update(reason="overload", end_us=212 * MS)),
    ("nobody_yields", lambda story: story.aborts(8, "conflict")),
    ("deadlines_are_kept", lambda story: story.aborts(8, "timeout")),
    ("deadlines_are_kept", committed_after_deadline),
    ("deadlines_are_kept", lambda story: misses_votes(story, after_s=3)),
    ("deadlines_are_kept", lambda story: (misses_votes(story, after_s=2), beside(story, "pause", [0]))),
    ("decided_in_5_s", lambda story: story.history[10].update(end_us=8010 * MS)),
    ("decided_in_5_s", lambda story: story.history[10].update(end_us=8010 * MS, decided_us=4000 * MS)),
    ("decided_in_5_s", lambda story: story.history[10].update(end_us=9000 * MS, decided_us=8010 * MS, on_old_copy=True)),
    ("decided_in_5_s", lambda story: story.history[10].update(outcome="unknown")),
    ("decided_in_5_s", lambda story: (heard_late(story), beside(story, "cut", [0], at_s=3))),
    ("decided_in_5_s", lambda story: (heard_late(story), beside(story, "cut", [1, 2, 3], at_s=3))),
    ("decided_in_5_s", lambda story: (heard_late(story), beside(story, "cut_link", [0, 1], at_s=3))),
    ("decided_in_5_s", lambda story: (heard_late(story), beside_two_cut_links(story))),
    ("decided_in_5_s", lambda story: (heard_late(story, informants=[1]), beside(story, "cut", [0], at_s=3))),
    ("unasked_outcomes_come_in_5_s", lambda story: waits_for_a_resident(story, 10_001)),
    ("locks_are_freed_in_5_s", lambda story: story.history[9].update(commit_us=6101 * MS, end_us=6102 * MS)),
    ("work_commits_in_calm", lambda story: story.history[0].update(commits_in_calm=0.9)),
    ("stalls_pass", lambda story: story.trace[4].update(after_a_stall=True)),
    ("no_handler_sees_a_mix", lambda story: handler_sees(story, (A, None), (B, "1.0"))),
    ("no_handler_sees_a_mix", lambda story: handler_sees(story, (B, "4.0"))),
    ("no_handler_sees_a_mix", lambda story: handler_sees(story, (B, "1.0"), owner_saw=[(read(A), 1, 2, None, 0)])),
    ("honest_work_commits", lambda story: story.aborts(3, "deadlock")),
    ("no_false_alarm", lambda story: story.aborts(9, "failure")),
    ("no_false_alarm", lambda story: story.aborts(9, "conflict")),
    ("no_false_alarm", lambda story: (story.aborts(9, "failure"), amid_changes(story, [5, 1, 3, 4]))),
    ("no_false_alarm", lambda story: (story.aborts(9, "failure"), mishap_befalls(story, 8))),
    ("no_false_alarm", lambda story: (story.aborts(9, "failure"), story.history[0].update(unsound_transport=True))),
    ("decided_in_5_s", lambda story: (heard_late(story), amid_changes(story), beside(story, "pause", [4, 5]))),
    ("slow_decisions_can_be_judged", lambda story: (heard_late(story), story.history[0].update(hosts=6))),
    ("commits_kept_their_locks", plain_select_loses_its_row),
    ("no_false_overload", lambda story: story.aborts(2, "overload")),
    ("heirs_keep_locks", lambda story: checkpoint(story, 25)),
    ("outcomes_are_remembered", lambda story: story.history[1].update(remembered="aborted")),
    ("outcomes_are_remembered", lambda story: story.history[1].update(remembered=None)),
    ("outcomes_are_remembered", lambda story: story.history[4].update(txn="0.1.4", remembered="committed")),
    ("closed_hosts_stay_closed", lambda story: close(story, "drain", 0)),
    ("closed_hosts_stay_closed", lambda story: close(story, "remove", 1)),
    ("expectations_are_met", lambda story: story.history.append({"expect": "x", "at_us": 0, "wanted": 0, "got": 1})),
    ("only_commits_are_seen", lambda story: (blind_plan(story), story.history[-2].update(resolved="aborted"))),
    ("only_commits_are_seen", lambda story: (blind_plan(story), story.sees(3, 0, "13.0", -2))),
    ("blind_writes_count", lambda story: (blind_plan(story), ends_as(story, A, "3.0", -4))),
    ("blind_writes_count", lambda story: blind_plan(story, value=0)),
    ("blind_writes_count", lambda story: two_blind_plans(story, value=-2)),
    ("blind_writes_count", lambda story: (two_blind_plans(story), story.run(15, 6000, 6010, [(read(A), 6001, 6002, "3.0", -4)]))),
    ("reads_are_fresh", lambda story: (blind_plan(story), story.run(15, 6000, 6010, [(read(A), 6001, 6002, "3.0", -4)]))),
    ("nobody_yields", lambda story: early_conflict(story, early_locks=False)),
    ("nobody_yields", lambda story: early_conflict(story, begin=6000)),
    ("nobody_yields", lambda story: early_conflict(story, detail="it yields")),
    ("nobody_yields", lambda story: (early_conflict(story), story.history[-2].pop("plan"))),
    ("no_handler_sees_a_mix", lambda story: early_sight(story, early_locks=False)),
    ("no_handler_sees_a_mix", lambda story: early_sight(story, confirmed_us=5005 * MS)),
    ("no_handler_sees_a_mix", lambda story: early_sight(story, sights=[(B, saw("1.0", 5)), (A, saw("13.0", -3))])),
    ("decided_in_5_s", lambda story: plan(story, 13, 5000, 10_010, [(read(R), 5000, 10_010, None, 0)])),
    ("decided_in_5_s", lambda story: (blind_plan(story), story.history[-2].update(resolved_us=10_011 * MS))),
    ("decided_in_5_s", lambda story: remote_owner_hears_late(story, 1, 2)),
    ("victims_were_in_a_cycle", lambda story: nameless_member(story, birth=1)),
    ("victims_were_in_a_cycle", lambda story: nameless_member(story, is_plan=False)),
    ("victims_were_in_a_cycle", lambda story: (nameless_member(story), story.history[5]["ops"][1].update(done_us=110 * MS))),
    ("fields_agree", lambda story: story.history[1].update(txn="2.1.1")),
    ("reads_are_fresh", lambda story: snapshot(story, 60, (A, "1.0", -5))),
    ("strictly_serializable", lambda story: snapshot(story, 0, (A, "1.0", -5), (B, None, 0))),
    ("rights_are_kept", lambda story: with_a_list(story, "read", add(LISTED, 1), None, 9002, None, 0)),
    ("rights_are_kept", lambda story: with_a_list(story, "read", read(LISTED, add(B, 1)), None, 9002, None, 0)),
    ("rights_are_kept", lambda story: with_a_list(story, "none", read(LISTED), REFUSED, 9002, None, 0)),
    ("nobody_is_refused_wrongly", lambda story: with_a_list(story, "read", read(LISTED), REFUSED)),
    ("nobody_is_refused_wrongly", lambda story: with_a_list(story, "none", read(B, add(LISTED, 1)), REFUSED)),
    ("nobody_yields", conflicts_blame_each_other),
    ("no_handler_sees_a_mix", sight_of_an_old_abort),
    ("no_handler_sees_a_mix", handler_sees_half_a_blind_plan),
    ("decided_in_5_s", lambda story: (slow_plan(story), story.run(14, 6000, 14_010, [(read(A), 6001, 14_001, "13.0", -2)]))),
    ("decided_in_5_s", lambda story: (slow_plan(story), beside(story, "kill", [2], at_s=4.5))),
    ("deadlines_are_kept", plan_past_its_deadline),
    ("no_false_alarm", failure_beside_a_move_of_its_guardians_service),
    ("enough_happened", lambda story: story.history[0].update(needs={"deadlocks": 2})),
]


class Rules(unittest.TestCase):
    def test_the_sound_history_passes(self):
        self.assertEqual(Story().broken_rules(), {})

    def test_sound_cuts_events_and_orders_pass(self):
        story = Story()
        story.history[0].update(driver="live")
        restore(story, 45, (A, "1.0", -5), (B, "1.0", 5), (P, None, 0))
        restore(story, 45, (A, "3.0", -4), (B, "1.0", 5))
        deliver(story, *EVENTS[:3], *EVENTS)
        order(story, ["y", "y"], ("y", 1), ("y", 1))
        self.assertEqual(story.broken_rules(), {})

    def test_what_plans_snapshots_and_lists_of_callers_allow_passes(self):
        for index, sound in enumerate([
            blind_plan,
            two_blind_plans,
            early_conflict,
            nameless_member,
            early_sight,
            lambda story: snapshot(story, 35, (A, "1.0", -5), (B, "1.0", 5)),
            lambda story: with_a_list(story, "none", read(LISTED), REFUSED),
            lambda story: with_a_list(story, "read", read(LISTED), None, 9002, None, 0),
        ]):
            with self.subTest(index=index):
                sound(story := Story())
                self.assertEqual(story.broken_rules(), {})

    def test_a_snapshot_may_fail_to_open_only_for_the_birth_host_of_a_writer_in_its_stores(self):
        for written, is_excused in ((B, True), (R, False)):
            story = Story()
            story.run(13, 1100, 1110, [], {"reason": "failure"}, steps=[read(B)])
            story.history[-1]["snapshot"] = True
            story.run(14, 900, 1105, [(add(written, 1), 901)], {"reason": "failure"})
            story.history[-1]["txn"] = "3.1.1"
            self.assertEqual("no_false_alarm" not in story.broken_rules(), is_excused)

    def test_a_decision_waits_for_the_group_of_its_birth_host(self):
        remote_owner_hears_late(story := Story(), 5, 6)
        self.assertNotIn("decided_in_5_s", story.broken_rules())

    def test_a_plan_is_not_late_while_it_may_wait_for_a_lock(self):
        story = Story()
        story.run(13, 4900, 9000, [(add(R, 1), 4901, 4902, None, 0)], {"reason": "requested"}, end="abort")
        plan(story, 14, 5000, 10_010, [(read(R), 5000, 10_010, None, 0)])
        self.assertNotIn("decided_in_5_s", story.broken_rules())

    def test_a_replayed_move_excuses_the_callers_of_its_service_for_a_while(self):
        for at_ms, is_excused in ((1100, True), (-9000, False)):
            story = Story()
            story.aborts(9, "failure")
            story.history[9]["from"] = 1
            story.history[0]["services"] = [SERVICES[0], SERVICES[1] | {"standbys": 1}, SERVICES[2]]
            story.history.append({"fault": "move", "at_us": at_ms * MS, "for_us": MS, "hosts": [0], "service": 1})
            self.assertEqual("no_false_alarm" not in story.broken_rules(), is_excused)

    def test_the_needless_veto_of_a_late_call_is_a_new_finding(self):
        first, later = read(B, add(A, 1)), at_once([read(P), read(R, read(A))])
        others = [first, read(R, read(A))], [at_once([read(Q), first]), later], [first, read(R, read(A), at_once([read(P), read(Q)]))]
        for steps in ([first, later], *others):
            story = Story()
            story.run(13, 9000, 9010, [], {"reason": "vetoed", "detail": 'two parallel calls both lead to "a"'}, steps=steps)
            self.assertIn("no_false_alarm", new_findings(story))

    def test_each_doctored_history_fails(self):
        for index, (rule, doctor) in enumerate(DOCTORINGS):
            with self.subTest(rule=rule, index=index):
                story = Story()
                doctor(story)
                self.assertIn(rule, story.broken_rules())

    def test_no_rule_is_left_out(self):
        self.assertEqual({rule for rule, _ in DOCTORINGS}, {rule.__name__ for rule in RULES})

    def test_every_rule_has_a_verdict(self):
        listed = {rule for _, rules in PROMISES.values() for rule in rules.split()}
        self.assertEqual({rule.__name__ for rule in RULES} - listed, set())

    def test_every_saved_promise_has_a_verdict(self):
        page = (Path(__file__).parents[2] / "dev/audit/promises.md").read_text()
        saved = {int(number) for number in re.findall(r"^\| P(\d+) \|", page, flags=re.M)}
        self.assertEqual(saved, set(range(1, promises.COUNT + 1)))
        verdicts = Verdicts()
        verdicts.add("hail", Counter(deadlocks=1), {"reads_are_fresh": ["stale"]})
        lines = {line.split()[0]: line.split()[1] for line in promises.lines(verdicts)}
        self.assertEqual([lines[each] for each in ("P3", "P4", "P5", "P36")], ["held", "unproved", "BROKEN", "unchecked"])

    def test_a_known_issue_hides_no_other_failure(self):
        known = "at 9, which work again was [False, False, False, False], not [True, True, True, True]"
        for found, is_expected in (([known], True), ([known, "at 9, the exit code was 1, not 0"], False), ([], False)):
            verdicts = Verdicts()
            verdicts.add("stopped_hosts_wait_for_nobody", Counter(), {"expectations_are_met": found} if found else {})
            self.assertEqual(not verdicts.surprises(), is_expected)

    def test_the_known_wait_after_a_blackout_hides_no_longer_wait_and_no_other_failure(self):
        known = {
            "decided_in_5_s": ["1.0 was undecided for 6940305 with a majority in reach"],
            "locks_are_freed_in_5_s": ["2.7 got the locks of host 4 at 10510396: None"],
            "no_false_alarm": ["3.0 at 7392711: failure: host 0 is not open: starting: waiting to hear from its guardians"],
        }
        for old, new in (("", ""), ("6940305", "16940305"), ("10510396", "inf"), ("7392711", "25392711"), ("is not open", "is silent")):
            verdicts = Verdicts()
            found = {rule: [each.replace(old, new)] for rule, [each] in known.items()}
            verdicts.add("blackout_leaves_one_down_by_default", Counter(), found)
            self.assertEqual(bool(verdicts.surprises()), old != new)

    def test_a_known_issue_that_is_met_by_chance_fails_no_run_but_breaks_its_promise(self):
        story, verdicts = Story(), Verdicts()
        handler_sees(story, (B, None), (A, "1.0"))
        beside(story, "revert", [1], at_s=1)
        verdicts.add("hail", Counter(), {"no_handler_sees_a_mix": story.broken_rules()["no_handler_sees_a_mix"]})
        self.assertEqual(verdicts.surprises(), [])
        self.assertIn("P1   BROKEN in hail", promises.lines(verdicts))

    def test_a_short_fault_does_not_excuse_votes_that_hang(self):
        for for_ms, is_wrong in ((100, True), (1900, True), (2500, False)):
            story = Story()
            misses_votes(story, after_s=3)
            beside(story, "pause", [0], at_s=3, for_us=for_ms * MS)
            self.assertEqual("deadlines_are_kept" in story.broken_rules(), is_wrong)

    def test_a_residents_locks_may_stay_for_five_seconds_or_while_there_is_no_majority(self):
        for until_ms, paused in ((10_000, []), (12_000, [1, 2])):
            story = Story()
            waits_for_a_resident(story, until_ms)
            beside(story, "pause", paused, at_s=4)
            self.assertNotIn("unasked_outcomes_come_in_5_s", story.broken_rules())

    def test_on_a_slow_network_a_refusal_is_as_quick_as_a_call_that_met_nobody(self):
        for slowest_ms, refused_ms, has_waited in ((170, 165, False), (170, 175, True), (400, 255, False), (400, 265, True)):
            story = Story()
            story.trace[0]["round_trip_ms"] = "80"
            story.history[6].update(reason="overload", end_us=(111 + refused_ms) * MS)
            story.history[6]["ops"][1]["host"] = 1
            story.history[1]["ops"][1]["done_us"] = (3 + slowest_ms) * MS
            for id in (6, 7, 9):
                story.history[id]["ops"][0]["done_us"] = story.history[id]["ops"][0]["sent_us"] + 160 * MS
            self.assertEqual("no_ring_ends_by_yielding" in story.broken_rules(), has_waited)

    def test_a_handler_may_see_an_earlier_state(self):
        story = Story()
        handler_sees(story, (A, "1.0"), (B, "1.0"), (P, None))
        self.assertNotIn("no_handler_sees_a_mix", story.broken_rules())

    def test_a_line_may_end_before_others_read(self):
        story = Story()
        checkpoint(story, 15)
        self.assertNotIn("heirs_keep_locks", story.broken_rules())

    def test_a_history_alone_is_judged_within_its_clock_error(self):
        story = Story()
        self.assertEqual(judge(Record(None, story.history)), {})
        story.sees(4, 0, None, 0)  # 51 ms after the acknowledgement.
        for error_ms, is_stale in ((50, True), (52, False)):
            story.history[0]["clock_error_us"] = error_ms * MS
            self.assertEqual("reads_are_fresh" in judge(Record(None, story.history)), is_stale)

    def test_commits_that_share_nothing_have_no_order(self):
        story = Story()
        doomed_reader(story, (A, "1.0", -5), (P, "12.0", 2))
        self.assertNotIn("no_owner_sees_a_mix", story.broken_rules())

    def test_without_the_trace_a_refused_retry_needs_the_hosts_of_its_earlier_tries(self):
        for id, ops, is_false in ((8, [], False), (4, [], True), (8, [read(R) | {"sent_us": 1201 * MS}], True)):
            story = Story()
            times = {"begin_us": 1200 * MS, "end_us": 1210 * MS}
            story.history.append(story.history[id] | {"try": 1, "reason": "failure", "ops": ops, **times})
            self.assertEqual("no_false_alarm" in judge(Record(None, story.history)), is_false)

    def test_a_machine_that_is_replaced_in_its_sleep_leaves_the_answer_to_the_others(self):
        for only_paused, decided_ms, is_late in ((True, 4000, False), (True, 8010, True), (False, 4000, True)):
            story = Story()
            story.history[10].update(end_us=11 * SECOND, decided_us=decided_ms * MS)
            beside(story, "kill", [0], at_s=3.01, only_paused=only_paused)
            self.assertEqual("decided_in_5_s" in story.broken_rules(), is_late)

    def test_a_move_or_a_mishap_excuses_the_attempts_that_it_befalls(self):
        for excuse in (lambda story: amid_changes(story, [1, 2, 3, 4]), lambda story: mishap_befalls(story, 9)):
            story = Story()
            story.aborts(9, "failure")
            excuse(story)
            self.assertNotIn("no_false_alarm", story.broken_rules())

    def test_a_veto_of_parallel_calls_is_true_only_if_their_handlers_meet_at_its_key(self):
        def through(step):
            return read(P) | {"then": [step]}

        for steps, is_false in (
            ([at_once([through(add(R, 1)), read(R)])], False),
            ([at_once([through(read(R)), read(R)])], True),
            ([at_once([add(R, 1), read(R)])], True),
            ([at_once([through(add(Q, 1)), read(Q)])], True),
            ([through(add(R, 1)), read(R)], True),
        ):
            story = Story()
            story.aborts(9, "vetoed")
            story.history[9]["detail"] = 'two parallel calls by flow 0 of the owner both lead to "r"'
            story.trace[9]["steps"] = steps
            self.assertEqual("no_false_alarm" in story.broken_rules(), is_false, steps)

    def test_a_decision_may_wait_for_a_majority(self):
        story = Story()
        story.history[10].update(end_us=12 * SECOND)
        story.history.append({"fault": "pause", "at_us": 3 * SECOND, "hosts": [1, 2], "for_us": 5 * SECOND})
        self.assertNotIn("decided_in_5_s", story.broken_rules())

    def test_a_group_that_is_cut_in_halves_has_no_majority(self):
        story = Story()
        heard_late(story)
        beside(story, "cut", [0, 1], at_s=3)
        self.assertNotIn("decided_in_5_s", story.broken_rules())

    def test_a_recorder_that_can_ask_only_the_minority_cannot_judge_the_majority(self):
        for informants, is_late in (([4], False), ([4, 2], True)):
            story = Story()
            story.history[0].update(hosts=5, replica_groups=[[0, 1, 2, 3]] * 5)
            heard_late(story, informants=informants)
            beside(story, "cut", [0, 4], at_s=3)
            self.assertEqual("decided_in_5_s" in judge(Record(None, story.history)), is_late)

    def test_three_replicas_spare_one_unless_another_has_restarted(self):
        for group, is_late in (([0, 1, 2], True), ([0, 1, 3], False)):  # Host 3 has been killed.
            story = Story()
            story.history[0]["replica_groups"] = [group] * 4
            heard_late(story)
            beside(story, "cut", [0], at_s=1.5)
            self.assertEqual("decided_in_5_s" in story.broken_rules(), is_late)

    def test_a_cycle_may_stand_while_its_own_calls_are_stopped(self):
        for kind, hosts, fields in (("cut_link", [1, 2], {}), ("pause", [1], {}), ("kill_service", [1], {"service": 1})):
            story = Story()
            slow_detector(story)
            born_elsewhere(story)
            beside(story, kind, hosts, **fields)
            self.assertNotIn("cycles_are_broken", story.broken_rules())

    def test_a_nested_call_waits_only_once_its_handler_has_slept(self):
        other, wanted = (2, 0, "n"), add(P, 1)
        for steps, is_late in (
            ([read(other, sleep(1020 * MS), wanted)], False),
            ([read(other, sleep(1010 * MS), wanted)], True),
            ([read(other, wanted, sleep(2 * SECOND))], True),
            ([read(other, at_once([sleep(2 * SECOND), wanted]))], True),
            ([sleep(2 * SECOND), read(other, wanted)], True),
        ):
            story = Story()
            slow_detector(story)
            story.trace[6]["steps"][1:] = steps
            self.assertEqual("cycles_are_broken" in story.broken_rules(), is_late, steps)

    def test_no_revert_excuses_a_repeated_id(self):
        for attempt, txn, has_relays in ((8, "0.1.1", False), (4, "0.1.1", False), (8, "0.1.2", True)):
            story = Story()
            story.history[0].update(has_relays=has_relays)
            story.history[attempt].update(txn=txn, remembered="committed")
            beside(story, "revert", [0], at_s=1 if has_relays else 0.015)
            self.assertIn("outcomes_are_remembered", new_findings(story))

    def test_a_handlers_mix_is_a_known_issue_only_on_or_below_a_reverted_machine(self):
        for reverted, at_s, is_wrong in ((0, 1, False), (1, 1, False), (2, 1, True), (1, 6, True)):
            story = Story()
            handler_sees(story, (B, None), (A, "1.0"))
            beside(story, "revert", [reverted], at_s=at_s)
            self.assertIn("no_handler_sees_a_mix", story.broken_rules())
            self.assertEqual("no_handler_sees_a_mix" in new_findings(story), is_wrong)

    def test_an_old_copy_excuses_no_handlers_mix(self):
        story = Story()
        handler_sees(story, (B, None), (A, "1.0"))
        for attempt in Record(story.trace, story.history).attempts:
            attempt["on_old_copy"] = True
        beside(story, "kill", [0, 1], at_s=1, only_paused=True)
        self.assertIn("no_handler_sees_a_mix", new_findings(story))

    def test_only_a_later_last_resort_at_its_birth_host_makes_an_abort_or_a_reader_unknown(self):
        abort, reader, writer = 4, 2, 1
        for id, said, changed, is_wrong in (
            (abort, "unknown", {}, False),
            (reader, "unknown", {}, False),
            (writer, "unknown", {}, True),
            (abort, None, {}, True),
            (abort, "committed", {}, True),
            (abort, "unknown", {"code": 1}, True),
            (abort, "unknown", {"at_us": 0}, True),
            (abort, "unknown", {"command": ["refound", 1]}, True),
            (abort, "unknown", {"command": ["reopen", 0]}, True),
        ):
            story = Story()
            story.history[id].update(txn=f"0.1.{id}", remembered=said)
            story.history.append({"command": ["refound", 0, "--accept-data-loss"], "at_us": 9 * SECOND, "code": 0} | changed)
            self.assertEqual("outcomes_are_remembered" in story.broken_rules(), is_wrong, (id, said, changed))

    def test_no_owner_may_hear_of_a_failure_after_its_commit(self):
        for op in ("read", "add"):
            commit = {"commit_us": 1, "outcome": "committed", "ops": [{"op": op, "saw": 1}]}
            failure = commit | {"outcome": "aborted", "reason": "failure"}
            self.assertTrue(runs_agree([commit, commit]) and runs_agree([failure, failure]))
            self.assertFalse(runs_agree([commit, failure]))
            self.assertFalse(runs_agree([failure, commit]))
            self.assertFalse(runs_agree([commit, failure | {"reason": "vetoed"}]))
            self.assertFalse(runs_agree([commit, commit | {"ops": [{"op": op, "saw": 2}]}]))

    def test_a_cell_may_be_served_only_by_the_hosts_on_its_services_list(self):
        header = {"named": [{"service": 1, "hosts": [4, 0]}]}
        found = [places(header, each) for each in ((0, 1, "k"), (0, 0, "k"), (2, 1, "k"))]
        self.assertEqual(found, [[4, 0], [0], [2]])

    def test_a_fault_on_a_standby_excuses_a_failure_only_if_the_service_may_have_been_there(self):
        def move(to, at_s, code=0):
            return {"fault": "move", "at_us": at_s * SECOND, "for_us": MS, "hosts": [1, 3], "name": "s", "to": to, "code": code}

        pause = {"fault": "pause", "at_us": -20 * SECOND, "for_us": SECOND, "hosts": [1]}
        idle = [], [move(3, -20), move(1, -10)], [pause, move(1, -10)], [move(3, 10)]
        unknown = [move(3, -20)], [pause], [pause, move(1, -10, code=1)]
        for earlier in (*idle, *unknown):
            story = Story()
            story.aborts(9, "failure")
            story.history[0]["named"] = [{"name": "s", "service": 1, "hosts": [1, 3]}]
            story.history += earlier
            self.assertEqual("no_false_alarm" in story.broken_rules(), earlier in idle, earlier)

    def test_a_view_that_a_handler_has_confirmed_is_current_on_any_machine(self):
        for sights, confirmed_ms, is_wrong in (([(B, None)], 9, False), ([(B, None)], 11, True), ([(B, None), (A, "1.0")], 9, True)):
            story = Story()
            handler_sees(story, *sights)
            story.history[-1]["confirmed_us"] = confirmed_ms * MS
            beside(story, "revert", [1], at_s=1)
            self.assertEqual("no_handler_sees_a_mix" in new_findings(story), is_wrong)
