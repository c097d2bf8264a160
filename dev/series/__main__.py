"""Plays a series of runs on several machines: bare, a build, bare, the next build, and so on.

Run the same command on every machine, with that machine's own index. The first machine checks each
history and prints the tables. Each needs Python 3.10, ss, tar, zstd and the binaries at the same
paths.

    scripts/series 0 a,b,c,d /var/tmp/series 'old: ./amalgam-old' 'new: ./amalgam --retries 3'

A build is 'NAME: [VARIABLE=VALUE ...] BINARY [OPTION ...]'. Its options go to `bench`, except
`--replicas N` and `--set KEY=VALUE`, which go to `init` or to each host's [settings], and
`--seconds`, `--warm-up` and `--rate-each`, which replace those of the series. If you put the word
`bare` among the builds, the bare pattern is played only there.

Runs that need other options of the series are other series. Start them all at once, each with its
own --port, with --after and the port of the one before, and with two values of --host-port in turn.
Then the hosts of each start while the one before is ending.

The machines share files through the first one, over plain HTTP, so this is for trusted networks.
"""

import sys

import options
from chores import in_background
from conductor import Conductor
from machine import Machine


def main() -> None:
    args = options.parse(__doc__)
    args.out.mkdir(parents=True, exist_ok=True)
    runs = options.plan(args)
    if args.index > 0:
        return Machine(args).play(runs)
    conductor = Conductor(args)
    in_background(Machine(args).play, runs)
    sys.exit(0 if conductor.conduct(runs) else 1)


main()
