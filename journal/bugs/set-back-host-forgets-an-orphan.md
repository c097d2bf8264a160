---
state: fixed
---
# A machine that was set back could forget a call, whose handler was then shown a mix

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A machine was set back with its memory to a moment before a call that was still at work, and its transaction then aborted. That call's handler could see a mix, until its host next asked about the transaction.

## The cause
A root calls an abort final once it knows of [no orphans](handler-sees-a-mix.md). A call was pledged only if it carried its own host's voucher, and nothing was forced before an abort was called final.

## The fix
[Both are now pledged](processes-that-are-set-back.md), at the cost that is given there. So a host that has forgotten such a call cannot say that the abort is final, and an era begins instead.

## Tests
`a_birth_host_that_is_set_back_leaves_no_orphan_to_be_shown_a_mix`. It now lets 100 ms pass before the writer begins, whose first reply rightly waits for that era. With that step it still fails without the fix.

## An independent check
A second history that commits frees no lock either, as `a_birth_host_that_is_set_back_frees_no_lock_of_an_orphan_by_a_commit` shows. The added 100 ms leave the story's assertion as strict, by reading. But
[a call without vouchers could still be forgotten](set-back-host-forgets-a-first-call.md), which is fixed too.
With the 100 ms and `could_forget_abort` switched off, the story fails. Its last assertion is the same, and the wait only lets the writer get as far as that, so it is as strict about the mix.
