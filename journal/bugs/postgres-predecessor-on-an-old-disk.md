---
state: fixed
---
# A service that was said to have stopped for good took its database back if that was restored to before its successor

New.
Found by the independent check of [another fix](postgres-dump-hides-the-last-service.md).

## How it showed
A PostgreSQL service moved to another host, and its name on the first was not retired. The database was later restored to before the move, and the first service was started again after all. Reads missed the successor's commits.

## The cause
The move changed the database and the successor's log, and nothing else. So the first service found its log and its database exactly as if nobody had followed it.

## The fix
Before the successor signs the database, it has the former host force a mark into the first service's log (`core/servers/succession.rs`). A service that finds a mark does not start without a word for that very mark.
A retired name and a removed host have no log to come back with, and need none. The mark is an empty and aborted record, which every server already passes over, so the log's format stays.

To demand that the former name be retired would have needed no mark. But that deletes the only log that can check the database, and a name that is in use again looks like one that was never retired.

A mark reaches only this cluster. A predecessor that is not found here takes a second word, that its name was retired where it ran. A move under an earlier version left no mark, and its former name must be retired as that version's refusal said.

## What it costs
A service cannot move while its former host is down and not removed, nor while the former name is held. A move takes two more forces there. The local protocol has a new request, `Follow`, and the peers' has `Mark` and `Marked`.
A database from another cluster may name a host and a service that this one has too. If that service is stopped just then, it is marked in the other's place, and needs a word once.

## Tests
`a_service_that_was_followed_does_not_come_back_on_a_disk_from_before_that` was the expected failure, and passes unchanged. `it_takes_a_word_for_each_time_that_it_was_followed`, `a_move_waits_until_the_former_host_has_been_told`,
`a_predecessor_whose_log_cannot_be_marked_takes_a_word_of_its_own`, and the stories in `succession.rs`.

## An independent check
The mark outlived an empty disk, an old disk, a snapshot (`a_mark_outlives_its_hosts_disk_and_memory`) and a reopening, and a move was caught on logs that the previous version's daemons had written. Checkpoints were judged by reading, and a move of the log was not tried.
But [any server could ask for a mark](any-server-could-mark-a-log.md), which is fixed, and [a move that left none](postgres-predecessor-without-a-mark.md) is open.
