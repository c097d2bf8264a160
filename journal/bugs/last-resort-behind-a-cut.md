---
state: fixed
---
# The last resort went ahead beside a majority that neither the operator nor the survivor reached

New.

Found by its fixer, by reading.

## How it showed
Three members of a group work, and the fourth is cut off from them together with the operator. It agrees to `fleet refound --accept-data-loss`, so what the three have committed since the cut is lost.
The same holds if the cut heals only after [the last roll call](last-resort-took-silence-for-no-majority.md), a quarter of a second before the order, or if the links are not up again by then.

## The cause
The survivor hears exactly what it would hear if the three were dead.

## The fix
We first held that none exists, since whatever refuses here also refuses when the three are gone for good. That is true of the survivor, but the command needed only one host to answer, and asked for no word about the rest.
Now it [needs most of the fleet, takes the operator's word that the silent machines are off, and shuts them out first](../going-on-without-hosts.md). An operator on the small side of a cut can give up no log.
One on the large side loses commits only by naming machines as off that run.

## Tests
`an_operator_who_is_cut_off_with_a_minority_gives_up_no_log_whatever_they_say` and `a_majority_that_works_behind_a_cut_is_not_given_up_without_the_word_that_it_is_off` play the cut on real processes.
[A false word still loses commits](false-word-loses-commits.md).
