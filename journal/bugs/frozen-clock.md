---
state: fixed
id: G6
---
# A replaced host whose clock had stood still answered from before an acknowledged commit

G6.
Found by the independent reviews of `7223469`.

## How it showed
A virtual machine was frozen, replaced, and woken after its successor had committed. For the rest of its lease, up to 600 ms, it served calls from its old
state. Those transactions aborted in the end, but their owners had been shown stale values.

## The cause
A lease is measured on the holder's clock, and a frozen machine cannot tell that it slept.

## The fix
No answer rests on a clock any more. Every call is held until a majority has answered a poll that began after the call came, and every majority has a guardian
that knows the successor. Polling while the handler runs, or only at the birth host, is cheaper, but lets handlers run on old state.

The lease remains as the setting `machines_never_freeze`, which is off. A successor waits out a lease whatever its own setting, since its forerunner's may have differed.

## What it costs
Each call waits for one more round trip, while its transaction holds its earlier locks. A call that shares its poll with no other costs as many packets as a force.
[The measurements](../cost-of-the-fixes.md) have the figures. A host that reaches no majority now stops serving at once, and not 80 ms later.

## Tests
`an_old_copy_whose_clock_stood_still_serves_no_call` and `without_leases_every_call_waits_for_a_poll_that_began_after_it`. Seven in ten of the simulator's
runs have no leases, and there no clock excuses a stale reply. The planted bug is `lease-unasked-for`.

The stories about leases, `nothing_stale_commits_even_if_the_clocks_of_both_hosts_stood_still` and the count of a force's packets run unchanged under the setting. Two
stories of restarts kept host 4's log from its guardians by losing all that its replica sent. They now let its polls through, so that it can still serve.

## An independent check
Both tests fail without the fix, and the first reproducer passes. By reading, nested calls and redeemed tokens are held as other calls are, and the only stale answer of an old copy to `outcome` is `undecided`, which any host may give.
