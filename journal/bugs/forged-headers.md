---
state: fixed
id: L1
---
# Stored values that looked like frame headers made sound logs count as damaged

L1.
Found by the independent reviews of `7223469`.

## How it showed
A client uploaded and removed a crafted file. At the next start all four replicas gave up their logs, and the cluster never opened again. Arrays of small numbers did the same to one host by chance.

## The cause
A reused file keeps its old bytes, and a start searches it at every offset for a header that vouches for more than it has found. A header's check was a CRC of 32 bits over values that anybody can know.

## The fix
Format 5 checks a header with 64 bits of SipHash, keyed by a random salt that only the labels hold. Zeroing each file before its reuse would have doubled the writes, and left the values in a torn tail open to the same trick.

A log of format 4 is read as it is, and its first start seals it, so that all later frames are keyed. For that one start the search is stricter too: a plain header counts only with intact contents, and in a spare only at
the first place, which no value can reach. Chance is then ruled out, and so is the forgery that was seen. One that was aimed at the rest of the last segment, before the upgrade, cannot be told from damage.
It costs that host its log, whose files are kept.

## What it costs
Four bytes and one hash for each frame. A host cannot go back to an earlier build without emptying its log.

## Tests
`stored_values_that_look_like_headers_do_not_make_a_sound_log_count_as_damaged` also shows that the same forgery works with the true salt. `log/tests/upgrade.rs` covers logs of format 4, with a failure at every operation.
The first reproducer passes, also on files that the earlier build wrote. `an_unknown_format_is_refused` now uses version 6, and `a_log_of_the_format_before_is_read_from_its_floor` starts from plain segments.

## An independent check
The first test fails when the salt is taken out of the key, and the first reproducer passes. Real daemons, alone and in a group of four, took over 80 MB that the earlier build had written, and were ended at one write or sync of the upgrade after another. No commit or outcome was lost.
