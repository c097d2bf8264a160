"""Runs a scenario through `amalgam replay`, whose daemons are rigged for faults of the disk and the network."""

import json
import random
import subprocess
import threading
import time

from record import SECOND, read_lines, roster, word, write_lines
from scenarios import SCENARIOS
from traffic import Trace

SECONDS_MAX = 150
START_UP_S = 6


def replicas(header):
    """Faults are aimed at groups of this size, whatever the default is."""
    return str(header.get("replicas", min(4, header["hosts"])))


def replay(binary, lines, directory, *options):
    if "--cluster" not in options:
        options = *options, "--replicas", replicas(lines[0]), *word(lines[0])
    trace, history = directory / "trace", directory / "history"
    write_lines(trace, lines)
    notes_groups = lines[0]["hosts"] > 4 and not lines[0].get("fleet_changes")  # Then the operator notes them.
    command = [binary, "replay", trace, "--history", history, *options] + ["--note-groups"] * notes_groups
    done = subprocess.run(command, capture_output=True, text=True, timeout=SECONDS_MAX)
    if done.returncode:
        raise RuntimeError(f"replay: exit code {done.returncode}: {done.stderr.strip()[-1000:]}")
    return read_lines(history)


def shuffle_guardians(binary, fleet, trace, start):
    """Moves seats and drains hosts for as long as the load runs. Returns the history's lines about that."""
    draw, lines = random.Random(trace.header["name"]), []

    def now():
        return int((time.time() - start) * SECOND)

    def order(*words):
        command = [binary, "fleet", "--dir", fleet, "--timeout", "5", "--json", *map(str, words)]
        since, done = now(), subprocess.run(command, capture_output=True, text=True)
        lines.append({"command": words, "since_us": since, "at_us": now(), "code": done.returncode})
        if done.returncode == 0:
            lines.append(roster(json.loads(done.stdout), now()))
        return done

    time.sleep(max(0, start - time.time()))
    while time.time() < start + trace.length / SECOND - 3:
        guardian = draw.choice(json.loads(order("show").stdout)["hosts"])
        if draw.random() < 0.3:
            order("drain", guardian["host"])
            while order("resume", guardian["host"]).returncode and time.time() < start + SECONDS_MAX:
                pass
        elif guardian["guards"]:
            order("move", draw.choice(guardian["guards"]), "--from", guardian["host"])
        time.sleep(0.2)
    time.sleep(max(0, start + trace.length / SECOND + 0.5 - time.time()))
    order("show")
    return lines


def play(binary, scenario, seed, directory):
    """The trace and its history."""

    def groups(hosts, **header):
        return replay(binary, Trace("groups", hosts, 0, **header).lines(), directory)[0]["replica_groups"]

    trace = SCENARIOS[scenario](f"{scenario} {seed}", groups)
    options = ["--round-trip-ms", trace.header["round_trip_ms"]] if "round_trip_ms" in trace.header else []
    if not trace.header.keys() & {"fleet_changes", "settings"}:
        return trace.lines(), replay(binary, trace.lines(), directory, *options)
    fleet, hosts, orders = directory / "fleet", len(trace.hosts), []
    init = "init" if replicas(trace.header) in ("4", "6") else "init-old-size"
    subprocess.run([binary, init, "--dir", fleet, "--hosts", str(hosts), "--replicas", replicas(trace.header), *word(trace.header)], check=True, capture_output=True)
    for config in fleet.glob("host-*/amalgam.toml"):
        config.write_text(config.read_text() + trace.header.get("settings", ""))
    if "settings" in trace.header:
        history = replay(binary, trace.lines(), directory, "--cluster", fleet)
        assert history[0]["replica_groups"] == groups(hosts), "the faults were aimed at other groups"
        return trace.lines(), history
    start = int(time.time()) + START_UP_S
    operator = threading.Thread(target=lambda: orders.extend(shuffle_guardians(binary, fleet, trace, start)))
    operator.start()
    options = "--cluster", fleet, "--share", f"0-{hosts - 1}", "--start-at", str(start)
    history = replay(binary, trace.lines(), directory, *options)
    operator.join()
    return trace.lines(), history + orders
