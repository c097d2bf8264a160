---
state: fixed
---
# A rolled-back host agreed to forget a commit that it had yet to collect

The simulator found it, in one of 4,000 seeds that take replicas' memory. A commit was lost.

A host agrees that old outcomes may be forgotten if it has no gap and is in no doubt. It looked when the question came, and answered after a force and a confirmation.
Here its machine had been rolled back and its guardians had lost power, so that force was done only in the next term, which began with a gap. It answered all the same.
The birth host forgot the commit, and with it the redo that the fence was about to collect.

It was never released. Held redo had gone with its outcome only since [the fix for removed hosts](faults-around-the-fence.md), and with the defaults the outage would have had to last a day.

Now an answer is sent only in the term in which the host looked. The birth host asks again.
The story `a_rolled_back_host_does_not_agree_to_forget_a_commit_that_it_has_yet_to_collect` fails with the planted bug `consent-outlives-its-term`.
