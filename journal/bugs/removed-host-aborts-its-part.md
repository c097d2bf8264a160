---
state: fixed
---
# A removed host that ran on could be told that its commit was forgotten, and abort its part

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A host was cut off in doubt, and removed as dead. The commit was then forgotten. A guardian of the birth host that had not heard of the removal said so, and the removed host aborted. A story in memory showed it.
Real daemons pass a decree on within about half a second, so there the removal had to come just before the forgetting.

## The cause
Nobody waits for a removed host's doubts, and the others could agree to forget before they knew that they must not talk to it.

## The fix
An agreement says how many shut-outs its sender knows of, and counts only if that is all of them. A new shut-out voids those that were collected before it.

## What it costs
An optional field. A removal or a rotation puts the forgetting off by up to an eighth of the time of retention.

## Tests
`a_removed_host_that_runs_on_is_never_told_that_its_commit_is_forgotten`.

## An independent check
By reading only, and nothing was found.
