"""A verdict for each number of dev/audit/promises.md: the scenarios that try it, and the rules that judge it there.

"held" means only that these rules found nothing in these scenarios. Few promises are tried in all that they say.
"unproved" means that they found nothing, but that the runs lacked something which the promise is about.
"""

from fnmatch import fnmatch

from verdicts import Verdicts

COUNT = 139

WHOLE = "only_commits_are_seen values_add_up no_update_is_lost commits_last blind_writes_count books_balance"
NO_MIX = "no_owner_sees_a_mix no_handler_sees_a_mix aborts_see_their_own_writes doomed_readers_see_no_mix"
SERIAL = "strictly_serializable commits_see_their_own_writes commits_kept_their_locks"
FRESH = "reads_are_fresh old_copies_tell_nothing_stale"
RIGHT = f"{WHOLE} {NO_MIX} {SERIAL} {FRESH} outcomes_are_remembered volatile_state_dies rejections_are_true"
DECIDED = "decided_in_5_s unasked_outcomes_come_in_5_s locks_are_freed_in_5_s"
CYCLES = "cycles_are_broken rings_lose_only_victims no_ring_ends_by_yielding nobody_yields"
MENDS = "runs_to_its_end honest_work_commits stalls_pass work_commits_in_calm written_cells_have_finals"
AS_TOLD = "expectations_are_met runs_to_its_end"
CUTS = "cuts_hold_only_commits cuts_are_consistent cuts_match_their_times"
EVENTS = "events_are_those_of_commits events_keep_their_ids_and_order"
ALL_WELL = f"{RIGHT} {DECIDED} {CYCLES} victims_were_in_a_cycle {MENDS} {AS_TOLD}"

BAD_DISKS = "bad_disks old_disk_* two_bad_disks two_old_disks_* two_restored_* restored_* former_members_* old_copy_* last_pages_* *_three_disks harms_* six_*"
FLEET = "fleet_grows_and_shrinks machines_are_replaced guardians_move_in_a_storm growth_*"

# The promises that are missing here are not tried by any scenario.
TRIED = {
    1: ("*", f"{WHOLE} {NO_MIX}"),
    2: ("*", DECIDED),
    3: ("*", CYCLES),
    4: ("*", "victims_were_in_a_cycle deadlines_are_kept"),
    5: ("*", FRESH),
    6: ("storm_* hail *_under_kills *_hears_late news_is_held_up birth_hosts_lost values_look_like_the_log", f"{RIGHT} runs_to_its_end"),
    7: (BAD_DISKS, RIGHT),
    8: ("*", "commits_last no_update_is_lost"),
    9: ("servers_of_every_style own_servers_recover", f"{WHOLE} {AS_TOLD}"),
    11: ("*", SERIAL),
    12: ("*", f"{NO_MIX} {FRESH}"),
    13: ("*_hears_late old_copies_wake python_browsers tower_under_kills", "rejections_are_true"),
    14: ("*", "outcomes_are_remembered"),
    15: ("transact_under_kills", AS_TOLD),
    16: ("healthy_contention python_under_kills an_owner_forks_and_dies", f"{WHOLE} {MENDS} {AS_TOLD}"),
    17: ("*", "deadlines_are_kept"),
    18: ("*_under_kills storm_*", MENDS),
    19: ("*", "no_false_alarm"),
    20: ("convoys_* healthy* cycles buried_cycles", "honest_work_commits no_false_overload nobody_yields"),
    21: ("retries_at_a_busy_key", AS_TOLD),
    22: ("begins_wait_half_their_time", AS_TOLD),
    23: ("python_under_kills python_hears_late", f"heirs_keep_locks {WHOLE}"),
    24: ("python_under_kills", f"{WHOLE} {MENDS}"),
    25: ("oddities storm_* participants_forget", f"{RIGHT} {MENDS}"),
    26: ("volatile_only one_client_floods", f"{RIGHT} {AS_TOLD}"),
    27: ("handlers_reject_after_nested_writes", WHOLE),
    28: ("sizes_at_their_limits", AS_TOLD),
    29: ("servers_of_every_style", AS_TOLD),
    30: ("own_servers_recover", AS_TOLD),
    31: ("own_servers_recover", AS_TOLD),
    32: ("one_client_floods", f"{RIGHT} {AS_TOLD} no_false_alarm"),
    33: ("python_* store_* mixed_cycles an_owner_forks_and_dies requests_outlive_their_calls handlers_reject_*", ALL_WELL),
    34: ("python_under_kills tower_* mixed_cycles responses_are_cached_or_cut", ALL_WELL),
    35: ("postgres_under_kills postgres_hears_late postgres_roles_and_rollbacks", f"{WHOLE} {MENDS} {AS_TOLD}"),
    36: ("postgres_* mixed_cycles", f"{FRESH} {CYCLES} stalls_pass expectations_are_met"),
    37: ("memory_* storm_* hail fleet_power_loss long_logs_restart values_look_like_the_log", f"{WHOLE} runs_to_its_end"),
    38: (f"{BAD_DISKS} learners_outlive_replicas old_copies_wake", RIGHT),
    39: ("blackout_* five_replicas_* dead_for_good guardian_lacks_much long_logs_restart one_disk_hangs", DECIDED),
    40: ("no_majority a_power_loss_* restarts_in_doubt operators_look_on", f"{RIGHT} {AS_TOLD}"),
    41: ("a_restart_waits_and_says_why", f"{RIGHT} {AS_TOLD}"),
    42: ("a_restart_*waits_for_nobody stopped_hosts_wait_for_nobody stopped_hosts_that_are_never_restored_wait_for_nobody", f"{RIGHT} {AS_TOLD}"),
    43: ("forgotten_locks readers_outlive_their_locks", f"{RIGHT} {MENDS}"),
    44: ("*", MENDS),
    45: ("old_copies_wake machines_are_replaced old_copy_*", f"{RIGHT} {AS_TOLD}"),
    46: ("bits_rot_on_every_disk another_clusters_files last_pages_*", f"{RIGHT} runs_to_its_end"),
    47: ("the_log_fills_its_disks small_disk*", f"{RIGHT} {MENDS}"),
    48: ("harms_with_wrong_clocks", f"{RIGHT} {MENDS}"),
    49: ("storm_1 storm_2 storm_3 old_disk_outvotes harms_with_*_replicas five_replicas_*", ALL_WELL),
    50: ("logs_and_memory_stop_growing", AS_TOLD),
    51: ("forces_are_counted", AS_TOLD),
    52: (FLEET, ALL_WELL),
    53: ("fleet_grows_and_shrinks", f"closed_hosts_stay_closed {AS_TOLD}"),
    54: ("machines_are_replaced", f"{WHOLE} {AS_TOLD}"),
    55: ("machines_are_replaced debian_package one_disk_hangs", "expectations_are_met"),
    56: ("machines_are_replaced", f"no_false_alarm {AS_TOLD}"),
    57: ("restored_* former_members_* another_clusters_files", f"{WHOLE} runs_to_its_end"),
    58: ("restored_to_before_a_reopening a_host_returns_* a_survivor_restarts_*", f"{RIGHT} {AS_TOLD}"),
    59: ("last_resort*", f"{WHOLE} {AS_TOLD}"),
    60: ("mistakes_are_refused", AS_TOLD),
    61: ("mistakes_are_refused", AS_TOLD),
    62: ("local_users_knock", AS_TOLD),
    65: ("mistakes_are_refused", AS_TOLD),
    66: ("one_client_floods strangers_pester_a_daemon", f"{WHOLE} {AS_TOLD}"),
    67: ("operators_look_on", AS_TOLD),
    68: ("operators_look_on values_look_like_the_log", "expectations_are_met"),
    69: ("health_is_served", AS_TOLD),
    70: ("first_commands_work", AS_TOLD),
    71: ("*", "bad_traces_are_refused header_is_repeated every_try_is_listed fields_agree faults_land_on_time faults_are_real"),
    72: ("debian_package", ALL_WELL),
    74: ("last_resort* bits_rot_on_every_disk another_clusters_files", f"{WHOLE} runs_to_its_end"),
    75: ("upgrade_*", f"{RIGHT} {MENDS}"),
    76: ("birth_host* dead_for_good blackout_* an_owner_forks_and_dies", "locks_are_freed_in_5_s expectations_are_met"),
    77: ("values_look_like_the_log strangers_pester_a_daemon", f"{WHOLE} {AS_TOLD} no_false_alarm"),
    78: ("another_clusters_files", f"{WHOLE} runs_to_its_end"),
    79: ("bits_rot_on_every_disk *_three_disks", f"{WHOLE} runs_to_its_end"),
    80: ("postgres_roles_and_rollbacks", WHOLE),
    81: ("postgres_comes_back_old postgres_successor_* postgres_service_moves postgres_behind_two_hosts", f"{RIGHT} {AS_TOLD}"),
    82: ("postgres_plain_reads postgres_scans_and_absent_rows postgres_hears_late", f"{NO_MIX} {SERIAL} books_balance"),
    83: ("handlers_fail_or_dawdle", AS_TOLD),
    84: ("servers_of_every_style", AS_TOLD),
    85: ("handlers_fail_or_dawdle", AS_TOLD),
    86: ("alerts_*", AS_TOLD),
    87: ("debian_package", f"{WHOLE} runs_to_its_end"),
    88: ("simulations_are_replayed", AS_TOLD),
    89: ("a_machine_* *reverts*", f"{RIGHT} {AS_TOLD}"),
    90: ("postgres_service_moves", AS_TOLD),
    91: ("roll_call_*", AS_TOLD),
    93: ("*reverts*", f"{WHOLE} {NO_MIX} {SERIAL} {FRESH} {AS_TOLD}"),
    94: ("*reverts*", "no_handler_sees_a_mix"),
    95: ("memory_* participants_forget fleet_power_loss fences_*", f"{RIGHT} {MENDS}"),
    96: ("responses_are_cached_or_cut reverts_with_tokens", RIGHT),
    99: ("*_with_counters", AS_TOLD),
    100: ("*six* storm_*_with_6_replicas", f"{RIGHT} {DECIDED} {AS_TOLD}"),
    101: ("growth_*", f"{RIGHT} {AS_TOLD}"),
    102: ("backups_*", CUTS),
    103: ("backups_*", f"{RIGHT} {AS_TOLD}"),
    106: ("*_scan store_* backups_of_large_values", f"{RIGHT} {CYCLES} victims_were_in_a_cycle"),
    107: ("store_*", "orders_take_effect_once"),
    108: ("store_*", EVENTS),
    109: ("store_* backups_of_large_values", RIGHT),
    110: ("proxy_*", ALL_WELL),
    112: ("aborts_race_with_commits", f"{RIGHT} {AS_TOLD}"),
    113: ("failover_*", f"{ALL_WELL} heirs_keep_locks"),
    114: ("failover_after_each_fault failover_with_* failover_from_an_idle_host", AS_TOLD),
    115: ("failover_*", RIGHT),
    116: ("failover_with_counters failover_of_events_and_orders", f"{RIGHT} {AS_TOLD} {EVENTS} orders_take_effect_once"),
    117: ("failover_of_a_service_just_named failover_while_lists_change failover_from_removed_hosts", f"{RIGHT} {MENDS}"),
    118: ("backups_of_services_that_move", f"{CUTS} runs_to_its_end"),
    119: ("failover_after_each_fault failover_amid_moves gateways_under_kills", RIGHT),
    121: ("roll_call_*", AS_TOLD),
    122: ("upgrade_rolls_*", f"{RIGHT} {AS_TOLD}"),
    123: ("gateways_*", ALL_WELL),
    126: ("*_without_proofs", f"{RIGHT} {DECIDED} {CYCLES} victims_were_in_a_cycle"),
    127: ("switches_to_work_without_proofs", ALL_WELL),
    128: ("plans_* early_locks_*", ALL_WELL),
    130: ("early_locks_* plans_and_snapshots_*", f"{RIGHT} nobody_yields"),
    131: ("early_locks_*", ALL_WELL),
    132: ("remote_owners_* plans_*", ALL_WELL),
    133: ("plans_and_snapshots_*", RIGHT),
    135: ("rights_*", f"rights_are_kept nobody_is_refused_wrongly {WHOLE}"),
    137: ("upgrade_beside_* upgrade_rolls_*", f"{RIGHT} {AS_TOLD} no_false_alarm"),
}

# The commit that these scenarios put at risk is outside their histories, so only an expectation can miss it.
ALSO_TRIED = dict.fromkeys([1, 5, 7, 8], ("three_backups_* a_machine_*", "expectations_are_met"))

# Without this evidence in its scenarios, a promise's rules had nothing to judge.
NEEDS = {
    1: ["commits just before a crash", "lost locks", "views of doomed handlers"],
    2: ["unknown outcomes"],
    3: ["deadlocks"],
    4: ["deadlocks", "timeouts"],
    5: ["answers"],
    8: ["commits just before a crash"],
    11: ["commits"],
    12: ["lost locks"],
    13: ["rejections"],
    17: ["timeouts"],
    23: ["heirs"],
    93: ["reverts"],
    94: ["confirmed views"],
    102: ["restores"],
    103: ["restores"],
    106: ["scans"],
    107: ["orders"],
    108: ["events"],
    109: ["large values"],
    113: ["failovers"],
    114: ["failovers"],
    115: ["failovers"],
    118: ["restores"],
    128: ["plans", "plans that lost their replies"],
    130: ["plans that followed an abort"],
    131: ["plans that moved"],
    132: ["remote owners"],
    133: ["overtaken snapshots"],
    135: ["refused callers"],
}

# Parts of a promise that no scenario plays.
NEVER_TRIED = {96: ["streamed body"], 119: ["check of its 2 s", "second process"], 135: ["token"]}


def lacking(verdicts: Verdicts, number: int, ran: set[str]) -> list[str]:
    missing = [kind for kind in NEEDS.get(number, ()) if not any(verdicts.scenarios[each][kind] for each in ran)]
    return missing + NEVER_TRIED.get(number, [])


def lines(verdicts):
    for number in range(1, COUNT + 1):
        ran, broken = set(), []
        for table in (TRIED, ALSO_TRIED):
            patterns, rules = (words.split() for words in table.get(number, ("", "")))
            tried = [each for each in verdicts.scenarios if any(fnmatch(each, pattern) for pattern in patterns)]
            broken += [each for each in tried if each not in broken and any(each in verdicts.broken.get(rule, ()) for rule in rules)]
            ran.update(tried)
        verdict = f"BROKEN in {', '.join(broken)}" if broken else f"held in {len(ran)} scenarios" if ran else "unchecked"
        if ran and not broken and (missing := lacking(verdicts, number, ran)):
            verdict = f"unproved in {len(ran)} scenarios: no {', no '.join(missing)}"
        yield f"P{number:<3} {verdict}"
