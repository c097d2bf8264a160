---
state: fixed
id: S5
---
# A server that lied about its own callers could keep their cycle at other servers standing

S5.
Found while S5, which an independent review had reported, was being fixed and checked.

## How it showed
A hostile server that was being called by the members of a cycle could have that cycle end as `timeout`. It invented a shorter cycle for each, denied it when asked, and reported it anew.
By answering slowly it could also fill a victim's three places for confirmations.

## The cause
A victim was accused of one cycle in each sweep. A server was disbelieved only if it left unchanged what it had denied, since honest servers deny and change waits all the time.

## The fix
> The rule of this fix is gone: [knots are now confirmed before victims are chosen](../confirm-first.md), which ends the bug at its cause. Its tests stay.

A sweep now first looks only at claims that have stood for 500 ms, which a lie that is renewed never has (`crates/deadlock/src/untangling.rs`). A server that has old lies in stock gains one sweep by them: if it denies a check of that look, or takes 300 ms
over one, it is left out of the look for 3 s. Accusations of that look have precedence over the others, and places of their own. Confirmation is as it was, so no victim can be false.

[Several such servers together](many-liars-can-shield-a-cycle.md) needed more.

## What it costs
A sweep that is shown such claims builds its graph twice, and they take a byte more each. The peers' protocol has changed.

## Tests
`a_server_that_renews_what_it_denies_keeps_no_cycle_of_its_callers_standing`, and `nor_does_one_that_answers_slowly_or_has_old_lies_in_stock` with 96 cases, in which the liar denies after 0 to 1.4 s or ignores the check.

## An independent check
By reading only: the looks change which cycle is accused and never what confirms it, so they can make no false victim. No way was found for one liar alone, beyond those of the open bug.
