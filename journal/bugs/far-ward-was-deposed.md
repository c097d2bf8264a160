---
state: fixed
---
# Guardians that were near each other deposed a healthy ward that was far away

New.
Found by an independent tester of the core, on real processes.

## How it showed
One host had round trips of 130 to 150 ms to its guardians, which is within what the promises allow. Whenever somebody waited for one of its transactions' locks, or asked for an outcome, it was deposed about every second time. All that it had begun then aborted as `failure`, with no fault.

## The cause
A guardian that is asked about a transaction probes the ward, and gave it 120 ms, or three of its own usual round trips. Those were to its near peers.

## The fix
A ward measures how long a majority takes to answer it, and says so in its polls if that is over 60 ms. A guardian then gives it that long and 60 ms more, and 260 ms at most.
A patience of 230 ms for all was tried first. It made three stories late, in which a silent ward must be taken over within 170 ms or its locks be free within 250.

## What it costs
One optional field, which an earlier daemon ignores. A far ward that falls silent is taken over up to 140 ms later, and so is one whose last two forces or polls were slow.
A ward that has only just become slow may still be deposed until it has measured that.

## Tests
`a_ward_with_round_trips_of_200_ms_is_not_deposed_by_a_question`, which fails without the fix. In the tester's case nobody is deposed now, at 150 and 190 ms, with the coordinator log and without.

## An independent check
On real processes nobody was deposed in 53 rounds at 150 and 190 ms. Those included restarts of the ward and of guardians, also while the lock was held, and moves. The earlier build deposed the ward in four rounds of six.
