---
state: fixed
---
# Five faults in the first version of the commit with one force

An independent check found them on the day that the commit was written, before any release.

The models had passed three million seeds. They have no handlers that confirm, no vetoes and no server that dies
in mid-call. Four of the five were found by reading the code for each place where a lock goes or an answer is
believed. Each was then shown by a story that failed. The first was found by a story alone.

| fault | cause | fix | story |
| --- | --- | --- | --- |
| A commit was lost. A store died while it handled a call that a rolled-back root had forgotten | The host forgets what a dead server had declared. So the store passed for one that cannot be interrupted, and all its records were voided, also those of the ballot that committed | The branch remembers it | `stray_work_after_the_named_ballot_is_undone_and_the_rest_commits` |
| A healthy handler was shown a mix | A branch that rested on a closed term freed its locks without news, since it counted as doomed already. Other branches did not rest on that term | Only a transaction that is already dead needs no news | `a_handler_is_stopped_in_time_if_it_does_not_rest_on_the_host_that_has_doomed_its_transaction` |
| A handler's `confirm` passed a mix | A subordinate does not log its calls. It can forget one, and the lock behind its argument, and still prove that it has a branch | The confirmation walks up the chain of callers, and each must still wait for its call | `a_handlers_confirmation_fails_if_a_caller_above_it_has_forgotten_the_call` |
| An owner heard the veto of an old copy | The veto went down in a cancel, and a healthy callee returned it to the owner with a proof of its own | A subordinate's cancel and its unproved return say that the cause is unknown. The root waits for the true one | `the_veto_of_a_handler_on_an_old_copy_reaches_the_owner_by_no_way` |
| An owner was shown a mix after a group had lost power | A reader let go while only memory held the news that it had brought. The next writer of that key never got the news | While a host has news that is not forced, a vote for Prepare and the end of a reader are forced | `news_outlives_the_crash_of_a_whole_group_that_only_read` |

## Options that were not taken
- **Force every proof while there is unforced news.** It is one rule in one place, but a jam makes news all the
  time, and every return would then wait for a disk. Only the two steps that let readers go need it.
- **Show a veto only when every call has returned.** A slow cancel would then turn a true veto into a failure.

## What is left
A healthy handler can read what a forgotten call has written for its own transaction, and its `confirm` did not
see that. [That is fixed](confirm-missed-a-forgotten-write.md).
