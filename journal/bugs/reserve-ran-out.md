---
state: fixed
---
# Restarts and large ledgers still left a full disk full for ever

New.
Found by the independent check of [another fix](full-for-ever.md).

## How it showed
In tests with small disks, a guardian that was restarted once during each checkpoint soon had no room left to clean. So had a host whose ledgers took a segment or more. Another never caught up, beside a log that was half garbage.

## The cause
Each start wrote its unapplied entries and its spare records again, took entries before it knew how full the disk was, and made the next pass save everything again. The [reserve](full-for-ever.md) was at most three segments,
however much a pass had to save. And a pull waited for room without telling the cleaner, or took more than it had reckoned with.

## The fix
A start asks for the free space, and writes again only what a crash has left out of a save. The reserve has no limit, and a log that lacks it keeps asking the disk for files. A pull counts the spare records, and has the cleaner make room.

## Tests
`a_restart_on_a_full_disk_leaves_the_cleaner_its_reserve` and `a_ledger_of_several_segments_does_not_keep_a_disk_full`. [A crash loop](crash-loop-on-a-full-disk.md) needed a fix of its own.

## An independent check
By reading only: with a crash at any frame of a save, a start still writes again all that the cleaner would otherwise release.
