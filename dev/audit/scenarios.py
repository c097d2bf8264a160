"""Each scenario turns a seed into a trace. `groups(hosts)` says who would guard whom in a cluster of that size."""

import ways
from lures import lure
from record import MS, SECOND
from traffic import (
    RECOVERABLE,
    SERVICES,
    VOLATILE,
    Trace,
    add,
    at_once,
    bank,
    buried_cycle,
    caught_in_flight,
    chain,
    convoy,
    gridlock,
    handed_on,
    knot,
    last_words,
    near_misses,
    payloads,
    read,
    rings,
    rings_beside_cuts,
    sleep,
    spare_tries,
    strangers,
    trees,
    write_skew,
)

SCENARIOS = {}
NEVER_RESTORED = "disks_are_never_restored = true\n"  # Without it, the groups of some scenarios wait for a host or an operator.
PASSING_FAULTS = ["kill", "kill_manager", "kill_service", "pause", "cut", "cut", "power_loss", "slow_disk"]


def scenario(make):
    SCENARIOS[make.__name__] = make
    return make


def mixed_load(trace, rate):
    bank(trace, rate * 0.4, banks=rate // 40)
    trees(trace, rate * 0.3, keys=rate)
    strangers(trace, rate * 0.3)


def strike(trace, kind, at, hosts, lasting):
    draw = trace.random
    fields = {
        "kill_service": {"service": draw.randrange(3)},
        "cut": {"one_way": draw.random() < 0.5},
        "slow_disk": {"fsync_us": draw.choice([2, 20, 200]) * MS},
        "rollback": {"to_us": int(draw.uniform(0, at - 100 * MS))},
    }
    trace.fault(kind, at, hosts, lasting, **fields.get(kind, {}))


def storms(trace, faults_each, bad_disks=("wipe", "rollback")):
    """Every 6 s, overlapping faults and one bad disk, then calm in which it catches up. At last every host must work."""
    draw = trace.random
    for number, start in enumerate(range(SECOND // 2, trace.length - 4 * SECOND, 6 * SECOND)):
        for index in range(faults_each):
            kind = PASSING_FAULTS[(number * faults_each + index) % len(PASSING_FAULTS)]
            hosts = draw.sample(trace.hosts, min(len(trace.hosts), draw.choice([1, 1, 1, 2, 3])))
            strike(trace, kind, start + draw.uniform(0, 2.5 * SECOND), hosts, 20 * MS * 60 ** draw.random())
        if bad_disks:
            kind, host = bad_disks[number % len(bad_disks)], draw.choice(trace.hosts)
            strike(trace, kind, start + draw.uniform(0, 2 * SECOND), [host], draw.uniform(50 * MS, 500 * MS))
    roll_call(trace)


def roll_call(trace):
    for host in trace.hosts:
        steps = [add((host, service, "roll"), 1) for service in range(3)]
        trace.begin(trace.length + SECOND, steps, host, retries=12, must_commit=True)


@scenario
def healthy(seed, groups):
    trace = Trace(seed, 8, 25, light_load=True)
    strangers(trace, 4000, must_commit=True, bystander=True)
    return trace


@scenario
def healthy_contention(seed, groups):
    """Deadlocks, deadlines and owners that vanish, but no key is wanted more than about 30 times a second."""
    trace = Trace(seed, 6, 10, light_load=True)
    bank(trace, 500, banks=10)
    trees(trace, 300, keys=300)
    return trace


@scenario
def cycles(seed, groups):
    trace = Trace(seed, 8, 8, light_load=True)
    rings(trace, 80)
    near_misses(trace, 60)
    strangers(trace, 300, must_commit=True)
    return trace


@scenario
def cycles_that_could_yield(seed, groups):
    """No quick search begins at these owners. The older a ring, the later its clearances begin."""
    trace = Trace(seed, 8, 8, needs={"deadlocks": 400})
    for asleep in (150 * MS, 800 * MS):
        rings(trace, 40, asleep)
        spare_tries(trace)
    strangers(trace, 300, must_commit=True)
    return trace


@scenario
def cycles_on_a_slow_network(seed, groups):
    """Round trips take 80 ms, which is within what the times assume, and the owners have tries to spare."""
    trace = Trace(seed, 8, 10, round_trip_ms="80", needs={"deadlocks": 50})
    rings(trace, 15, 1500 * MS)
    spare_tries(trace)
    return trace


@scenario
def old_cycles_that_could_yield(seed, groups):
    """These have worked for so long that no clearance begins within 3 s, so only sweeps are in time."""
    trace = Trace(seed, 8, 4, needs={"deadlocks": 100})
    rings(trace, 40, 14 * SECOND)
    spare_tries(trace)
    return trace


@scenario
def cycles_beside_cut_links(seed, groups):
    """Every host has lost its link to one other, and so every host still has a majority."""
    trace = Trace(seed, 8, 6, needs={"deadlocks": 100})
    hosts = trace.random.sample(trace.hosts, 8)
    cut = [{*pair} for pair in zip(hosts[::2], hosts[1::2])]
    for link in cut:
        trace.fault("cut_link", SECOND // 2, link)
    rings_beside_cuts(trace, 40, cut)
    return trace


@scenario
def cut_links_make_no_cycle_yield(seed, groups):
    trace = cycles_beside_cut_links(seed, groups)
    spare_tries(trace)
    return trace


@scenario
def storm_of_owners_that_can_yield(seed, groups):
    trace = Trace(seed, 8, 17, needs={"deadlocks": 100})
    mixed_load(trace, 800)
    for at in range(0, trace.length, 2 * SECOND):
        knot(trace, at, 300, 100)
    spare_tries(trace)
    storms(trace, 8)
    return trace


@scenario
def buried_cycles(seed, groups):
    """The holder of a lock that has stopped must not be taken for a mere obstruction."""
    trace = Trace(seed, 4, 6)
    for index in range(15):
        buried_cycle(trace, (500 + index * 330) * MS, between=[0, 8, 30][index % 3])
    return trace


@scenario
def knots(seed, groups):
    trace = Trace(seed, 8, 4)
    for index, (members, keys) in enumerate([(50, 10), (300, 100), (1000, 600), (600, 30)]):
        knot(trace, index * SECOND, members, keys)
    return trace


@scenario
def gridlocks(seed, groups):
    """Two knots that are too large for any but a sweep. The second closes beside a host that answers no sweep."""
    trace = Trace(seed, 9, 16, needs={"waits at once": 20_000, "deadlocks": 2000})
    outsider, *hosts = trace.random.sample(trace.hosts, 9)
    for at in (SECOND // 2, 8 * SECOND):
        gridlock(trace, at, 8000, hosts, outsider)
    trace.fault("pause", 11 * SECOND, [outsider], 4 * SECOND)
    strangers(trace, 200, hosts)
    roll_call(trace)
    return trace


@scenario
def larger_gridlock(seed, groups):
    """64,000 waits, which is three times the brief's, with no fault."""
    trace = Trace(seed, 8, 8, needs={"waits at once": 40_000})
    gridlock(trace, SECOND // 2, 16_000, trace.hosts, 0)
    roll_call(trace)
    return trace


@scenario
def convoys_and_chains(seed, groups):
    trace = Trace(seed, 8, 6, light_load=True)
    for index in range(10):
        convoy(trace, index * 50 * MS, 300, held=4 * SECOND, spread=5 * SECOND)
    for index in range(3):
        chain(trace, index * 300 * MS, 200, held=4 * SECOND)
    rings(trace, 15)
    strangers(trace, 300, must_commit=True, bystander=True)
    return trace


@scenario
def convoys_with_quitters(seed, groups):
    """A few waiters run out of time. That is no reason to abort the others."""
    trace = Trace(seed, 5, 3, light_load=True)
    for index in range(4):
        convoy(trace, index * 50 * MS, 300, held=SECOND, spread=2 * SECOND, impatient=5)
    return trace


@scenario
def birth_hosts_lost(seed, groups):
    """Five of 40 hosts, no two in a group, are each lost in another way for longer than a decision may take."""
    trace, lost = Trace(seed, 40, 16), []
    placement = groups(40)
    for host in trace.random.sample(trace.hosts, 40):
        if len(lost) < 5 and not any(host in group and set(group) & set(lost) for group in placement):
            lost.append(host)
    others = [host for host in trace.hosts if host not in lost]
    ways = [("kill", {}), ("pause", {}), ("cut", {}), ("cut", {"one_way": True}), ("power_loss", {})]
    for index, (host, (kind, fields)) in enumerate(zip(lost, ways)):
        trace.fault(kind, (2 + index) * SECOND, [host], 7 * SECOND, **fields)
        caught_in_flight(trace, host, (2 + index) * SECOND, others)
    strangers(trace, 1200, others, bystander=True, must_commit=True)
    strangers(trace, 400)
    bank(trace, 400, banks=10)
    return trace


@scenario
def dead_for_good(seed, groups):
    """The birth host never returns, and one of its three guardians restarts just then."""
    trace = Trace(seed, 4, 9)
    trace.fault("kill", 2 * SECOND, [0])
    trace.fault("kill_manager", 2 * SECOND, [1], 100 * MS)
    caught_in_flight(trace, 0, 2 * SECOND, [2, 3])
    mixed_load(trace, 500)
    return trace


@scenario
def no_majority(seed, groups):
    trace = Trace(seed, 5, 11)
    birth, guardian = groups(5)[0][:2]
    trace.fault("kill", SECOND, [birth])
    trace.fault(trace.random.choice(["kill", "pause", "cut"]), SECOND, [guardian], 4 * SECOND)
    caught_in_flight(trace, birth, SECOND, [host for host in trace.hosts if host not in (birth, guardian)])
    mixed_load(trace, 500)
    return trace


@scenario
def fleet_power_loss(seed, groups):
    """Slow disks leave more unsynced when the power goes. The last loss falls into the recovery from the one before."""
    trace = Trace(seed, 6, 10)
    trace.fault("slow_disk", 0, trace.hosts, 6 * SECOND, fsync_us=5 * MS)
    for at in (1.5, 4, 6.5, 7.1):
        trace.fault("power_loss", at * SECOND, trace.hosts, 300 * MS)
    mixed_load(trace, 1000)
    roll_call(trace)
    return trace


@scenario
def fences_go_through_relays(seed, groups):
    """They do in a fleet of this size. It loses power, and hosts that may be relays fail again while it recovers."""
    trace, placement = Trace(seed, 52, 32, needs={"commits just before a crash": 50}), groups(52)
    draw = trace.random
    for at in (3 * SECOND, 18 * SECOND):
        births, group = apart(trace, placement)
        trace.fault("slow_disk", at - 250 * MS, group, 300 * MS, fsync_us=200 * MS)
        trace.fault("power_loss", at, trace.hosts, 300 * MS)
        last_words(trace, at, group[0], births, until=at + 10 * SECOND)
        for host in draw.sample(trace.hosts, 12):
            strike(trace, draw.choice(["kill_manager", "pause", "cut"]), at + draw.uniform(0.5, 4) * SECOND, [host], draw.uniform(0, SECOND))
    mixed_load(trace, 300)
    roll_call(trace)
    return trace


@scenario
def bad_disks(seed, groups):
    """Each disk in turn is lost or put back, with enough written that segments are reused; then two are lost at once."""
    trace = Trace(seed, 4, 17)
    for host, kind in enumerate(["rollback", "wipe", "rollback", "wipe"]):
        strike(trace, kind, (2 + 3 * host) * SECOND, [host], 100 * MS)
    trace.fault("wipe", 14 * SECOND, [0, 2], 100 * MS)
    mixed_load(trace, 600)
    payloads(trace, 8, 600_000)
    roll_call(trace)
    return trace


@scenario
def old_disk_in_a_blackout(seed, groups):
    """One replica misses commits, another forgets them, and the two that know come back last."""
    trace = Trace(seed, 4, 12)
    for start in (SECOND, 7 * SECOND):
        behind, forgetful, *knowing = trace.random.sample(trace.hosts, 4)
        trace.fault("cut", start, [behind], SECOND)
        trace.fault("rollback", start + SECOND, [forgetful], 100 * MS, to_us=start)
        trace.fault("power_loss", start + SECOND, knowing[:1], SECOND)
        trace.fault("power_loss", start + SECOND, knowing[1:], 2 * SECOND)
    mixed_load(trace, 600)
    roll_call(trace)
    return trace


@scenario
def old_disk_outvotes(seed, groups):
    """Of three replicas, the one that missed commits and the one that forgot them are a majority."""
    trace = Trace(seed, 3, 5)
    behind, forgetful, knowing = trace.random.sample(trace.hosts, 3)
    trace.fault("cut", SECOND, [behind], SECOND)
    trace.fault("rollback", 2 * SECOND, [forgetful], 100 * MS, to_us=SECOND)
    trace.fault("power_loss", 2 * SECOND, [knowing], 2 * SECOND)
    mixed_load(trace, 600)
    roll_call(trace)
    return trace


def apart(trace, placement):
    """A birth host and a participant that share no replica, each with its group."""
    pairs = [(one, other) for one in placement for other in placement if not set(one) & set(other)]
    return trace.random.choice(pairs)


@scenario
def participants_forget(seed, groups):
    """A participant fails in every way just after its commits, which its slow disks leave in the birth hosts' logs alone."""
    trace, placement = Trace(seed, 8, 19, needs={"commits just before a crash": 200}), groups(8)
    ways = ["kill_manager", "power_loss", "wipe", "kill_service", "rollback", "power_loss"]
    for round, (at, kind) in enumerate(zip(range(2 * SECOND, trace.length, 3 * SECOND), ways)):
        births, group = apart(trace, placement)
        trace.fault("slow_disk", at - 250 * MS, group, 300 * MS, fsync_us=200 * MS)
        if kind == "kill_service":
            for service in RECOVERABLE:
                trace.fault(kind, at, group[:1], 20 * MS, service=service)
        else:
            strike(trace, kind, at, group if round == 5 else group[:1], 20 * MS)
        if round in (1, 5):  # Again, while it collects.
            trace.fault("power_loss", at + trace.random.uniform(100 * MS, 300 * MS), group[:1], 20 * MS)
        last_words(trace, at, group[0], births, until=at + 1500 * MS)
    mixed_load(trace, 600)
    roll_call(trace)
    return trace


@scenario
def birth_host_and_participant_lost(seed, groups):
    """Only the guardians of the birth host have the redo. In the last round too few of them are left for a while."""
    trace, placement = Trace(seed, 8, 29, needs={"commits just before a crash": 100}), groups(8)
    ways = [("kill", "power_loss", 6.5), ("pause", "wipe", 6.5), ("wipe", "rollback", 6.5), ("power_loss", "power_loss", 3)]
    for at, (birth_kind, kind, seconds) in zip(range(2 * SECOND, trace.length, 8 * SECOND), ways):
        (birth, *guardians), group = apart(trace, placement)
        trace.fault("slow_disk", at - 250 * MS, group, 300 * MS, fsync_us=200 * MS)
        trace.fault(birth_kind, at, [birth, guardians[0]] if seconds < 5 else [birth], seconds * SECOND)
        strike(trace, kind, at, group[:1], 50 * MS)
        last_words(trace, at, group[0], [birth, birth, guardians[1]], until=at + seconds * SECOND)
        caught_in_flight(trace, birth, at, group)
    mixed_load(trace, 400)
    roll_call(trace)
    return trace


@scenario
def learners_outlive_replicas(seed, groups):
    """Hosts with hot keys hear of decisions from the replicas. Then the slow replicas lose power, and the quick ones their disks.

    With two slow ones no decision of the last moments is left, so none may have been learnt. With fewer, the guardians
    outlive the birth host just long enough to tell of decisions that it never knew to be stored, and those must last.
    """
    trace = Trace(seed, 8, 33, settings=NEVER_RESTORED, needs={"waiters left in doubt": 100})
    draw, placement = trace.random, groups(8)
    slow = "power_loss"
    ways = [  # What befalls the birth host, and its guardians.
        ("wipe", "wipe", slow, slow),
        (slow, "rollback", "wipe", slow),
        ("rollback", "wipe", slow, slow),
        (slow, slow, slow, slow),
        ("wipe", "rollback", None, slow),
        ("wipe", "wipe", None, None),
        ("kill", "kill", None, None),
        ("pause", "rollback", None, slow),
    ]
    for at, kinds in zip(range(2 * SECOND, trace.length, 4 * SECOND), ways):
        (birth, *guardians), others = apart(trace, placement)
        for host, kind in zip([birth, *draw.sample(guardians, 3)], kinds):
            lags = host != birth and kinds.count(slow) < 2
            if kind == slow or lags:
                trace.fault("slow_disk", at - 100 * MS, [host], 150 * MS, fsync_us=(400 if kind == slow else 50) * MS)
            if kind:
                fields = {"to_us": at - SECOND} if kind == "rollback" else {}
                trace.fault(kind, at + lags * 120 * MS, [host], 500 * MS, **fields)
        handed_on(trace, at, birth, others)
    bank(trace, 300, banks=3)
    strangers(trace, 300)
    roll_call(trace)
    return trace


@scenario
def long_logs_restart(seed, groups):
    """Every log holds 300 MB that is live, so each start skips most of it. Hosts stop again while they read that back.

    First a host dies, and a guardian that has just lost power is needed for a majority.
    """
    trace = Trace(seed, 4, 30, needs={"commits": 3000})
    draw, cells = trace.random, [trace.fresh_cell(services=RECOVERABLE) for _ in range(1200)]
    for index, cell in enumerate(cells):
        trace.begin(index * 6 * MS, [add(cell, 1) | {"bytes": 256 << 10}], retries=3)
    for at in trace.arrivals(30):  # Garbage for the cleaner, and readers of what only old segments hold.
        if at > 8 * SECOND:
            trace.begin(at, [add(draw.choice(cells[:100]), 1) | {"bytes": 256 << 10}, read(draw.choice(cells))], retries=1)
    birth, guardian, *others = draw.sample(trace.hosts, 4)
    trace.fault("power_loss", 9 * SECOND, [guardian], 100 * MS)
    trace.fault("kill", 9 * SECOND, [birth], 6 * SECOND)
    caught_in_flight(trace, birth, 9 * SECOND, others)
    for at in range(16 * SECOND, 19 * SECOND, 400 * MS):
        trace.fault(draw.choice(["power_loss", "kill_manager"]), at, others[:1], 20 * MS)
    for at in (21 * SECOND, 21.6 * SECOND):
        trace.fault("power_loss", at, trace.hosts, 100 * MS)
    trace.fault("power_loss", 26 * SECOND, [birth, *others], 100 * MS)
    trace.fault("wipe", 26 * SECOND, [guardian], 100 * MS)  # It is rebuilt from those that are still reading back.
    mixed_load(trace, 400)
    roll_call(trace)
    return trace


@scenario
def blackout_leaves_one_down(seed, groups, replicas=4):
    """Every host loses power, and one of each group stays down with the redo that it holds for the others."""
    trace = Trace(seed, 2 * replicas, 20, replicas=replicas, settings=NEVER_RESTORED, needs={"commits just before a crash": 50})
    placement = groups(2 * replicas, replicas=replicas)
    for at in (2 * SECOND, 12 * SECOND):
        one, other = apart(trace, placement)
        down = [one[0], other[-1]]
        rest = [host for host in trace.hosts if host not in down]
        trace.fault("slow_disk", at - 250 * MS, other, 300 * MS, fsync_us=200 * MS)
        trace.fault("power_loss", at, rest, 300 * MS)
        trace.fault("power_loss", at, down, 7 * SECOND)
        last_words(trace, at, other[0], one, until=at + 5 * SECOND)
        caught_in_flight(trace, one[0], at, rest)
    mixed_load(trace, 600)
    roll_call(trace)
    return trace


@scenario
def blackout_leaves_one_down_by_default(seed, groups):
    trace = blackout_leaves_one_down(seed, groups)
    del trace.header["settings"]
    return trace


@scenario
def blackout_leaves_one_of_six_down(seed, groups):
    """Six replicas need neither a setting nor an operator for that."""
    trace = blackout_leaves_one_down(seed, groups, replicas=6)
    del trace.header["settings"]
    return trace


@scenario
def six_lose_two_for_good(seed, groups):
    """The birth host and any one of its guardians never return."""
    trace = Trace(seed, 6, 9, replicas=6)
    birth, guardian, *others = trace.random.sample(trace.hosts, 6)
    trace.fault("kill", 2 * SECOND, [birth, guardian])
    caught_in_flight(trace, birth, 2 * SECOND, others)
    mixed_load(trace, 500)
    return trace


@scenario
def cycles_across_a_partition(seed, groups):
    """Each of two holds a lock on the other's side, and waits on its own. Both sides have their majorities."""
    trace = Trace(seed, 8, 7)
    draw, sides = trace.random, apart(trace, groups(8))
    trace.fault("cut", SECOND, sides[0], 6 * SECOND)
    for ring in range(60):
        cells = [trace.fresh_cell(side) for side in sides]
        for side, near, far in zip(sides, cells, cells[::-1]):
            take = draw.choice([add(far, 1), read(trace.fresh_cell(side), add(far, 1))])
            steps = [take, sleep(draw.uniform(500 * MS, 2500 * MS)), add(near, 1)]
            trace.begin(600 * MS + ring * MS, steps, draw.choice(side), split_ring=ring)
    strangers(trace, 300)
    return trace


@scenario
def readers_outlive_their_locks(seed, groups):
    """A reader has voted with its reply, and its server or host restarts. In most rounds the birth host cannot hear of it."""
    trace = Trace(seed, 8, 25, needs={"lost locks": 100})
    draw = trace.random
    losses = ["kill_service", "kill_manager", "power_loss", "wipe"]
    for round, at in enumerate(range(SECOND, trace.length, 2 * SECOND)):
        birth, loser, *others = draw.sample(trace.hosts, 8)
        silence = draw.uniform(300 * MS, 1600 * MS)
        if round >= 4:
            kind, hosts = ("cut_link", [birth, loser]) if round < 8 else (draw.choice(["pause", "cut"]), [birth])
            trace.fault(kind, at - 15 * MS, hosts, silence)
        if losses[round % 4] == "kill_service":
            for service in range(3):
                trace.fault("kill_service", at, [loser], 5 * MS, service=service)
        else:
            strike(trace, losses[round % 4], at, [loser], 5 * MS)
        for _ in range(60):
            write_skew(trace, at, birth, loser, others, until=at + silence + 300 * MS)
    strangers(trace, 400)
    roll_call(trace)
    return trace


@scenario
def two_bad_disks(seed, groups):
    """One replica misses commits, and two forget them. Beside an empty disk the fourth stays away; beside two old ones it is heard."""
    trace = Trace(seed, 4, 24)
    for start, kind in zip(range(SECOND, trace.length, 8 * SECOND), ["wipe", "rollback", "wipe"]):
        behind, old, other, knowing = trace.random.sample(trace.hosts, 4)
        at = start + SECOND
        trace.fault("cut", start, [behind], SECOND)
        trace.fault("rollback", at, [old], 100 * MS, to_us=start)
        trace.fault(kind, at, [other], 100 * MS, **({"to_us": start} if kind == "rollback" else {}))
        trace.fault("power_loss", at, [knowing], 3 * SECOND if kind == "wipe" else 400 * MS)
    mixed_load(trace, 600)
    roll_call(trace)
    return trace


@scenario
def two_old_disks_and_a_silent_third(seed, groups):
    """As `two_bad_disks`, but the replica that knows stays away beside two old disks too."""
    trace = Trace(seed, 4, 16)
    for start in (SECOND, 9 * SECOND):
        behind, *old, knowing = trace.random.sample(trace.hosts, 4)
        trace.fault("cut", start, [behind], SECOND)
        trace.fault("rollback", start + SECOND, old, 100 * MS, to_us=start)
        trace.fault("power_loss", start + SECOND, [knowing], 3500 * MS)
    mixed_load(trace, 600)
    roll_call(trace)
    return trace


@scenario
def guardian_lacks_much(seed, groups):
    """A guardian returns with an empty disk just as its ward dies with 400 MB of state, and is needed for a majority."""
    trace = Trace(seed, 8, 18)
    (birth, guardian, *_), others = apart(trace, groups(8))
    for at in range(0, 10 * SECOND, 6250):
        trace.begin(at, [add(trace.fresh_cell([birth], RECOVERABLE), 1) | {"bytes": 256 << 10}], birth, retries=3)
    trace.fault("wipe", 10 * SECOND, [guardian], SECOND)
    trace.fault("kill", 11 * SECOND, [birth], 7 * SECOND)
    caught_in_flight(trace, birth, 11 * SECOND, others)
    strangers(trace, 400)
    return trace


@scenario
def restarts_in_doubt(seed, groups):
    """Participants restart while nobody can tell them the outcome, and others want to overwrite what they prepared."""
    trace = Trace(seed, 8, 8)
    trace.fault("slow_disk", 0, trace.hosts, fsync_us=5 * MS)
    placement = groups(8)
    for at, kind in ((SECOND, "kill_manager"), (3.5 * SECOND, "power_loss"), (6 * SECOND, "kill")):
        stalled = trace.random.choice(placement)[:2]
        others = [host for host in trace.hosts if len(set(placement[host]) & set(stalled)) < 2 and host not in stalled]
        trace.fault("pause", at, stalled, 1.5 * SECOND)
        trace.fault(kind, at + 5 * MS, others, 20 * MS)
        for _ in range(3):
            caught_in_flight(trace, stalled[0], at, others, probe_with=lambda cell: add(cell, 1))
    mixed_load(trace, 400)
    return trace


@scenario
def forgotten_locks(seed, groups):
    """Servers restart within the think time of their readers, whose locks die with them."""
    trace = Trace(seed, 5, 12)
    bank(trace, 500, banks=80, think=500 * MS)
    for at in trace.arrivals(3):
        kind = trace.random.choice(["kill_service", "kill_service", "kill_manager"])
        strike(trace, kind, at, [trace.random.choice(trace.hosts)], 10 * MS)
    return trace


@scenario
def doomed_readers(seed, groups):
    """A reader's birth host is silent between its two reads, for long enough that its first lock is given away."""
    trace = Trace(seed, 6, 12)
    draw = trace.random
    for round, at in enumerate(range(SECOND, trace.length, 1500 * MS)):
        birth, *others = draw.sample(trace.hosts, 6)
        silence = draw.uniform(450 * MS, 650 * MS) if round < 4 else 200 * MS  # The shorter deposes nobody.
        trace.fault(["pause", "cut"][round % 2], at, [birth], silence)
        if round % 4 >= 2:  # The news cannot come at all.
            trace.fault("cut", at + silence - 40 * MS, others[:1], 400 * MS)
        for _ in range(60):
            first, second = (trace.fresh_cell([host], RECOVERABLE) for host in draw.sample(others, 2))
            steps = [read(first), sleep(draw.uniform(100 * MS, 800 * MS)), read(second)]
            trace.begin(at - 80 * MS, steps, birth, sums_to_zero=True)
            trace.begin(at, [at_once([add(first, -1), add(second, 1)])], draw.choice(others), retries=3)
    return trace


@scenario
def news_is_held_up(seed, groups, seconds=23):
    """A host loses locks in every way, while whoever should tell their owners is silent in every way."""
    trace = Trace(seed, 8, seconds, needs={"lost locks": 100})
    draw = trace.random
    losses = ["kill_service", "kill_manager", "wipe", "kill_service", "power_loss", "rollback", None]
    for round, at in enumerate(range(SECOND, trace.length - SECOND, SECOND)):
        birth, middle, loser, *others = draw.sample(trace.hosts, 8)
        silent, loss = draw.choice([middle, middle, birth]), losses[round % 7]
        silence = draw.uniform(150 * MS, 240 * MS) if loss and draw.random() < 0.5 else draw.uniform(300 * MS, 700 * MS)
        kind, fields = [("pause", {}), ("cut", {}), ("cut", {"one_way": True})][round % 3]
        trace.fault(kind, at - 15 * MS, [silent], silence, **fields)
        if loss == "kill_service":
            for service in range(3):
                trace.fault(loss, at, [loser], 5 * MS, service=service)
        elif loss:
            strike(trace, loss, at, [loser], 5 * MS)
        if draw.random() < 0.4:  # Then the loser cannot tell either.
            trace.fault("cut", at + silence - 40 * MS, [loser], 250 * MS, one_way=draw.random() < 0.5)
        for _ in range(60):
            lure(trace, at, birth, middle, loser, others, until=at + silence + 150 * MS)
    strangers(trace, 400)
    return trace


@scenario
def volatile_only(seed, groups):
    trace = Trace(seed, 5, 11)
    trees(trace, 500, keys=400, services=VOLATILE)
    storms(trace, 6)
    return trace


@scenario
def hail(seed, groups):
    """Many short faults, while slow disks hold every commit open for long enough to be hit."""
    trace = Trace(seed, 6, 15)
    trace.fault("slow_disk", 0, trace.hosts, fsync_us=10 * MS)
    for at in trace.arrivals(4):
        kind = trace.random.choice(["power_loss", "power_loss", "kill_manager", "kill_service", "cut", "pause"])
        hosts = trace.random.sample(trace.hosts, trace.random.choice([1, 1, 2]))
        strike(trace, kind, at, hosts, trace.random.uniform(10 * MS, 300 * MS))
    strangers(trace, 1000)
    bank(trace, 400, banks=80)
    trees(trace, 200, keys=2000)
    return trace


@scenario
def oddities(seed, groups):
    """What the format allows, though few would write it."""
    trace = Trace(seed, 5, 4)
    names = ["name server", "a/b", "--größe", *(f"s{index}" for index in range(27))]
    trace.header["services"] = [{"name": name, "state": "recoverable"} for name in names]
    deep = add((0, 0, "deep"), 1)
    for depth in range(40):
        deep = add((depth % 5, depth % 7, f"deep {depth}"), 1, deep)
    shapes = [
        [],
        [at_once([])],
        [at_once([at_once([read((0, 0, "never written"))])])],
        [add((1, 1, key), 0) for key in ("", " ", '"\n\0', "埠頭 🚢", "k" * 5000)],
        [add((2, 2, "large"), 2**53), add((2, 2, "small"), -(2**53))],
        [add((3, 0, "heavy"), 1) | {"bytes": 8_000_000}],
        [at_once(add((host, service, "wide"), 1) for host in range(5) for service in range(30))],
        [at_once(add((4, 0, "same"), 1) for _ in range(50))],
        [deep],
    ]
    for start in (0, 3 * SECOND):
        for steps in shapes:
            trace.begin(start, steps, retries=10, must_commit=True)
    trace.events.append({"id": 2**53, "at_us": 0, "from": 0, "steps": [add((0, 0, "id"), 1)], "must_commit": True})
    trace.fault("pause", SECOND, [1], 0)
    trace.fault("cut", SECOND, trace.hosts, 50 * MS, comment="cuts nothing")
    trace.fault("rollback", 2 * SECOND, [3], 0, to_us=0)
    for kind, host in (("pause", 0), ("cut", 1), ("power_loss", 2), ("kill_manager", 4)):
        trace.fault(kind, 6 * SECOND, [host])
    return trace


@scenario
def guardians_move_in_a_storm(seed, groups):
    """An operator moves seats and drains hosts all the while. A newcomer is a lost disk, so none is put back."""
    trace = Trace(seed, 7, 23, fleet_changes=True, needs={"fleet commands": 8, "commits": 3000})
    mixed_load(trace, 1000)
    storms(trace, 7, bad_disks=("wipe",))
    return trace


@scenario
def plans_in_a_storm(seed, groups):
    trace = Trace(seed, 6, 17, replicas=6, needs={"plans": 1000, "remote owners": 300})
    mixed_load(trace, 600)
    ways.as_plans(trace, 0.7)
    ways.born_elsewhere(trace, 0.2)
    storms(trace, 8)
    return trace


@scenario
def remote_owners_in_a_storm(seed, groups):
    """Also the link between an owner and its birth host is cut."""
    trace = Trace(seed, 8, 17, needs={"remote owners": 1000})
    mixed_load(trace, 600)
    ways.born_elsewhere(trace, 0.9)
    storms(trace, 6)
    for at in range(4 * SECOND, trace.length, 6 * SECOND):
        trace.fault("cut_link", at, trace.random.sample(trace.hosts, 2), 1500 * MS)
    return trace


@scenario
def early_locks_in_hail(seed, groups):
    """Slow disks keep many plans behind each other when their hot key's host, or one of theirs, is hit."""
    needs = {"plans": 1000, "plans that moved": 300, "plans that followed an abort": 1}
    trace = Trace(seed, 6, 15, services=ways.with_early_locks(SERVICES), needs=needs)
    trace.fault("slow_disk", 0, trace.hosts, fsync_us=5 * MS)
    hot = ways.hot_plans(trace, 600, keys=2)
    for at in trace.arrivals(1):
        kind = trace.random.choice(["power_loss", "kill_manager", "kill_service", "cut", "pause"])
        host = trace.random.choice([trace.random.choice(hot), trace.random.choice(trace.hosts)])
        strike(trace, kind, at, [host], trace.random.uniform(10 * MS, 300 * MS))
    roll_call(trace)
    return trace


def add_storm(hosts, seconds, rate, faults_each, replicas=None, **options):
    def make(seed, groups):
        trace = Trace(seed, hosts, seconds, replicas=replicas or min(4, hosts))
        mixed_load(trace, rate)
        storms(trace, faults_each, **options)
        return trace

    SCENARIOS[f"storm_{hosts}" + (f"_with_{replicas}_replicas" if replicas else "")] = make


add_storm(1, 11, 500, 5, bad_disks=())
add_storm(2, 11, 500, 5)
add_storm(3, 11, 500, 5)
add_storm(5, 23, 800, 8)
add_storm(12, 23, 1200, 12)
add_storm(12, 23, 1200, 12, replicas=6)
add_storm(40, 17, 1600, 20)


def play_without_proofs(name, **options):
    def make(seed, groups):
        trace = SCENARIOS[name](seed, groups, **options)
        trace.header["never_rolled_back"] = True
        return trace

    SCENARIOS[f"{name}_without_proofs"] = make


for each in (
    "healthy_contention cycles cycles_across_a_partition birth_hosts_lost no_majority fleet_power_loss bad_disks participants_forget"
    " birth_host_and_participant_lost readers_outlive_their_locks restarts_in_doubt forgotten_locks doomed_readers"
    " volatile_only hail guardians_move_in_a_storm storm_12_with_6_replicas"
    " plans_in_a_storm remote_owners_in_a_storm early_locks_in_hail"
).split():
    play_without_proofs(each)
# A host that has crashed now waits for the silent one's group, so fewer rounds lose a lock.
play_without_proofs("news_is_held_up", seconds=120)
