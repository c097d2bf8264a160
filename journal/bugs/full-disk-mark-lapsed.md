---
state: fixed
---
# The mark of a full disk lapsed for a moment

New.

Found by reading.

## How it showed
A host that had its spares but not its reserve stopped counting as full for up to 200 ms whenever it wrote a label. Meanwhile it let new work in, which then had to wait.

## The cause
Two places ended a shortage, and the one that followed a label looked only at the spares.

## The fix
Both use one rule, which also asks for the reserve.

## What it costs
Nothing.

## Tests
`a_label_that_names_the_end_does_not_interrupt_a_shortage`.

## An independent check
The change was read, and nothing was found. On real processes, hosts whose disks were filled and freed in 50 rounds always went back to work. The lapse itself was not looked for.
