---
state: fixed
id: S4
---
# A host that was cut off during a removal, and ran on, still believed the removed key

S4.
Found while S4, which an independent review had reported, was being fixed and checked.

## How it showed
It was found while [the same was mended for a host that starts](removed-key-at-a-start.md). Whoever had the key and reached such a host could give it a forged roster, which would spread when the cut healed.

## The cause
The first fix looked at other maps only once, after a start. It also took the word of any operator, whose map may be stale too.

## The fix
Every new link waits for a recent look, and only an operator who has asked all hosts and is mending a group is believed. A link that was made before the removal, or within a second of it, stands until the host hears.

## Tests
`a_host_that_was_cut_off_during_a_removal_does_not_believe_the_removed_key`.

## An independent check
The test fails without the quarantine. Links that break during a look at the maps were gone through by reading only.
