---
state: fixed
id: H3
---
# Hosts with small disks stayed full at rest

H3.

Found by the audit's three scenarios `small_disk*`, on real processes.

## How it showed
In about half of the runs some host refused all work long after the load had ended. Nothing was lost.

## The cause
- The room was reckoned by the bytes of the records, but large ones leave a part of each segment unused.
- A full guardian holds no server back, and a server was asked for a checkpoint only when its records had doubled. One store with 35 MB of values kept 186 MB, which its guardian had no room for.
- The cleaner swept only for two segments of garbage, and the five that are set aside did not cover those beside the spares.

## The fix
The log counts what frames leave unused (`log/slack.rs`), and records bear their share of that. While any guardian has no room, a server that says how much is live is asked for its checkpoint early. One segment of garbage is worth a sweep.
Setting six segments aside was tried, and held servers back too soon. [A checkpoint that does not fit](no-room-for-a-checkpoint.md) is still never given up.

## What it costs
Large records are refused or held back a little sooner. While a guardian is full, checkpoints may write four times as much as the redo, and a host that is short of space sweeps up to twice as often.

## Tests
`a_checkpoint_whose_records_leave_much_of_each_segment_unused_stops_only_its_server_too` was expected to fail. New are `a_full_guardian_brings_on_the_checkpoint_that_frees_it` and `a_shortage_ends_if_one_segment_of_garbage_is_all_that_it_takes`.
Of twelve runs of the three scenarios on a very busy machine, none left a host full. One failed for two unknown outcomes, which were not explained.

## An independent check
On real processes, six clusters with some or all disks of 41 to 65 MiB took values of 40 to 450 kB for 30 s, and then rested. No log went on cleaning, and no sampled value was lost when all hosts then lost their last file.
In the three whose data grew until it was refused, 10 of 12 hosts took a small write at rest, and 4 of 12 with the earlier build. In one of them the earlier build did better: it stored 27 MB and not 22, and all its hosts took that write.
