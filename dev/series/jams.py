"""Notices that a run has jammed, since the rest of it would tell nothing new."""

import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from chores import sleep_until
from meters import scrape
from options import Run

SAMPLE = 40
# A stall of a few seconds, from which the hosts recover, is no jam.
WINDOW_S, STEP_S = 12, 2


def wait_for_jam(run: Run, start: int, hosts: list[str], share: float) -> bool:
    """True once a sample of the hosts has committed less than this share of its load over the last
    window, or false at the end of the load. The hosts are the addresses of their metrics."""
    # An odd step, since every fourth host is a busy one.
    sample = hosts[:: len(hosts) // SAMPLE | 1]
    commits = dict.fromkeys(sample, 0.0)
    # In seconds of load.
    behind: deque[float] = deque(maxlen=WINDOW_S // STEP_S + 1)
    with ThreadPoolExecutor(len(sample)) as pool:
        for second in range(STEP_S, run.length - STEP_S, STEP_S):
            sleep_until(start + second)
            due_s = time.time() - start
            for host, it in zip(sample, pool.map(scrape, sample), strict=True):
                commits[host] = it.get("commits_total", commits[host])
            behind.append(due_s - sum(commits.values()) / len(sample) / run.rate_each)
            if behind[-1] - behind[0] > (1 - share) * WINDOW_S:
                return True
    return False
