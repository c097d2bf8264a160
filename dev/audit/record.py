"""A trace and the history that it gave, indexed for the rules. Times are microseconds."""

import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import islice
from math import inf

MS, SECOND = 1_000, 1_000_000
LANDING = 30 * MS  # A fault lands within this of its time.
SETTLING = 5 * SECOND  # After a fault or a move, a service may take so long to find its place.
KILLS = {"kill", "kill_manager", "power_loss", "wipe", "rollback"}
STOPS = KILLS | {"pause", "revert"}


def read_lines(path):
    lines = []
    with open(path) as file:
        while batch := list(islice(file, 10_000)):  # A batch shares the strings of its field names.
            lines += json.loads(f"[{','.join(batch)}]")
    return lines


def write_lines(path, lines):
    with open(path, "w") as file:
        file.writelines(json.dumps(line) + "\n" for line in lines)


def name(attempt):
    return f"{attempt['id']}.{attempt['try']}"


def cell(op):
    return op["host"], op["service"], op["key"]


def places(header, address):
    """The hosts that may serve a cell. That is more than its own if its service has standbys."""
    named = (each["hosts"] for each in header.get("named", ()) if each["service"] == address[1])
    return next((hosts for hosts in named if address[0] in hosts), [address[0]])


def ends(fault):
    return fault["at_us"] + fault.get("for_us", inf)


def parts(fault, one, other):
    """Whether the fault keeps two hosts from talking. An exchange needs both directions."""
    hit = (one in fault["hosts"], other in fault["hosts"])
    if fault["fault"] == "cut":
        return hit[0] != hit[1]
    if fault["fault"] == "cut_link":
        return all(hit) and one != other
    return fault["fault"] in STOPS and any(hit)


def sidelined(fault, group):
    """The fewest members without whom the rest of the group can all talk to each other."""
    hit = group & set(fault["hosts"])
    if fault["fault"] == "cut":
        return min(hit, group - hit, key=len)
    if fault["fault"] == "cut_link":
        return set(sorted(hit)[1:])
    return hit if fault["fault"] in STOPS else set()


def out_of_reach(faults, group):
    """The members that the best placed leader lacks. Both ends of a cut link still serve other leaders."""
    links = [f for f in faults if f["fault"] == "cut_link"]
    down = {host for f in faults if f not in links for host in sidelined(f, group)}
    lacks = (down | {it for it in group if any(parts(f, leader, it) for f in links)} for leader in group - down)
    return min(lacks, key=len, default=down)


def gaps(start, end, excused):
    """The stretches from start to end that are outside all the excused spans."""
    for low, high in [*sorted(excused), (end, end)]:
        if start < min(low, end):
            yield start, min(low, end)
        start = max(start, high)


def word(header):
    """The options for `init` or `replay`, if the fleet of this trace is never rolled back."""
    return ["--set", "machines_are_never_rolled_back=true"] if header.get("never_rolled_back") else []


def roster(shown, at_us):
    """The history's line for the groups that a `fleet` command has printed."""
    return {"groups": {str(group["ward"]): group["members"] for group in shown["groups"]}, "at_us": at_us}


def committed(attempt):
    return attempt.get("resolved", attempt["outcome"]) == "committed"


def runs_agree(runs: list[dict]) -> bool:
    """Whether an owner that was reverted heard the same each time that it asked to commit, and its commits saw the same."""
    answered = [run for run in runs if "commit_us" in run and run["outcome"] != "unknown"]
    return len({repr(committed(run) and [op.get("saw") for op in run["ops"]]) for run in answered}) <= 1


def told(attempt):
    """When the owner knew the outcome."""
    return attempt.get("resolved_us", inf) if attempt["outcome"] == "unknown" else attempt["end_us"]


def asked(attempt: dict) -> float:
    """When the owner asked to commit. A plan does so with its calls."""
    if attempt.get("plan"):
        return min((op["sent_us"] for op in attempt["ops"]), default=attempt["begin_us"])
    return attempt.get("commit_us", inf)


def name_standbys(lines: list) -> list:
    """Gives the standbys and moves of `amalgam replay` in the form in which the audit's own driver notes them."""
    header = lines[0]
    sizes = {index: each["standbys"] + 1 for index, each in enumerate(header["services"]) if each.get("standbys")} if header else {}
    if not sizes:
        return lines
    lists = [(index, [*range(header["hosts"])][first : first + size]) for index, size in sizes.items() for first in range(0, header["hosts"], size)]
    named = [{"name": f"{index}@{hosts[0]}", "service": index, "hosts": hosts} for index, hosts in lists]

    def renamed(move: dict) -> dict:
        [to] = move["hosts"]
        service = next(each for each in named if each["service"] == move["service"] and to in each["hosts"])
        return {field: value for field, value in (move | service | {"to": to}).items() if field != "service"}

    return [header | {"named": named}, *(renamed(line) if line.get("fault") == "move" else line for line in lines[1:])]


def every_step(steps):
    for step in steps:
        yield step
        yield from every_step(step.get("steps", step.get("then", [])))


def own_steps(steps: list[dict]) -> list[dict]:
    """The calls and sleeps of the owner itself."""
    return [each for step in steps for each in (own_steps(step["steps"]) if "steps" in step else [step])]


def is_one_request(plan: dict) -> bool:
    """Whether a trace's transaction is sent as what the manual calls a plan."""
    return bool(plan.get("plan")) and plan.get("end", "commit") == "commit" and all("key" in step for step in own_steps(plan["steps"]))


def find_cycle(edges):
    """A cycle of the graph {node: successors}, or None."""
    finished = set()
    for root in list(edges):
        path = {} if root in finished else {root: iter(edges[root])}
        while path:
            node = next(reversed(path))
            following = next(path[node], None)
            if following is None:
                finished.add(node)
                del path[node]
            elif following in path:
                nodes = list(path)
                return nodes[nodes.index(following) :]
            elif following not in finished:
                path[following] = iter(edges.get(following, ()))
    return None


class Record:
    def __init__(self, trace, history, landing=LANDING):
        """The trace may be None. `skew` is how far the times of two attempts may be apart at one instant."""
        trace, history = name_standbys(trace or [None]), name_standbys(history)
        self.trace_header, self.header = trace[0], history[0]
        self.skew = self.header.get("clock_error_us", 0)
        self.landing = landing + self.skew
        self.plans = {line["id"]: line for line in trace[1:] if "id" in line}
        self.planned_faults = [line for line in trace[1:] if "fault" in line]
        self.attempts = [line for line in history[1:] if "try" in line]
        self.faults = [line for line in history[1:] if "fault" in line]
        self.finals = [line for line in history[1:] if "final" in line]
        self.expectations = [line for line in history[1:] if "expect" in line]
        self.shown = [line for line in history[1:] if "shown_to" in line]
        self.commands = [line for line in history[1:] if "command" in line]
        self.restores = [line for line in history[1:] if "restored" in line]
        self.deliveries = [line for line in history[1:] if "delivered" in line]
        self.orders = [line for line in history[1:] if "order" in line]
        self.rosters = sorted((line for line in history[1:] if "groups" in line), key=lambda line: line["at_us"])
        self.by_name = {name(attempt): attempt for attempt in self.attempts}
        self.tries, self.by_txn = defaultdict(list), defaultdict(list)
        for attempt in sorted(self.attempts, key=lambda attempt: attempt["try"]):
            self.tries[attempt["id"]].append(attempt)
        reverted = {host for fault in self.faults if fault["fault"] == "revert" for host in fault["hosts"]}
        for attempt in self.attempts if reverted else ():
            if "txn" in attempt and self.birth(attempt) in reverted:
                self.by_txn[attempt["txn"]].append(attempt)

    def birth(self, attempt: dict) -> int:
        """The host whose log decides it, which is the first number of its id. `from` is its owner's host."""
        if "txn" in attempt:
            return int(attempt["txn"].partition(".")[0])
        return self.plans.get(attempt["id"], {}).get("birth", attempt["from"])

    def may_be_born_on(self, attempt: dict, host: int) -> bool:
        """Only a plan moves by itself, and only to a store with early locks that it calls."""
        asked_for = self.plans.get(attempt["id"], {}).get("birth", attempt["from"])
        hot = (op for op in attempt["ops"] if attempt.get("plan") and self.header["services"][op["service"]].get("early_locks"))
        return not self.plans or host == asked_for or any(host in places(self.header, cell(op)) for op in hot)

    def homes(self, attempt: dict) -> set[int]:
        return {attempt["from"], self.birth(attempt)}

    def namesakes(self, attempt):
        """All attempts with its id, itself included. A machine that was reverted may use an id twice, although only one owner is shown it."""
        return self.by_txn.get(attempt.get("txn"), [attempt])

    def marked(self, mark):
        """The plans that the generator marked for a rule, each with its last attempt."""
        return [(plan, self.tries[id][-1]) for id, plan in self.plans.items() if mark in plan and self.tries[id]]

    def hosts_of(self, attempt):
        """Without the trace, a retry that was refused before any call needs the hosts that its earlier tries called."""
        if self.plans:
            steps = every_step(self.plans[attempt["id"]]["steps"])
        else:
            earlier = (each for each in self.tries[attempt["id"]] if each["try"] < attempt["try"])
            steps = attempt["ops"] or [op for each in earlier for op in each["ops"]]
        return self.homes(attempt) | {host for step in steps if "host" in step for host in self.places_for(attempt, cell(step))}

    def places_for(self, attempt: dict, address: tuple) -> list[int]:
        """The hosts that may have served a cell to the attempt, without the standbys that are known to have been idle.

        A service stays where it began, or was last moved to, for as long as faults strike only one other host.
        """
        hosts = places(self.header, address)
        if len(hosts) == 1 or self.header.get("fleet_changes") or self.restores:
            return hosts
        name = next(each.get("name") for each in self.header["named"] if each["service"] == address[1] and each["hosts"] == hosts)
        begun = self.tries[attempt["id"]][0]["begin_us"]
        moves = (f for f in self.faults if f["fault"] == "move" and f["name"] == name and f.get("code") == 0)
        move = max((f for f in moves if ends(f) + SETTLING < begun), key=ends, default=None)
        owner, since = (move["to"], move["at_us"] - SETTLING) if move else (hosts[0], -inf)
        faults = (f for f in self.faults if f is not move and (f["fault"] != "move" or f["name"] == name))
        struck = {host for f in faults if since <= ends(f) and f.get("to_us", f["at_us"]) - self.landing <= attempt["end_us"] for host in f["hosts"]}
        # A snapshot from before the move may be of the host that served then.
        is_revived = move and any(f["fault"] == "revert" and f.get("to_us", 0) <= ends(move) <= ends(f) for f in self.faults)
        return hosts if owner in struck or len(struck) > 1 or is_revived else [owner]

    def ancestors(self, attempt):
        before = self.by_name.get(attempt.get("heir_of"))
        return [*self.ancestors(before), before] if before else []

    def inherited(self, attempt):
        """The ops whose locks came to it through checkpoints."""
        return [op for ancestor in self.ancestors(attempt) for op in ancestor["ops"]]

    def has_unanswered_add(self, who, address, by):
        """Such an add may have taken effect, and show in the attempt's other answers."""
        unanswered = (op for op in self.by_name[who]["ops"] if op["op"] == "add" and "saw" not in op)
        return any(cell(op) == address and op["sent_us"] <= by for op in unanswered)

    def faults_on(self, hosts, start, end):
        begun = (fault for fault in self.faults if fault["at_us"] - self.landing <= end)
        return [fault for fault in begun if start <= ends(fault) and not hosts.isdisjoint(fault["hosts"])]

    def groups_between(self, host, start, end):
        """Each set of hosts that was seen to hold the host's log, from before `start` until after `end`. None if unknown."""
        if groups := self.header.get("replica_groups"):
            return {frozenset(groups[host])}
        times = [line["at_us"] for line in self.rosters]
        first, last = max(bisect_right(times, start) - 1, 0), bisect_left(times, end)
        if not times or last == len(times) and self.header.get("fleet_changes"):
            return None
        return {frozenset(line["groups"].get(str(host), ())) for line in self.rosters[first : last + 1]}

    def group(self, host, start=0, end=inf):
        """Who may have held the host's log in that time. With four hosts or fewer, all do."""
        return set().union(*self.groups_between(host, start, end) or [range(self.header["hosts"])])

    def was_changed(self, host, start, end):
        """Whether an operator gave an order about the host in that time, or its guardians moved, which deposes it."""
        if not self.header.get("fleet_changes"):
            return False
        orders = (line for line in self.commands if line.get("since_us", 0) <= end and start <= line["at_us"])
        groups = self.groups_between(host, start, end)
        is_steady = groups is not None and len(groups) == 1 and all(groups)  # One that is yet to be added has no group.
        return not is_steady or any(host in line["command"][1:2] for line in orders)

    def without_majority(self, host, since=0, until=inf):
        """The spans in which the fault model lets the host's group stall, as it was between these times."""
        group = self.group(host, since, until)
        # A group that is not known, or that changed, may be any four of these hosts, or any six in a fleet that has six replicas.
        size = 6 if self.header.get("replicas") == 6 else 4
        spare = (min(len(group), inf if "replica_groups" in self.header else size) - 1) // 2
        faults = [f for f in self.faults if sidelined(f, group)]
        edges = sorted({f["at_us"] for f in faults} | {ends(f) for f in faults})
        for start, end in zip(edges, edges[1:]):
            now = [f for f in faults if f["at_us"] <= start < ends(f)]
            down = {host for f in now for host in sidelined(f, group)}
            if len(self.groups_between(host, since, until) or ()) == 1:
                down = out_of_reach(now, group)
            # With three, a replica that has restarted may still need the word of both others.
            restarted = (sidelined(f, group) for f in faults if f["fault"] in KILLS and ends(f) <= start)
            if len(down.union(*restarted) if down and len(group) == 3 else down) > spare:
                yield start, end
