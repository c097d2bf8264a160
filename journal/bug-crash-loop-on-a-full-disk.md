# A crash loop on a full disk can use up the cleaner's reserve

New. Open.

## How it showed
A host whose disk is full, and which is started again and again and each time dies before it has cleaned a segment, in the end refuses all work until its disk is made larger or its log is rebuilt. Nothing is lost.
By arithmetic that takes some thousands of starts with four groups and the default segments. With the tests' segments of 8 KiB, ten can do it.

## The cause
Each start writes the promises of its replicas, about 170 bytes for each, and no room is kept for that.

## The fix
[The larger writes of a start](bug-reserve-ran-out.md) are gone. Left to try: a start on a full disk could read its log and clean before it makes any promise.

## Tests
`any_number_of_restarts_on_a_full_disk_leave_the_cleaner_its_reserve` is expected to fail.
