"""A scenario runs with the defaults, and again as NAME+log with the setting that allows the coordinator log. Both have one trace."""

from fnmatch import fnmatch

SUFFIX = "+log"
NEVER_SET_BACK = "machines_are_never_set_back = true\n"

# With the defaults nothing is trusted: see `a_restart_waits_for_nobody`.
ONLY_WITH_THE_LOG = {"a_restart_waits_and_says_why", "alerts_tell_of_closed_stores"}
ONLY_WITH_THE_DEFAULTS = {
    "a_restart_waits_for_nobody",
    "upgrade_in_a_crash",  # The earlier build may not know the setting.
    "upgrade_of_three_replicas_of_five",
    "harms_with_six_replicas",  # It turns the coordinator log off.
    "a_machine_goes_back_beside_an_empty_disk",  # The setting says that this never happens.
    "a_machine_of_three_goes_back",
    "a_machine_of_four_goes_back",
    "reverts_*",
    "memory_*",
    "first_commands_work",
    "mistakes_are_refused",
    "simulations_are_replayed",
}

# Their slow disks are meant to leave commits in the coordinator log alone. With the defaults they hold those commits up instead.
FLOORS_ONLY_WITH_THE_LOG = {
    "learners_outlive_replicas": "waiters left in doubt",
    "blackout_leaves_one_down": "commits just before a crash",
    "birth_host_and_participant_lost": "commits just before a crash",
    "blackout_leaves_one_down_by_default": "commits just before a crash",
}


def base(name):
    return name.removesuffix(SUFFIX)


def with_twins(players):
    plain = {name: play for name, play in players.items() if name not in ONLY_WITH_THE_LOG}
    return plain | {name + SUFFIX: play for name, play in players.items() if not any(fnmatch(name, each) for each in ONLY_WITH_THE_DEFAULTS)}


def settings(name):
    return NEVER_SET_BACK if name.endswith(SUFFIX) else ""
