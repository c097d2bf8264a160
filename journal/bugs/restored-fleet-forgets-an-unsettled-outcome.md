---
state: fixed
---
# A restored fleet forgot the outcomes that its next unsettled host needed

Found by an independent check of [another fix](unsettled-host-lets-outcomes-pile-up.md), which had caused it.

## How it showed
A fleet with an unsettled host was restored, and another host was removed. Outcomes from before that removal were forgotten without `fleet settle`.

## The cause
A ledger told a new removal by the map's count of shut-outs, which a restore starts again.

## The fix
It lists the removed hosts that its exceptions allow for.

`fleet show`, the help of `fleet settle` and the alert said that outcomes pile up until then. Only those from before the removal are kept.

## What it costs
While any host is unsettled, each ledger's exceptions list every removed host, at one or two bytes each. That field is written only under peer protocol 11.

## Tests
The third removal in `what_was_born_after_a_removal_is_forgotten_although_that_host_is_unsettled`.
