"""Which machine runs which hosts, and which runs their owners."""

import math
from argparse import Namespace

from chores import Json
from survey import harms


def choose_players(args: Namespace, survey: dict[int, Json]) -> list[int]:
    """The machines that run hosts, in the order of their hosts."""
    failing = args.power_loss + args.wipe + args.cut
    failing = [it for it in failing if it not in args.leave_out]
    usable = [it for it in range(len(args.machines)) if it not in args.leave_out]
    if survey and len(usable) > args.players:
        harm = harms(survey)
        usable.sort(key=lambda it: (it == 0, it not in failing, harm.get(it, math.inf)))
    players = usable[: args.players]
    sound = sorted(it for it in players if it not in failing)
    failing = [it for it in players if it in failing]
    # Neighbours guard each other, so those that will fail are spread evenly.
    for nth, machine in enumerate(failing):
        sound.insert((2 * nth + 1) * len(players) // (2 * len(failing)), machine)
    return sound


class Cast:
    """A recorder must outlive the fault, and needs live hosts to ask about unknown outcomes. So the
    owners of a machine that loses power run on a sound one, together with that one's own. If none
    is sound, they run on the machines that have no hosts."""

    def __init__(self, args: Namespace, players: list[int]) -> None:
        self.players, self.hosts_each = players, args.hosts_each
        self.hosts = len(players) * args.hosts_each
        mortal = {*args.power_loss, *args.wipe}
        # For each recorder, the machines whose owners it runs.
        self.recorders = {it: [it] for it in players if it not in mortal}
        sound = [it for it in self.recorders if it not in args.cut]
        others = (it for it in range(len(args.machines)) if it not in args.leave_out)
        idle = [it for it in others if it not in players and it not in mortal]
        for place, machine in enumerate(players):
            if machine in mortal and sound:
                recorder = min(sound, key=lambda it: abs(players.index(it) - place))
                self.recorders[recorder].append(machine)
            elif machine in mortal:
                self.recorders.setdefault(idle[place % len(idle)], []).append(machine)
        self.everybody = sorted({*players, *self.recorders})

    def hosts_of(self, machine: int) -> range:
        if machine not in self.players:
            return range(0)
        first = self.players.index(machine) * self.hosts_each
        return range(first, first + self.hosts_each)

    def share(self, *machines: int) -> str:
        return ",".join(f"{it[0]}-{it[-1]}" for it in map(self.hosts_of, machines))
