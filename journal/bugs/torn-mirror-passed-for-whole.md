---
state: fixed
---
# A mirror that the next segment had torn could pass for whole

New.
Found by the independent check of [another fix](last-page-of-three-logs.md).

## How it showed
In one of a thousand seeds of a test, a host crashed just after a seal and lost a page of that segment or its file. It started with a shorter log that it took for sound, without frames that had counted.

## The cause
[A mirror](last-page-of-three-logs.md) gives way to the next segment's first force, or to the zeros of a start. A crash may let only their later sectors through. The mirror then has its first frames and no others, as one that ends there.

## The fix
A start mends nothing if the log or its mirror has a seal beyond that end, or if the mirror lacks a frame that follows its first. And it names the end in the label before it clears a sealed segment's mirror. [A force that tears the seal too](log-ends-without-a-mirror.md) was fixed later.

## What it costs
A log that loses its last page or file after a crash has torn its sealing force is a lost disk. So is one whose mirror is damaged in an earlier place.

## Tests
`a_mirror_that_the_next_segment_has_torn_is_not_taken_for_whole`, `nor_is_one_that_is_torn_where_the_log_is_not` and `nor_one_that_a_start_had_begun_to_clear`.

## An independent check
By reading, and nothing was run. Nothing was found beyond the part that is left open. Each new condition only refuses to mend, and the label that names the end is written after the sealed segment is durable and before the zeros.
