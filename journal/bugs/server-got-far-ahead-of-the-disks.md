---
state: fixed
---
# A server that waited for no force put four times as much ahead of every decision as one that does

New.

Found by its fixer, on real processes, while working on [decisions that wait behind a server's records](decision-waits-behind-a-servers-records.md).

## How it showed
On one host whose fsyncs took 0.6 s, a transaction took 0.6 s. Beside a server that wrote records of its own without a pause, it took 5.1 to 6.4 s.

## The cause
The protocol has a server wait for a force once in every 4 MiB, but the daemon went on reading from one that did not until 16 MiB were queued. A decision waits behind all of that, and the log takes about 4 MiB at a time.

## The fix
While more than 4 MiB of a server's records outside transactions are on their way to the disks, the daemon does not read from it. Its requests keep their order in its socket. The same transaction now takes 1.4 to 1.9 s.

## What it costs
Nothing for a server that keeps to the protocol. One that does not is held back sooner, with its replies and its reports of waits.

## Tests
`one_that_waits_for_no_force_gets_no_further_ahead_of_the_disk_than_one_that_does`.

## An independent check
On real processes, with fsyncs of 0.1 s, a transaction beside such a server took 0.3 to 0.8 s, and 0.9 to 1.5 s with the earlier build.
Servers wrote up to 30 MB without a force, in records of 0 bytes to 1 MiB, also while two guardians were paused for 3 s. None hung, and the log had counted every record.
