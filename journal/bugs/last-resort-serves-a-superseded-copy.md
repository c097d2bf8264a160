---
state: open
kind: wrong answer
---
# After `fleet refound` has lost a named service's newest copy, the service opens by itself with an older one if another host has kept that

Found by an independent check, on real processes.

## How it showed
A service failed over because its process had ended, so its former host kept a copy. All disks of the new host's log were lost, and `refound --accept-data-loss` founded it anew. The service opened with the old copy, and no command said so.

## The cause
A claim takes the highest whole copy. A host that has lost the next one answers as one that never had any.

## The fix
None. [The case with no copy at all](last-resort-opens-a-service-empty.md) is fixed.
A claim could refuse a copy if a host on its list has been founded anew. But it cannot tell whether that was before the copy last served, so a last resort on a mere standby would close the service at its next restart. This was reasoned, and not tried.
Left to try: the serving host logs how many changes its map has whenever a candidate is founded anew, and a claim compares that.

## What it costs
Nothing was changed.

## Tests
`a_superseded_copy_stays_closed_after_the_last_resort` is expected to fail.
