# The tests that changed when calls began to name terms

No limit, timing or assertion changed. Three stories need a call that names no term, and so now run in the protocol of 0.4.0, which a fleet still speaks during an upgrade.

| test | change | why |
| --- | --- | --- |
| `a_reply_waits_for_a_new_proof_of_its_root_if_news_came_during_the_call` | protocol 12 | In 13 only a renewal costs that proof. `the_reply_to_a_renewed_call_waits_for_a_new_proof_of_its_root` checks that |
| `a_question_for_a_root_does_not_circle_between_hosts_that_are_each_others_superior` | protocol 12 | In 13 the call back rests on the closed term of its stateless caller, so the two superiors never form |
| `a_handler_is_stopped_in_time_when_a_fence_frees_a_lock_of_the_new_term` | protocol 12 | In 13 the branch with the stateless vote stops at the new term, and takes no lock in it |
| `a_handler_is_stopped_in_time_when_its_caller_is_refused_without_a_proof` | runs in 12 and in 13 | In 13 the term covers the call, so the planted bug `refusal-is-final` survived |
| the model's `counterexamples.rs` | printed anew | Its dice moved. Each earlier rule still has a seed, and five rules are new |

One judge changed. `Rest` now counts [a learner's unapplied entries](bugs/judge-omits-a-learners-entries.md) as live. On a host without a learner its limit is the same.

## The second reader's verdict
All stand. The stories in protocol 12 keep their assertions, and a fleet runs that code until it is finalized. But the first one's successor covered only renewals, and missed [a call that names the new term at once](bugs/proof-of-a-call-passes-for-another-term.md). That has a story now.

The judge was wrong. A learner cannot drop entries that it does not know to be committed, and it is dismissed after the grace period, so they are no leak. They count three times, like all that is live.
The limit is looser only on a host that has a learner, and only by those entries. This rests on reading the code: the seed was not run again with the old judge.

## After the full run of the tests
`a_crowd_whose_cancels_are_late_waits_for_them_and_makes_few_deaths_but_not_for_ever` is new, and failed in the stories' second run, with a patience of 250 ms. There the callee gives up on its root after 1.7 s and returns the calls, so only 179 of the 200 need a death.
The story is about the wait of 2 s, and now sets the default patience, as some others do. Its assertions are unchanged. This has had no second reader.
