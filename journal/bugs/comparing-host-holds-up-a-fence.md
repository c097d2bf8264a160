---
state: open
kind: delay
note: >
  Only the simulator has shown it.
---
# A store can stay closed for seconds while a birth host that has rebooted compares its log with a third host

Found by the simulator, with seed 10995996282726.

## How it showed
One host was rolled back and cut from two others, and two hosts lost power. Over a second after those were back, a call on the fourth failed, since its store "waits for commits that its host may lack". Nothing was lost.

## The cause
The store waited for a birth host's answer to its fence. That host led its group, so no guardian took over. But it was still asking the rolled-back host in its roll call, which may take 2 s.
That this is why it did not answer was read from the trace, and not confirmed. The judge excuses a wait for a group in trouble, and takes this one for well.

## Tests
`a_store_opens_although_a_birth_host_still_compares_its_log` is expected to fail. It plays that seed, so other changes may shift it.
