"""Which rules hold which promise, and what a run must have contained to have tried it."""

import re
from collections import Counter, defaultdict

from rules import form

PROMISES = {
    "1. All or nothing, durably": (
        ["commits", "commits just before a crash"],
        "only_commits_are_seen values_add_up no_update_is_lost commits_last blind_writes_count books_balance volatile_state_dies"
        " outcomes_are_remembered written_cells_have_finals",
    ),
    "   No owner is shown a mix": (
        ["lost locks"],
        "no_owner_sees_a_mix aborts_see_their_own_writes doomed_readers_see_no_mix",
    ),
    "   Nor is a handler": (["views of doomed handlers", "confirmed views"], "no_handler_sees_a_mix"),
    "   A rejection is true": (["rejections"], "rejections_are_true"),
    "2. Decided in 5 s": (["requests to commit", "unknown outcomes"], "decided_in_5_s unasked_outcomes_come_in_5_s locks_are_freed_in_5_s"),
    "3. Cycles broken in 3 s": (
        ["deadlocks"],
        "cycles_are_broken rings_lose_only_victims no_ring_ends_by_yielding nobody_yields",
    ),
    "4. Only real victims": (["deadlocks", "timeouts"], "victims_were_in_a_cycle deadlines_are_kept"),
    "5. Fresh reads": (
        ["answers", "scans", "large values"],
        "reads_are_fresh commits_see_their_own_writes strictly_serializable old_copies_tell_nothing_stale"
        " commits_kept_their_locks",
    ),
    "Plans keep all five": (["plans", "plans that lost their replies", "plans that moved", "plans that followed an abort"], "blind_writes_count"),
    "So do remote owners": (["remote owners"], "strictly_serializable"),
    "A snapshot is one state": (["snapshots", "overtaken snapshots"], "strictly_serializable no_owner_sees_a_mix reads_are_fresh"),
    "Lists of callers hold": (["refused callers"], "rights_are_kept nobody_is_refused_wrongly"),
    "Checkpoints keep their locks": (["heirs"], "heirs_keep_locks"),
    "A backup is one state": (
        ["restores", "restores that guardians supplied"],
        "cuts_hold_only_commits cuts_are_consistent cuts_match_their_times",
    ),
    "Events are those of commits": (["events"], "events_are_those_of_commits events_keep_their_ids_and_order"),
    "A repeat does nothing twice": (["orders"], "orders_take_effect_once"),
    "Operations do as documented": (["expectations", "fleet commands", "moves", "failovers"], "closed_hosts_stay_closed expectations_are_met"),
    "Honest work commits": (["commits"], "honest_work_commits stalls_pass work_commits_in_calm no_false_overload"),
    "No failure without a fault": (["attempts"], "no_false_alarm"),
    "The runs were sound": (
        ["faults"],
        " ".join(rule.__name__ for rule in form.RULES if rule is not form.written_cells_have_finals)
        + " enough_happened runs_to_its_end bad_traces_are_refused slow_decisions_can_be_judged",
    ),
}

MISSES_A_COMMIT = {"expectations_are_met": ".*whether a committed read misses the confirmed commit.*"}
NONE_WORKS_AGAIN = {
    "expectations_are_met": r"at \d+, which work again was \[False, False, False, False\], not \[True, True, True, True\]"
}
STILL_STARTING = (
    r"host \d is not open: (starting: waiting to hear from its guardians|waiting for a majority of its replicas to elect it"
    r'|comparing its log with what other hosts have seen of it)|the service "cells-\d" on host \d is not running'
)

# These scenarios go beyond a bound of the guarantees. They show that the audit sees the loss there, and nothing else.
BOUNDS = {
    # journal/bugs/three-bad-disks-across-reboots.md
    "three_backups_start_after_reboots": MISSES_A_COMMIT,
    # journal/bugs/false-word-loses-commits.md
    "a_machine_of_three_goes_back": MISSES_A_COMMIT,
}

# These rules must fail in these scenarios until the bug is fixed, and only in these words. They still count against their promises.
KNOWN_ISSUES = {
    # journal/bugs/power-loss-with-a-host-down.md
    "blackout_leaves_one_down_by_default": {
        # The missing hosts are down from 2 s to 9 s and from 12 s to 19 s. All must end soon after each return.
        "decided_in_5_s": r"\S+ was undecided for [5-8]\d{6} with a majority in reach",
        "locks_are_freed_in_5_s": r"\S+ got the locks of host \d at (9|1[0-3]|19|2[0-3])\d{6}: None",
        "no_false_alarm": rf"\S+ at ([7-9]|10|1[7-9]|20)\d{{6}}: failure: ({STILL_STARTING})",
    },
    "last_pages_are_lost_with_no_operator": {"enough_happened": r"only [34]\d\d commits, of 500"},
    # journal/bugs/three-of-five-replicas-wait.md
    "five_replicas_lose_two_hosts": {"expectations_are_met": ".*whether three of five commit in 5 s.*"},
    # journal/bugs/whole-group-waits-for-the-fleet.md
    "stopped_hosts_wait_for_nobody": NONE_WORKS_AGAIN,
    # journal/bugs/one-dead-group-closes-all-stores.md
    "a_restart_waits_for_nobody": NONE_WORKS_AGAIN,
    # journal/bugs/two-empty-disks-of-six-wait.md
    "six_lose_two_disks_with_no_operator": {
        "expectations_are_met": r"at \d+, which hosts stay closed beside \('empty', 'empty'\) disks in \[.*\] was \[.*\], not \[\]"
    },
}

# Any scenario may meet these by chance. They fail no run, but count against their promises.
KNOWN_BY_CHANCE = {
    # journal/bugs/handler-on-a-stale-machine-sees-a-mix.md
    "no_handler_sees_a_mix": r"on or below a reverted machine, .*",
}


def is_known_by_chance(rule: str, violation: str) -> bool:
    return rule in KNOWN_BY_CHANCE and bool(re.fullmatch(KNOWN_BY_CHANCE[rule], violation))


class Verdicts:
    def __init__(self):
        self.evidence, self.broken, self.scenarios = Counter(), defaultdict(dict), {}

    def add(self, scenario, evidence, broken):
        self.evidence += evidence
        self.scenarios[scenario] = evidence
        for rule, violations in broken.items():
            self.broken[rule][scenario] = violations

    def surprises(self):
        """The scenarios that broke other rules than their known issue's, or fewer, or in another way."""
        return [each for each in self.scenarios if not self.is_as_expected(each)]

    def is_as_expected(self, scenario):
        known = (BOUNDS | KNOWN_ISSUES).get(scenario, {})
        broken = {
            rule: found
            for rule, where in self.broken.items()
            if (found := [each for each in where.get(scenario, ()) if not is_known_by_chance(rule, each)])
        }
        return broken.keys() == known.keys() and all(re.fullmatch(known[rule], each, re.S) for rule in known for each in broken[rule])

    def lines(self):
        for promise, (kinds, rules) in PROMISES.items():
            broken = [rule for rule in rules.split() if rule in self.broken]
            verdict = "BROKEN" if broken else "kept" if self.evidence[kinds[0]] else "not tried"
            yield f"{verdict:10}{promise:31}{', '.join(f'{self.evidence[kind]:,} {kind}' for kind in kinds)}"
            for rule in broken:
                yield f"{'':13}{rule}: {', '.join(f'{len(found)} in {where}' for where, found in self.broken[rule].items())}"
