"""A bad trace must be refused, with its line, before anything starts."""

import json
import re
import subprocess

from traffic import Trace, add

GOOD = {"id": 1, "at_us": 10, "from": 0, "steps": [add((0, 0, "k"), 1)]}
NEXT = GOOD | {"id": 2}
BAD_LINES = [
    GOOD,
    NEXT | {"at_us": 9},
    NEXT | {"from": 2},
    NEXT | {"end": "linger"},
    NEXT | {"steps": [{"op": "erase"}]},
    NEXT | {"steps": [add((0, 3, "k"), 1)]},
    NEXT | {"steps": [add((0, 0, "k"), 1, add((2, 0, "k"), 1))]},
    {"fault": "flood", "at_us": 10, "hosts": [0]},
    {"fault": "kill", "at_us": 10, "hosts": [2]},
    {"fault": "kill_service", "at_us": 10, "hosts": [0]},
    {"fault": "rollback", "at_us": 10, "hosts": [0], "to_us": 11},
    "not an object",
]


def accepted_bad_traces(binary, directory):
    trace, history = directory / "bad.trace", directory / "bad.history"
    for bad in BAD_LINES:
        trace.write_text("".join(json.dumps(line) + "\n" for line in (Trace("bad", 2, 1).header, GOOD, bad)))
        done = subprocess.run([binary, "replay", trace, "--history", history], capture_output=True, text=True)
        if done.returncode == 0 or not re.search(r"(line |:)3\b", done.stderr):
            yield f"{bad} gave {done.returncode}: {done.stderr.strip()}"
